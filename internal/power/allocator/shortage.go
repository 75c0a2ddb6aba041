package allocator

import (
	"cmp"
	"slices"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/lease"
	"splay/internal/power/wiring"
)

// This file keeps the invariant of giveway.go beneath the named limits, by narrowing the slices of a dead node's neighbours.
//
// Only a feeder's primary hears its nodes, and a limit may lie on several feeders. So each primary tells every Host what its dead
// nodes lack beneath a limit and what its other nodes could give up there. Every Host adds those up, and comes to the same concession.
// A standby therefore states narrowed slices too, and a new primary goes on from its predecessor's word.

// Nobody gives way for a multitude of dead nodes, so their shortages are only shown. Those are judged once a second.
const multitude = 64

// Shortage is a primary's account of its feeder's nodes beneath a named limit that has a dead node, on any feeder.
type Shortage struct {
	Limit wiring.LimitID `wire:"1"`
	// Lacking is what the dead nodes could draw beyond their slices, and Stakes is what the nodes that are heard could give up.
	Lacking site.Watts `wire:"2"`
	Stakes  Stakes     `wire:"3"`
	// Awaited is what those have been told to give up, and still have.
	Awaited site.Watts `wire:"4"`
}

// limitShortage is the sum of all feeders' shortages beneath one limit, and how far the nodes there give way for it.
type limitShortage struct {
	Shortage
	conceded concession
}

// exposed returns what the dead nodes' peaks could add over the limit.
func (s *limitShortage) exposed() site.Watts {
	if s.conceded == 0 {
		return s.Lacking
	}
	return s.Awaited
}

// limitOf names the limit of the node's ith slice. Under a controller of an earlier release, each pool stands by itself.
func (n *node) limitOf(i int) wiring.LimitID {
	slice := &n.outlet.Slices[i]
	return cmp.Or(slice.Across, wiring.LimitID(slice.Pool))
}

// concedeBeneathLimits adds up the feeders' shortages, and decides how far the nodes give way beneath each limit.
func (h *Host) concedeBeneathLimits() {
	w := &h.way
	if w.unhurried {
		return
	}
	clear(w.beneath)
	for _, f := range h.feeders {
		for _, s := range f.shortages {
			if w.beneath == nil {
				w.beneath = map[wiring.LimitID]limitShortage{}
			}
			sum := w.beneath[s.Limit]
			sum.Lacking += s.Lacking
			sum.Stakes = sum.Stakes.plus(s.Stakes)
			sum.Awaited += s.Awaited
			w.beneath[s.Limit] = sum
		}
	}
	for limit, sum := range w.beneath {
		if sum.Lacking == 0 { // The feeders that report stakes would otherwise keep each other doing so.
			delete(w.beneath, limit)
		} else if w.due {
			sum.conceded = sum.Stakes.concede(sum.Lacking)
			w.beneath[limit] = sum
		}
	}
}

// givenBeneath returns the most that a feeder's nodes give up beneath any one limit.
func (w *givingWay) givenBeneath(f *feeder) (most site.Watts) {
	for _, s := range f.shortages {
		most = max(most, w.beneath[s.Limit].conceded.of(s.Stakes))
	}
	return most
}

// judgeShortages replaces the feeder's shortages, as its primary. A new one has yet to hear its nodes, and would take them all for dead.
func (f *feeder) judgeShortages(now mono.Time, w *givingWay) {
	if f.gathers(now) || w.held || w.unhurried {
		return
	}
	f.shortages = nil // The last list may be in a message that has yet to be sent.
	if f.loans.DeadNodes+len(w.beneath) == 0 || !f.limits.Any() {
		return
	}
	for _, n := range f.nodes {
		if n.dead(now) {
			f.enterDead(n)
		} else if n.answers(now) && w.fewSince != 0 {
			f.enterHeard(n, w)
		}
	}
}

// enterDead adds what a dead node could draw beyond its slices to the feeder's shortages.
func (f *feeder) enterDead(n *node) {
	for i := range n.outlet.Slices {
		f.shortage(n.limitOf(i)).Lacking += max(n.span-f.limits.WholeSlice(&n.outlet, i), 0)
	}
}

// enterHeard adds a node's stakes to the feeder's shortages, beneath the limits that have a dead node.
func (f *feeder) enterHeard(n *node, w *givingWay) {
	for i := range n.outlet.Slices {
		sum, short := w.beneath[n.limitOf(i)]
		if !short {
			continue
		}
		s, whole := f.shortage(n.limitOf(i)), f.limits.WholeSlice(&n.outlet, i)
		s.Stakes = s.Stakes.plus(n.stakes(whole))
		s.Awaited += n.keepsBeyond(n.left(whole, sum.conceded), whole)
	}
}

// shortage returns the feeder's beneath a limit, which is added unless it has one. It is valid until the next call.
func (f *feeder) shortage(limit wiring.LimitID) *Shortage {
	at, found := slices.BinarySearchFunc(f.shortages, limit, compareLimit)
	if !found {
		f.shortages = slices.Insert(f.shortages, at, Shortage{Limit: limit})
	}
	return &f.shortages[at]
}

func compareLimit(s Shortage, limit wiring.LimitID) int { return cmp.Compare(s.Limit, limit) }

// narrowSlices brings the server's account of the named limits up to date with the concessions, for all of the feeder's nodes at once.
func (f *feeder) narrowSlices(now mono.Time, w *givingWay) {
	if (len(f.shortages) == 0 || !w.due) && !f.narrowed {
		return
	}
	f.narrowed = false
	for _, n := range f.nodes {
		n.narrowSlices(now, w)
		f.narrowed = f.narrowed || len(n.givenBeneath) > 0
		for i, pool := range n.outlet.Pools {
			pool.GivenWay = f.covered(n.limitOf(i), w)
			f.narrowed = f.narrowed || pool.GivenWay > 0
		}
	}
}

// covered returns how much has been given up for the feeder's own dead nodes beneath a limit.
func (f *feeder) covered(limit wiring.LimitID, w *givingWay) site.Watts {
	at, found := slices.BinarySearchFunc(f.shortages, limit, compareLimit)
	if !found || w.beneath[limit].conceded == 0 {
		return 0
	}
	return f.shortages[at].Lacking
}

// narrowSlices leaves the node what the concessions do of each of its slices.
func (n *node) narrowSlices(now mono.Time, w *givingWay) {
	if len(n.givenBeneath) == 0 && !n.concedes(w) {
		return
	}
	if len(n.givenBeneath) != len(n.outlet.Slices) {
		n.givenBeneath = make([]givenUp, len(n.outlet.Slices))
	}
	limits, most, gives := &n.feeder.limits, w.most[:0], false
	for i := range n.outlet.Slices {
		whole := limits.WholeSlice(&n.outlet, i)
		asked := whole - n.left(whole, w.beneath[n.limitOf(i)].conceded)
		left := site.Watts(lease.NoCap)
		if given := n.givenBeneath[i].follow(now, asked, w); given > 0 {
			left = max(whole-given, min(whole, n.failed))
			gives = true
		}
		most = append(most, left)
	}
	w.most = most
	if !gives {
		n.givenBeneath = nil
		most = nil
	}
	limits.Narrow(&n.outlet, most)
}

// concedes reports whether nodes give way beneath any of this node's limits.
func (n *node) concedes(w *givingWay) bool {
	for i := range n.outlet.Slices {
		if w.beneath[n.limitOf(i)].conceded > 0 {
			return true
		}
	}
	return false
}
