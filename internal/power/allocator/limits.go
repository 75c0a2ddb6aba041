package allocator

import (
	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/lease"
	"splay/internal/power/wire"
)

// list records that the nodes are as of a Book.Version, or later.
func (h *Host) list(version uint64) {
	h.listed = max(h.listed, version)
	for _, f := range h.feeders {
		f.ledger.Listed(h.listed)
	}
}

// latest returns the node's record with its limits' allowances as they are now, since a later record of another node may have changed them.
func (n *node) latest() Node {
	record := n.Node
	record.Limits = nil
	for _, limit := range n.outlet.Path {
		record.Limits = append(record.Limits, limit.Allowance)
	}
	return record
}

// marooned returns the watts that the limits beneath a feeder count for nodes that are not being served. Only a recount frees them.
func (f *feeder) marooned(now mono.Time) (watts site.Watts) {
	if !f.ledger.Page().Branch.Split {
		return 0
	}
	for _, n := range f.nodes {
		if !n.served(now) {
			watts += n.outlet.Marked()
		}
	}
	return watts
}

// sumLimits returns the loads of the limits beneath a feeder, if it is their turn. The feeders take turns through each second.
func (h *Host) sumLimits(now mono.Time, f *feeder) (loads []wire.LimitLoad) {
	const turns = roundsPerSecond / roundsPerReport
	if f.ledger.Limits() == 0 || !f.ledger.Primary() || (h.round/roundsPerReport+uint64(f.id))%turns != 0 {
		return nil
	}
	places := map[*lease.Limit]int{}
	for _, n := range f.nodes {
		for _, limit := range n.outlet.Path {
			i, known := places[limit]
			if !known {
				binding, level := f.level.Held(limit.ID)
				i, loads = len(loads), append(loads, wire.LimitLoad{ID: limit.ID, Binding: float32(binding), Level: float32(level)})
				places[limit] = i
			}
			if n.served(now) {
				loads[i].Draw += n.draw
				loads[i].Held += n.session.Held()
			}
		}
	}
	return loads
}
