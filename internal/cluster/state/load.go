package state

import (
	"splay/internal/base/site"
	"splay/internal/power/bounds"
	"splay/internal/power/lease"
)

// A Cap names one of the bounds that jobs are admitted under: a feeder's cap by the feeder's id, the site's, or one pool of a named limit.
// It is never stored, since a new wiring numbers its pools afresh.
type Cap int32

// WholeSite is the site's Cap. It also stands for any feeder where one would be named.
const WholeSite = lease.WholeSite

// PoolCap returns the Cap of one of the [State.Tree]'s pools.
func PoolCap(pool int) Cap { return WholeSite + 1 + Cap(pool) }

// Pool undoes [PoolCap], and reports whether this is a pool at all.
func (c Cap) Pool() (int, bool) { return int(c - WholeSite - 1), c > WholeSite }

// LimitName returns the name of a pool's limit, or "" for any other Cap.
func (s *State) LimitName(limit Cap) string {
	pool, named := limit.Pool()
	if !named || pool >= len(s.wired.Pools) {
		return ""
	}
	return s.wired.Elements[s.wired.Pools[pool].Limit].Name
}

// CapsOver returns all that a node is under.
func (s *State) CapsOver(node *Node) []Cap {
	caps := []Cap{WholeSite, Cap(node.Feeder)}
	for _, pool := range s.PoolsOf(node) {
		caps = append(caps, PoolCap(pool))
	}
	return caps
}

// UnderSameCaps reports whether two nodes are on one feeder and in one rack, and so have the same [State.CapsOver].
func (s *State) UnderSameCaps(a, b *Node) bool {
	return a.Feeder == b.Feeder && s.RackNumber(a) == s.RackNumber(b) && s.Lists(a) == s.Lists(b)
}

// A Load is what some accelerators need above their floors to compute at the least level, under each cap that is over them.
type Load map[Cap]site.Watts

// Add enters watts under a feeder's cap and the site's, or only under the site's if the feeder is WholeSite.
func (l Load) Add(feeder site.FeederID, watts site.Watts) {
	if watts == 0 {
		return
	}
	l[WholeSite] += watts
	if feeder != WholeSite {
		l[Cap(feeder)] += watts
	}
}

// addBeneath enters watts in the pools of the named limits above a node, which is nil if it is not known.
func (s *State) addBeneath(load Load, node *Node, watts site.Watts) {
	if node == nil || watts == 0 {
		return
	}
	for _, pool := range s.PoolsOf(node) {
		load[PoolCap(pool)] += watts
	}
}

// Under returns the sums for one cap. The caller must not change them. A pool has only those of watts that admission goes by.
func (s *State) Under(limit Cap) *Tally {
	switch pool, named := limit.Pool(); {
	case named:
		p := &s.pools[pool]
		return &Tally{Exposure: p.Exposure, Least: p.least, LeastFull: p.leastFull, Peaks: p.peaks, Reserved: p.reserved, Waiting: p.waiting}
	case limit == WholeSite:
		return &s.total
	}
	return &s.feeders[limit]
}

// HeadroomUnder is [State.Headroom] for any cap.
func (s *State) HeadroomUnder(limit Cap) site.Watts { return s.RoomUnder(limit, bounds.Headroom) }

// SpareUnder is [State.Spare] for any cap.
func (s *State) SpareUnder(limit Cap) site.Watts { return s.RoomUnder(limit, bounds.ToAdmit) }
