package allocator

import (
	"splay/internal/base/prefetch"
	"splay/internal/base/site"
	"splay/internal/power/corridor"
	"splay/internal/power/level"
)

// Prefetch is a driver's scratch space for fetching the records of a batch of nodes. The zero Prefetch is ready.
type Prefetch struct {
	nodes    []*node
	level    level.Prefetch
	corridor corridor.Prefetch
}

// Load brings what a Host's Admit and Serve will read of some nodes into the processor's cache.
// It changes nothing in the Host, and passes over ids that are not enrolled.
func (p *Prefetch) Load(h *Host, ids []site.NodeID) {
	p.nodes = p.nodes[:0]
	for _, id := range ids {
		if n := h.node(id); n != nil {
			p.nodes = append(p.nodes, n)
		}
	}
	for _, n := range p.nodes {
		prefetch.Value(n)
	}
	for _, n := range p.nodes {
		prefetch.Slice(n.Assignment.Tasks)
		prefetch.Slice(n.outlet.Slices)
		prefetch.Slice(n.outlet.Pools)
	}
	for _, n := range p.nodes {
		if leveller, ok := n.feeder.level.(*level.Feeder); ok {
			p.level.Add(leveller, n.ID)
		}
		if keeper := n.feeder.sealing.keeper; keeper != nil {
			p.corridor.Add(keeper, n.ID)
		}
	}
	p.level.Load()
	p.corridor.Load()
}
