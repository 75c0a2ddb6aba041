package level

import (
	"math"
	"time"
)

// Window is the time over which the swing is measured.
const Window = time.Minute

// A band is the range in which a feeder's draw may lie, for its swing over any
// Window to stay within its part of the budget. With W(t) the highest budget since t:
//
//	top    = min over the window of draw(t) + W(t)
//	bottom = max over the window of draw(t) − W(t) − excused(t)
//
// Each feeder keeps its own part from its own nodes' readings, so the site's swing
// does not depend on how late telemetry is.
type band struct {
	seconds [Window/time.Second + 1]second // a ring
	age     float64
	begun   bool

	draw            float64 // as measured, and smoothed
	top, bottom     float64
	lowest, highest float64

	// admitted is the summed peak of the jobs that have started since the last move. The
	// leader has paced them, so the top makes room at once.
	admitted   float64
	sinceStart float64 // seconds

	limit float64 // the feeder's floors and share
	// credit is how much further the draw may rise because the cap did, until the age lapses.
	credit, lapses float64
}

// second is one second of a band's history.
type second struct {
	low, high float64
	// budget is the site's highest since then, and startBudget the same for the
	// minutes that reach from then to a job's start.
	budget, startBudget float64
	// running is the highest summed peak of the running accelerators since then,
	// and ended is its deepest fall from there. They drew a part of that peak.
	running, ended, part float64
}

// begin starts the history as if the draw had been anywhere from low to high.
func (b *band) begin(low, high, running float64) {
	for i := range b.seconds {
		b.seconds[i] = second{low: low, high: high, running: running, part: 1}
	}
	b.begun, b.draw, b.top, b.sinceStart = true, (low+high)/2, high, Window.Seconds()
}

// join adds a node whose lease begins to the history, as if it had always drawn what it does now.
func (b *band) join(watts float64) { b.shift(watts, watts, 0) }

// leave takes a node out again that joined some time ago. If the seconds before that lost
// more than they were given, a node whose lease comes and goes would move the band each time.
func (b *band) leave(watts, joinedWith float64, ago time.Duration) { b.shift(-watts, -joinedWith, ago) }

// shift moves the present and the recent seconds by watts, and the seconds before those by earlier.
func (b *band) shift(watts, earlier float64, recent time.Duration) {
	for back := range b.seconds {
		by := watts
		if time.Duration(back)*time.Second > recent {
			by = earlier
		}
		b.back(back).low += by
		b.back(back).high += by
	}
	b.draw, b.top, b.bottom = b.draw+watts, b.top+watts, b.bottom+watts
}

// steer takes what changed in the leader's advice. A raised cap is used as quickly
// as power returns after an outage, and nothing is burnt to undo a cut.
func (b *band) steer(old, next *Steering) {
	if old.Cap > 0 && next.Cap != old.Cap {
		change := b.limit * float64(next.Cap-old.Cap) / float64(old.Cap)
		b.credit, b.lapses = max(b.credit+change, 0), b.age+recovery.Seconds()
		for i := range b.seconds {
			b.seconds[i].high += min(change, 0)
		}
		b.bottom += min(change, 0)
	}
	if next.SinceStart < Window {
		b.started(next.SinceStart, float64(next.StartBudget))
	}
}

// started takes the budget of a minute in which a job starts. A minute that reaches
// from before that start until now has it in it.
func (b *band) started(ago time.Duration, budget float64) {
	for back := int(ago / time.Second); back < len(b.seconds); back++ {
		s := b.back(back)
		s.startBudget = max(s.startBudget, budget)
	}
}

// starting reports whether a job on the feeder is starting.
func (b *band) starting() bool { return b.begun && b.sinceStart < startTakes.Seconds() }

// back returns the second that began so many before the present one.
func (b *band) back(seconds int) *second {
	return &b.seconds[(int(b.age)+len(b.seconds)-seconds)%len(b.seconds)]
}

// move records the measured draw, and sets the top and the bottom. The top leaves room
// for a surprise of over watts above what the jobs draw at their floors. The recent falls
// were the whole site's as far as common says, from 0 to 1.
func (b *band) move(r *round, steering *Steering, over, common float64) {
	s, elapsed, budget, part := r.survey, r.elapsed, r.budget, r.part
	// A draw that is far out of the band has broken the budget already. Holding the
	// jobs down, or burning watts, for the minutes that it takes to come back would not mend that.
	fall := mix(sharedFallUse, fallUse, max(part, common))
	margin := (1 - fall) * part * budget
	b.draw += (s.measured - b.draw) * weight(elapsed, staggerS)
	low, high := max(b.draw, s.measured, b.bottom-margin), min(b.draw, s.measured, b.top+margin)
	if b.age += elapsed; int(b.age) != int(b.age-elapsed) {
		*b.back(0) = second{low: low, high: high}
	}
	now := b.back(0)
	now.low, now.high = min(now.low, low), max(now.high, high)
	// The promise excuses the fall from jobs that end, unless the operator set the budget.
	if steering.Limit == 0 {
		now.part = max(now.part, min((high-s.fixed)/max(s.running, 1), 1))
	}

	if b.admitted > 0 {
		b.sinceStart = 0
	}
	if b.sinceStart += elapsed; b.starting() {
		b.started(0, Budget(steering.Limit, s.startSquares+steering.Squares))
	}

	// Power that returns lifts the history, but not ahead of the watts: it would then come all at once.
	if b.limit = r.limit; b.age > b.lapses {
		b.credit = 0
	}
	lift := float64(steering.Rise) * elapsed
	if b.top < r.limit+over {
		credited := min(b.credit, recoveryRate*s.running*elapsed)
		b.credit -= credited
		lift += credited + recoveryRate*s.recovering*elapsed
	}

	top, widest := math.Inf(1), 0.0
	b.bottom, b.lowest, b.highest = 0, top, 0
	for i := range b.seconds {
		h := &b.seconds[i]
		h.low += lift
		h.budget, h.running = max(h.budget, budget), max(h.running, s.running)
		h.ended = max(h.ended, h.running-s.running)
		width := part * max(h.budget, h.startBudget)
		top, b.bottom = min(top, h.low+riseUse*width), max(b.bottom, h.high-fall*width-h.part*h.ended)
		b.lowest, b.highest, widest = min(b.lowest, h.low), max(b.highest, h.high), max(widest, width)
	}
	top, b.bottom = top+float64(steering.Under), b.bottom-float64(steering.Over)
	next := min(top, b.top+steepestRise*widest*elapsed+b.admitted)
	b.admitted = 0
	if lift > 0 {
		next = max(next, b.top+lift)
	}
	b.top = max(next, r.draw.base+r.beside+over)
}
