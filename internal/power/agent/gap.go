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
// from the accelerators' own counters if the task is known to have outlasted it. Otherwise the counters do not say
// whose work they counted, so nothing is billed, and the meter's time shows that the gap was not measured.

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
	// measured is when the counters answered, or 0. The meter then lacked so many joules, over so many seconds.
	measured        mono.Time
	joules, seconds float64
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
	g.look(now)
	switch {
	case g.closed == 0:
		if now.Sub(g.mark.At) >= markEvery {
			g.mark = a.mark(now, t)
		}
	case now.Sub(g.closed) >= gapPatience:
		*g = gap{}
	case g.measured == 0:
		a.measureGap(now, t, now.Sub(g.closed) >= gapSettles)
	case now.Sub(g.closed) >= gapSettles && (a.runs == nil || a.runs(t.Job, t.Attempt)):
		t.meter.joules += max(g.joules, 0)
		t.meter.seconds += max(g.seconds, 0)
		*g = gap{}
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
// An accelerator whose counter was reset, or has leapt, adds neither joules nor seconds.
func (a *Agent) measureGap(now mono.Time, t *task, last bool) {
	g, count := &t.gap, a.count(t)
	span := now.Sub(g.mark.At).Seconds()
	joules := float64(g.mark.Joules - count.Joules)
	seconds := float64(g.mark.MeasuredMS-count.MeasuredMS) / 1000
	for i, mj := range a.counted(t) {
		before := g.mark.Millijoules[i]
		rise := float64(mj-before) / 1000
		switch {
		case before <= 0:
		case rise > 0 && rise < 2*float64(a.hw.Peak)*span:
			joules += rise
			seconds += span
		case mj == 0 && !last:
			return
		}
	}
	g.joules, g.seconds, g.measured, t.meter.until = joules, seconds, now, now
}
