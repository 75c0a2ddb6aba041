package level

import (
	"splay/internal/base/prefetch"
	"splay/internal/base/site"
)

// Prefetch gathers the records of a batch of nodes that are about to be served, for package prefetch.
type Prefetch struct{ members []*member }

// Add enters a node, if the feeder has a record of it.
func (p *Prefetch) Add(f *Feeder, node site.NodeID) {
	if i, known := f.index[node]; known {
		p.members = append(p.members, &f.nodes[i])
	}
}

// Load fetches the records, and empties the batch.
func (p *Prefetch) Load() {
	for _, m := range p.members {
		prefetch.Value(m)
	}
	for _, m := range p.members {
		prefetch.Slice(m.demand.Claims)
		prefetch.Slice(m.newcomers)
		prefetch.Slice(m.Slices)
		prefetch.Slice(m.Firm)
		prefetch.Slice(m.lendable)
	}
	clear(p.members)
	p.members = p.members[:0]
}
