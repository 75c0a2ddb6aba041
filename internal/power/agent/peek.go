package agent

import (
	"cmp"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/sense"
	"splay/internal/power/wire"
)

// Ballast can take a hung job's place at nearly the job's own draw, and then no reading tells whether the job works.
// So a few ranks of a job that is to be ended for a hang peek: one accelerator burns just so much less that work would show.
//
// A peek must not break the swing, even if every job of a stalled site peeks at once. On a sealed site the node only asks, and the corridor's ledger
// must have room. On any other, the task's other accelerators burn what the one does not, but for a sliver of the job's draw.

const (
	// A peek begins once ballast has hidden the task for 1/peeksPerSpan of its span, or for leastLull if that is longer.
	peeksPerSpan = 20
	// peekOn is how long a peek goes on after its first sign of work. A corridor may take a whole window to make room for the next.
	peekOn = 5 * time.Minute
	// peekMargin is the part of the highest least draw that would do which a peek takes, since the levels move a little.
	peekMargin = 0.97
	// sliver is the part of a job's draw by which its peeks may lower it. It is a quarter of a very tight swing budget.
	sliver = 0.005
)

// peekLeast returns the highest least draw that the task's first accelerator may have, or 0 unless the task peeks.
func (t *task) peekLeast(hw *site.Hardware) site.Watts {
	l := &t.lull
	if t.checks() && l.covered > l.worked && l.looked >= t.checkFrom() {
		return leastUnder(partOfRange(idleOfPeak, hw), hw)
	}
	if t.StallAfter == 0 || !wire.Peeks(t.Rank, t.Nodes) || l.masked == 0 {
		return 0
	}
	if l.looked.Sub(l.masked) < max(leastLull, t.StallAfter/peeksPerSpan) {
		return 0
	}
	// A peek takes its width from the other jobs, and can hide those. So it goes no deeper than the task's known work needs.
	shows := min(l.workDraw(), allowedUnder(t.limit, hw))
	if l.work < leastWork {
		shows = l.quietUnder(hw)
	}
	return leastUnder(shows, hw)
}

// leastUnder returns a least draw over which some draw would show.
func leastUnder(shows float64, hw *site.Hardware) site.Watts {
	least, grain := site.Watts(peekMargin*shows/explainedBy(1, hw)), peekGrain(hw)
	return max(least/grain*grain, 1)
}

// checks reports whether the task is the one that makes its job's last check. The other peeks show only the work that the job
// has done before. So in the second half of the span, one accelerator of the first rank peeks as deep as there is room for.
// It is only one, since a deep peek takes its width from the other jobs.
func (t *task) checks() bool { return t.StallAfter != 0 && t.Rank == 0 && t.lull.work >= leastWork }

// checkFrom returns when the check of the present lull begins.
func (t *task) checkFrom() mono.Time { return max(t.lull.worked, t.lull.first).Add(t.StallAfter / 2) }

// unchecked is [wire.Lull.Unchecked]. A sensor with no noise reads the same when it is frozen as when its job hangs,
// so it must be seen to follow the ballast, and to have moved of late or to agree with its accelerator's count: see frozen.go.
func (t *task) unchecked(hw *site.Hardware) bool {
	l := &t.lull
	buried := l.buried != 0 && l.looked.Sub(l.buried) < time.Second
	ignoresBallast := l.covered > l.worked && l.moved < l.covered.Add(-time.Second)
	mayBeFrozen := hw.SensorNoise == 0 && l.moved < t.checkFrom() && (ignoresBallast || !l.count.agrees)
	return t.checks() && (buried || mayBeFrozen)
}

// takeBallast takes the highest reading that ballast can explain, on the accelerator that burns the least.
func (l *lull) takeBallast(now mono.Time, ballast float64, hw *site.Hardware) {
	if ballast > partOfRange(idleOfPeak, hw) {
		l.covered = now
	}
	if ballast > partOfRange(busyOfPeak, hw) {
		l.buried = now
	}
}

