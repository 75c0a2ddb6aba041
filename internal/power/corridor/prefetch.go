package corridor

import (
	"splay/internal/base/prefetch"
	"splay/internal/base/site"
)

// Prefetch gathers the entries of a batch of nodes that are about to be served, for package prefetch.
type Prefetch struct{ members []*member }

// Add enters a node, if the keeper has an entry for it.
func (p *Prefetch) Add(k *Keeper, node site.NodeID) {
	if m := k.index[node]; m != nil {
		p.members = append(p.members, m)
	}
}

// Load fetches the entries, and empties the batch.
func (p *Prefetch) Load() {
	for _, m := range p.members {
		prefetch.Value(m)
	}
	for _, m := range p.members {
		prefetch.Value(m.grant)
		prefetch.Slice(m.lastJobs)
	}
	clear(p.members)
	p.members = p.members[:0]
}
