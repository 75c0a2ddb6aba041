package corridor

import (
	"math"
	"slices"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
)

// ledgerStride is how finely a ledger dates its sums.
const ledgerStride = 100 * time.Millisecond

// A ledger has a feeder's sums, now and in every window. It alone says whether a widening fits.
type ledger struct {
	sums    Range
	past    history
	windows []window
	keep    time.Duration
	// overhang is by how much longer than its window a sum counts.
	overhang time.Duration
}

// window is a bound, and the hull of the sums that count against it.
type window struct {
	// The Watts of Bound are what the hull may widen to. They are the feeder's own part, unless it has a [RoomLoan].
	Bound
	hull Range
	// own is that part, and counted is what the hull may fill before the ledger is overdrawn.
	own, counted site.Watts
}

// advance takes the bounds that are in force, and forgets the sums that have passed out of each.
func (l *ledger) advance(now mono.Time, bounds []Bound) {
	l.keep, l.windows = Memory(bounds)+l.overhang, l.windows[:0]
	l.past.note(now, l.sums, ledgerStride, l.keep)
	for _, b := range bounds {
		l.windows = append(l.windows, window{Bound: b, hull: l.past.hull(l.sums, now.Add(-memory(b.Window)-l.overhang)), own: b.Watts, counted: b.Watts})
	}
}

// recall counts a range as if the sums had had it until now.
func (l *ledger) recall(now mono.Time, r Range) {
	l.past.note(now, r, ledgerStride, l.keep)
	for i := range l.windows {
		l.windows[i].hull = l.windows[i].hull.hull(r)
	}
}

// enter changes the sums, whether or not that fits.
func (l *ledger) enter(now mono.Time, sums Range) {
	if sums != l.sums {
		l.recall(now, l.sums.hull(sums))
		l.sums = sums
	}
}

// rebase adds a draw that has been in a range all along to the sums, past and present.
func (l *ledger) rebase(r Range) {
	l.sums = l.sums.plus(r)
	for i := range l.past.steps {
		l.past.steps[i].Range = l.past.steps[i].plus(r)
	}
	for i := range l.windows {
		l.windows[i].hull = l.windows[i].hull.plus(r)
	}
}

// divide ends the latest step of the past, so that [ledger.addSince] can tell the sums until now from all later ones.
func (l *ledger) divide(now mono.Time) {
	if steps := l.past.steps; len(steps) == 0 || steps[len(steps)-1].began <= now {
		l.past.note(now, l.sums, ledgerStride, l.keep)
		l.past.steps = append(l.past.steps, step{now + 1, now + 1, l.sums})
	}
}

// addSince is rebase for the sums after an instant at which the past was divided, or for all if that is 0.
// The windows follow at once if the range widens them, and otherwise with the next advance.
func (l *ledger) addSince(at mono.Time, r Range) {
	l.sums = l.sums.plus(r)
	for i := len(l.past.steps) - 1; i >= 0 && l.past.steps[i].began > at; i-- {
		l.past.steps[i].Range = l.past.steps[i].plus(r)
	}
	for i := range l.windows {
		w := &l.windows[i]
		w.hull = w.hull.hull(w.hull.plus(r))
	}
}

// deepen counts the past sums as if their lower side had been lower by some watts.
func (l *ledger) deepen(watts site.Watts) {
	for i := range l.past.steps {
		l.past.steps[i].Least -= watts
	}
	for i := range l.windows {
		l.windows[i].hull.Least -= watts
	}
}

// widest returns the most that the corridor may ever be wide. Borrowed room lets it move further, and makes it
// no wider, so the room always comes back, and a new keeper knows how wide the nodes that it has not heard can be.
func (l *ledger) widest() site.Watts {
	widest := site.Watts(math.MaxInt64)
	for _, w := range l.windows {
		widest = min(widest, w.own)
	}
	return widest
}

// fits reports whether the sums may become these. A side that does not widen always fits.
func (l *ledger) fits(sums Range) bool {
	if sums.Width() > max(l.sums.Width(), l.widest()) {
		return false
	}
	for _, w := range l.windows {
		hull := w.hull.hull(sums)
		if sums.Most > l.sums.Most && sums.Most-hull.Least > w.Watts {
			return false
		}
		if sums.Least < l.sums.Least && hull.Most-sums.Least > w.Watts {
			return false
		}
	}
	return true
}

// room returns how far the lower sum may fall, or else the upper one rise, in one step. Until a step has acted, the corridor is wider by all of it.
func (l *ledger) room() (down, up site.Watts) {
	down, up = l.roomInWindows()
	step := max(l.widest()-l.sums.Width(), 0)
	return min(down, step), min(up, step)
}

// roomInWindows returns how far the windows let the lower sum fall, or else the upper one rise.
func (l *ledger) roomInWindows() (down, up site.Watts) {
	down, up = math.MaxInt64, math.MaxInt64
	for _, w := range l.windows {
		down = min(down, l.sums.Least-(w.hull.Most-w.Watts))
		up = min(up, w.hull.Least+w.Watts-l.sums.Most)
	}
	return max(down, 0), max(up, 0)
}

// roomBeside returns how far the lower sum may fall, if it is then to go on falling by some watts a second.
func (l *ledger) roomBeside(slope float64) site.Watts {
	down := site.Watts(math.MaxInt64)
	for _, w := range l.windows {
		down = min(down, l.sums.Least-(w.hull.Most-w.Watts)-site.Watts(slope*w.Window.Seconds()))
	}
	return max(down, 0)
}

// Overdrawn reports whether the ledger is past a bound. Nothing widens until that has passed out of its window.
func (k *Keeper) Overdrawn() bool {
	return k.opened && slices.ContainsFunc(k.ledger.windows, func(w window) bool { return w.hull.Width() > w.counted })
}