// leastNeed returns the lowest limit that a sealed node asks for. The corridor takes a resting job's limit down to what it draws,
// and from such a limit a job that is to be ended for a hang could not be told from one that is held back.
//
// A task that peeks keeps the limit that its work had, or its limit would follow each step of the peek and hide the work again.
// That ends once the leader has had time to judge, since the ballast under a higher limit would otherwise burn for ever.
func (t *task) leastNeed(hw *site.Hardware) site.Watts {
	if t.StallAfter == 0 {
		return 0
	}
	l, grain := &t.lull, peekGrain(hw)
	onGrain := func(shows float64) site.Watts { return (site.Watts(shows/allowedUnder(1, hw))/grain + 1) * grain }
	need := onGrain(sense.Distinct(l.quietUnder(hw), hw) / peekMargin)
	if t.peekLeast(hw) != 0 && l.looked.Sub(max(l.masked, l.worked)) < 2*t.StallAfter+time.Minute {
		need = max(need, min(onGrain(l.computing), t.limit))
	}
	return need
}

// peekGrain is what a peek's watts are rounded to, so that the readings' noise costs no writes.
func peekGrain(hw *site.Hardware) site.Watts { return max(hw.Peak/50, 1) }

// followMask takes whether ballast hides the latest reading, and whether that is a sign of work. Only such a sign ends
// the task's being masked, since a peek hides nothing. A peek that shows work goes on for a while.
func (t *task) followMask(now mono.Time, hides, sign bool, hw *site.Hardware) {
	l := &t.lull
	switch {
	case sign && t.peekLeast(hw) != 0 && now.Sub(cmp.Or(l.showed, now)) < peekOn:
		l.showed = cmp.Or(l.showed, now)
	case sign:
		l.masked = 0
		l.showed = 0
	case hides:
		l.masked = cmp.Or(l.masked, now)
	}
}

// peekUnsealed returns the least draws of a task's first accelerator and of its others, given those that it would have.
// The first comes down only as far as the others can go up, and by its part of the sliver.
func (t *task) peekUnsealed(first, others site.Watts, hw *site.Hardware) (site.Watts, site.Watts) {
	least := t.peekLeast(hw)
	if least == 0 || least >= first {
		return first, others
	}
	free := site.Watts(sliver * float64(first) * float64(t.Size) / float64(min(t.Nodes, wire.PeekingRanks)))
	count := site.Watts(t.Slots.Count() - 1)
	raise := min(max(first-least-free, 0)/max(count, 1), max(t.limit-others, 0))
	return max(least, first-free-raise*count), others + raise
}

// explainedBy returns the highest reading that a least draw can explain.
func explainedBy(least float64, hw *site.Hardware) float64 {
	return sense.Distinct(least, hw) * (1 + hw.SensorError/2)
}

// allowedUnder returns the least that a sensor may show of an accelerator that is held to a limit.
func allowedUnder(limit site.Watts, hw *site.Hardware) float64 {
	return float64(limit) * (1 - hw.SensorError) * (1 - hw.SensorNoise)
}

// Work is what a lull knows of a task's work. The next agent gets it, or a job that hung would seem to be setting up.
type Work struct {
	Computing, Latest, Wants, HeldAt, Exchange float64
	LongestBurst                               time.Duration
	FlagsWork, Sustained                       bool
}

// known returns the zero Work while the task is setting up.
func (l *lull) known() Work {
	if l.work < leastWork {
		return Work{}
	}
	return Work{l.computing, l.latest, l.wants, l.heldAt, l.exchange, l.longestBurst, l.flagsWork, l.sustained}
}

func (l *lull) recall(w Work) {
	if w != (Work{}) {
		*l = lull{
			work: leastWork, computing: w.Computing, latest: w.Latest, wants: w.Wants, heldAt: w.HeldAt,
			exchange: w.Exchange, longestBurst: w.LongestBurst, flagsWork: w.FlagsWork, sustained: w.Sustained,
		}
	}
}
