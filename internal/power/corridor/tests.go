package corridor

import (
	"cmp"
	"math"

	"splay/internal/base/mono"
	"splay/internal/base/site"
)

// A cut is confirmed only once the accelerators have been seen to work within their limits, and ballast can hide that. A node then
// asks for a lower least draw on one accelerator of a task: see [Use.Tests]. Half of that depth shows nothing. So the keeper gives
// each node all of it or none, in the order in which they ask, and the room comes back for the next as soon as a task has been seen.
//
// A cut that takes the corridor down also takes the ledger past its bounds, and no least draw could fall for a whole window.
// But a window that holds a cut may move by that cut as well as by its bound. So a test may use that much more:
//
//	the corridor is from 550 to 570 kW under a bound of 60 kW, and a cut of 100 kW takes it to between 455 and 470 kW
//	tests may lower it to 570 − 60 − 100 = 410 kW, and no other least draw may fall
//
// After an outage or a new agent, a window may be past even that, since some accelerators have counted from idle to peak in it.
// It guarantees nothing then, and the cut does not wait for it. The tests still leave the corridor no wider than the bound.
// Nor does a cut wait for a new keeper's ledger to open, which one dead node puts off for seconds. Each node has an equal part of the bound until then.
//
// A lower named limit, or a curtailment with no ramp, has no such allowance. Tests go beyond a bound for those only
// if the step has passed that bound already, and then by no more than the allocations have fallen.

// steps are the falls that orders have forced on the corridor.
type steps struct {
	// cut is the latest [Terms.Cut], which last rose at cutAt.
	cut   site.Watts
	cutAt mono.Time
	// firm is the sum of the limits that the allocations afford, and past has it since the last ramp.
	firm site.Watts
	past history
}

// followSteps takes the latest terms and reports.
func (k *Keeper) followSteps(now mono.Time) {
	s := &k.steps
	if k.terms.Cut > s.cut {
		s.cutAt = now
	}
	s.cut, s.firm = k.terms.Cut, 0
	for _, m := range k.members {
		if m.report != nil {
			s.firm += m.report.Firm * site.Watts(m.Hardware.Accelerators)
		}
	}
	if k.terms.Slope > 0 {
		s.past = history{}
	}
	s.past.note(now, Range{s.firm, s.firm}, ledgerStride, k.ledger.keep)
}

// forced returns by how much more than its bound a window may move for the tests' sake.
func (s *steps) forced(now mono.Time, w *window) (watts site.Watts) {
	if now.Sub(s.cutAt) < w.Window {
		watts = s.cut
	}
	if s.cut > 0 && w.hull.Width() > w.counted+s.cut {
		return w.hull.Width()
	}
	if w.hull.Width() > w.counted {
		highest := s.past.hull(Range{s.firm, s.firm}, now.Add(-w.Window)).Most
		watts = max(watts, highest-s.firm)
	}
	return watts
}

// roomForTests returns how far a node's tests may lower the lower sum. They leave the room that is kept for starts, and that a ramp needs.
func (k *Keeper) roomForTests(now mono.Time, m *member) site.Watts {
	l := &k.ledger
	switch {
	case k.opened:
	case k.steps.cut > 0 && len(l.windows) > 0:
		return l.widest()/site.Watts(len(k.members)) - m.counted.Width()
	default:
		return 0
	}
	room := site.Watts(math.MaxInt64)
	for i := range l.windows {
		w := &l.windows[i]
		top := max(w.hull.Most-k.steps.forced(now, w), l.sums.Most)
		ramp := site.Watts(k.terms.Slope * w.Window.Seconds())
		room = min(room, l.sums.Least-(top-min(w.Watts, w.own))-ramp)
	}
	return room - part(startReserve, k.narrowest())
}

// hurries reports whether a new keeper is to give its first orders without a few nodes, since a cut waits. Until those
// orders the limits are the last keeper's, which may be far over the cut, and leave no room for tests.
func (k *Keeper) hurries(now mono.Time) bool {
	const few = 20
	if k.steps.cut == 0 {
		return false
	}
	silent := 0
	for _, m := range k.members {
		if m.silent(now) {
			silent++
		}
	}
	return silent <= max(len(k.members)/few, 1)
}

// test returns a proposal with the least draw that a group asks for to be tested, or else with no part of that fall.
// fall is by how much that lowers the lower sum, which is at most room.
func (g *Group) test(proposed Setting, room, firm site.Watts, hw *site.Hardware) (next Setting, fall site.Watts) {
	if !g.Open || g.Fresh {
		return proposed, 0
	}
	next = cmp.Or(proposed, g.Setting)
	next.Least = min(g.Least, g.Shows, next.Limit)
	fall = max(g.Holds.Least-next.span(firm, hw).Least, 0) * site.Watts(g.Slots.Count())
	if fall > max(room, 0) {
		next.Least = min(g.Least, next.Limit, firm)
		return next, 0
	}
	return next, fall
}
