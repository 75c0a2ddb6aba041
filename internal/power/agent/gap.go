package agent

import (
	"slices"
	"time"

	"splay/internal/base/device"
	"splay/internal/base/mono"
	"splay/internal/power/lease"
	"splay/internal/power/wire"
)

// A task runs on while its agent is down or frozen, or waits for its first assignment. Such a gap is billed
// from the accelerators' own counters, as far as the task is known to have outlasted it. Every doubt lowers the bill.

const (
	markEvery = 500 * time.Millisecond
	leastGap  = time.Second
	// gapSettles is how long after a gap the node is sure to have noticed a task that ended in it.
	gapSettles = 2 * time.Second
	// gapPatience is how long after a gap the agent waits to learn whether the task outlasted it.
	gapPatience = 10 * time.Second
)

// Mark ties a task's count to its accelerators' counters: the count is at least Joules plus their rise since.
type Mark struct {
	wire.Meter
	At          mono.Time
	Millijoules []int64 // as in [device.Counters], for each of the task's accelerators
}

// gap is the time since a task's mark, if the agent has missed some of it.
type gap struct {
	mark   Mark      // it stands until the gap is billed or given up
	looked mono.Time // when the agent last ran
	closed mono.Time // when the gap ended; 0 if there is none
	// short is the joules that the count lacked at the time measured, which is 0 until the counters have answered.
	short    float64
	measured mono.Time
}

// Marks returns the tasks' marks, for the next agent's Config.
func (a *Agent) Marks() (marks []Mark) {
	if a.running == 0 {
		return a.marks
	}
	for i := range a.tasks {
		if t := &a.tasks[i]; t.gap.mark.At != 0 {
			marks = append(marks, t.gap.mark)
		}
	}
	return marks
}

// takeMark gives a new task the last agent's mark, if the task goes on from that agent's count.
func (a *Agent) takeMark(now mono.Time, t *task) {
	count := a.count(t)
	for _, mark := range a.marks {
		if mark.SameTask(count) && mark.Boot == count.Boot && mark.At < now && len(mark.Millijoules) == t.Slots.Count() {
			t.gap = gap{mark: mark, looked: mark.At}
		}
	}
}

// watchGap keeps the mark of a task that has not ended up to date, and bills a gap that the task has outlasted.
func (a *Agent) watchGap(now mono.Time, t *task) {
	g := &t.gap
	switch g.look(now); {
	case g.closed == 0:
		if now.Sub(g.mark.At) >= markEvery {
			g.mark = a.mark(now, t)
		}
	case now.Sub(g.closed) >= gapPatience:
		*g = gap{}
	case g.measured == 0:
		a.measureGap(now, t, now.Sub(g.closed) >= gapSettles)
	case now.Sub(g.closed) >= gapSettles && (a.runs == nil || a.runs(t.Job, t.Attempt)):
		a.billGap(now, t, now)
	}
}

// look notes that the agent is running.
func (g *gap) look(now mono.Time) {
	if g.mark.At != 0 && now.Sub(g.looked) >= leastGap {
		g.closed, g.measured = now, 0
	}
	g.looked = now
}

// mark returns the zero Mark for a task that is not being billed, or whose accelerators have no counters.
func (a *Agent) mark(now mono.Time, t *task) Mark {
	if t.meter.stopped || a.waiting != nil && a.waiting(t.Job, t.Attempt) {
		return Mark{}
	}
	mark := Mark{Meter: a.count(t), At: now, Millijoules: a.counted(t)}
	if !slices.ContainsFunc(mark.Millijoules, func(mj int64) bool { return mj > 0 }) {
		return Mark{}
	}
	// The counters lag the count, and they take in ballast until the lease ends.
	mark.Joules -= int64(t.drawn()*device.CounterAge.Seconds() + t.cards.Burnt*(markEvery+lease.Term).Seconds())
	return mark
}

// counted reads a task's counters. That of an accelerator whose sensor is not believed is 0.
func (a *Agent) counted(t *task) (millijoules []int64) {
	for slot := range t.Slots.All {
		var mj int64
		if a.sensors.bad&(1<<slot) == 0 {
			mj = a.counters.Millijoules(slot)
		}
		millijoules = append(millijoules, mj)
	}
	return millijoules
}

// measureGap compares the count with the counters. It waits for those that have yet to answer, unless this is the last chance.
func (a *Agent) measureGap(now mono.Time, t *task, last bool) {
	g := &t.gap
	short := float64(g.mark.Joules - a.count(t).Joules)
	most := 2 * float64(a.hw.Peak) * now.Sub(g.mark.At).Seconds()
	for i, mj := range a.counted(t) {
		before := g.mark.Millijoules[i]
		if rise := float64(mj-before) / 1000; before > 0 && rise > 0 && rise < most {
			short += rise
		} else if before > 0 && mj == 0 && !last {
			return
		}
	}
	g.short, g.measured, t.meter.until = short, now, now
}

// billGap bills any gap of a task that is known to have run until the given time. After that
// the accelerators may have drawn as much as their floors allow, which is not the task's.
func (a *Agent) billGap(now mono.Time, t *task, until mono.Time) {
	g := &t.gap
	if g.look(now); g.closed == 0 {
		return
	}
	if g.measured == 0 {
		a.measureGap(now, t, true)
	}
	cards := t.meter.accelerators * (1 + a.hw.Overshoot)
	floors, peaks := cards*float64(a.hw.Floor), cards*float64(a.hw.Peak)
	after := floors * max(g.measured.Sub(until), 0).Seconds()
	// If the floors have plainly not held, any of the rise may have come after the end.
	if held := g.short <= floors*g.measured.Sub(g.mark.At).Seconds()+peaks*(markEvery+lease.Term).Seconds(); held || after == 0 {
		t.meter.joules += max(min(g.short-after, peaks*until.Sub(g.mark.At).Seconds()), 0)
	}
	*g = gap{}
}
