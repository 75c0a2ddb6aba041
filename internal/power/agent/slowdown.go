package agent

import (
	"time"

	"splay/internal/base/mono"
	"splay/internal/power/rhythm"
	"splay/internal/power/wire"
)

// settleAfter is how much computing is costed again whenever the speed curve changes. A job's first minutes are
// best judged by what is learnt later, but its first hour may have been other work.
const settleAfter = 10 * time.Minute

// biting is the part of its limit under which a task is not held back by it, whatever is assumed of its curve.
const biting = 0.7

// countLoss adds to the task's meter what its limit has cost it over the time since the last reading.
// A task that is at work under a limit L loses 1 − s(L) of its time, where s is its speed curve.
func (a *Agent) countLoss(now mono.Time, t *task, elapsed time.Duration) {
	m := &t.meter
	if m.stopped || t.blind() || a.waiting != nil && a.waiting(t.Job, t.Attempt) {
		return
	}
	busy := t.busy
	if t.dormant == 0 && float64(t.limit) <= t.rhythm.Quiet() { // no reading can then tell its work from its rests
		busy = 1
	}
	switch {
	case t.slowed.has(now):
		m.lost.Offsets += scaled(elapsed, 1-t.rhythm.Speed(t.limit))
	case t.cards.Watts < biting*float64(t.limit):
	case a.leased == 0:
		m.lost.Unleased += scaled(elapsed, busy*(1-t.rhythm.Speed(t.limit)))
	default:
		t.rhythm.Record(&m.computed, t.limit, busy*elapsed.Seconds())
	}
	if m.computed.Seconds >= settleAfter.Seconds() {
		m.lost, m.computed = t.lost(), rhythm.Computed{}
	}
}

// lost returns what the task has lost under this agent.
func (t *task) lost() wire.Lost {
	return t.meter.lost.Plus(wire.Lost{Leased: t.rhythm.Cost(&t.meter.computed), Doubt: t.rhythm.CostDoubt(&t.meter.computed)})
}
