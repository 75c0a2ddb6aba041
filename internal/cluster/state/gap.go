package state

import (
	"splay/internal/base/site"
	"splay/internal/power/bounds"
	"splay/internal/power/lease"
)

// Gap returns the part of its floor that the node lends while it is idle. Only a node on which nothing but splay starts work has one.
func (n *Node) Gap() site.Watts {
	if n.Mode != site.Schedule || n.Revoked || n.Weight() == 0 {
		return 0
	}
	return n.Hardware.Gap()
}

// EmptyGap returns what the node would lend if it had no task. It keeps its floor for a bad accelerator, and for work that splay did not start.
func (n *Node) EmptyGap() site.Watts {
	if n.Unsound() != 0 || n.Foreign > 0 {
		return 0
	}
	return n.Gap()
}

// IdleGap returns what the node lends as it is.
func (n *Node) IdleGap() site.Watts {
	if len(n.Assignment.Tasks) > 0 {
		return 0
	}
	return n.EmptyGap()
}

// LendsGaps reports whether the gaps of a feeder's idle nodes can reach its jobs. Those of a sealed site keep them for
// their least draws. Under an order that is below the floors, the nodes hold ordinary jobs at theirs whatever is lent.
func (s *State) LendsGaps(id site.FeederID) bool {
	floored := func(lowering *lease.Lowering, limit Cap) bool {
		return s.version >= V4 && *lowering != lease.Lowering{} && s.RoomUnder(limit, bounds.ForOrdinaryJobs) <= 0
	}
	book := &s.head.Book
	return !s.head.Contract.Sealed && !floored(&book.Lowering, WholeSite) && !floored(&book.Feeders[id].Lowering, Cap(id))
}

// LentUnder returns what the idle nodes' gaps add to the room under one cap. They stay
// on their own feeder, so under the site's cap they count only as far as that feeder's jobs need them.
func (s *State) LentUnder(limit site.FeederID) (lent site.Watts) {
	if s.total.IdleGaps == 0 || limit != WholeSite && !s.LendsGaps(limit) {
		return 0
	}
	if limit != WholeSite {
		return s.feeders[limit].IdleGaps
	}
	for i := range s.feeders {
		if s.LendsGaps(site.FeederID(i)) {
			lent += min(s.feeders[i].IdleGaps, s.feeders[i].Least)
		}
	}
	return lent
}
