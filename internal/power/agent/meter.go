package agent

import (
	"slices"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/lease"
	"splay/internal/power/rhythm"
	"splay/internal/power/wire"
)

// meterEvery is how often a running task's meter is sent. A node that dies takes
// at most that much of the count with it.
const meterEvery = 3 * time.Second

// bridgeFor is how long an accelerator that gives no believable reading is taken to draw as the others do, or last did.
const bridgeFor = 3 * time.Second

// meter counts the energy of one task's accelerators. It sends its total, not
// what is new, so a lost or repeated datagram does not change the bill.
type meter struct {
	accelerators float64
	joules       float64
	ballast      float64   // the joules that were taken for ballast, and so left out
	seconds      float64   // that joules covers, summed over the accelerators
	until        mono.Time // how far it has counted
	watched      mono.Time // since when it has counted with no gap
	whole        mono.Time // when every accelerator was last believed
	sent         mono.Time
	stopped      bool // the task has ended
	// lost is the time that the task has lost, apart from that in computed.
	lost     wire.Lost
	computed rhythm.Computed
}

func newMeter(now mono.Time, slots site.Slots) meter {
	return meter{accelerators: float64(slots.Count()), until: now, watched: now, whole: now, sent: now}
}

// countEnergy takes the mean draw of a task's accelerators since it last counted, once its command has begun.
// One reading covers a lease term at most: what the agent did not see is not billed, and does not count as measured.
func (a *Agent) countEnergy(now mono.Time, t *task, watts float64) {
	m, billed := &t.meter, float64(t.cards.Believed)
	if a.waiting != nil && a.waiting(t.Job, t.Attempt) || t.onHeldBallast() && now.Sub(t.changed) > veilWidens {
		m.until = now
	}
	if now.Sub(m.until) >= leastGap {
		m.watched = now
	}
	if billed == m.accelerators {
		m.whole = now
	} else if now.Sub(m.whole) < bridgeFor {
		billed = m.accelerators
	}
	if !m.stopped {
		seconds := billed * min(now.Sub(m.until), lease.Term).Seconds()
		m.joules += watts * seconds
		m.ballast += max(t.ballast(), 0) * seconds
		m.seconds += seconds
		m.until = now
	}
}

// missedEnd reports whether a task that is found ended, with no date, may have ended while no agent looked.
func (m *meter) missedEnd(now mono.Time) bool {
	return now.Sub(m.until) >= leastGap || now.Sub(m.watched) < gapSettles
}

// appendMeter appends the task's meter if it is due. Once the task is among the
// ended, its final count goes with every request, as its status does.
func (a *Agent) appendMeter(meters []wire.Meter, now mono.Time, t *task, ended []wire.TaskStatus) []wire.Meter {
	m := &t.meter
	m.stopped = m.stopped || HasEnded(wire.Meter{Job: t.Job, Attempt: t.Attempt}, ended)
	if !m.stopped && now.Sub(m.sent) < t.meterGap() {
		return meters
	}
	m.sent = now
	count := a.count(t)
	count.Lull = t.lullNow(&a.hw)
	if t.StallAfter != 0 {
		count.SetUp = t.lull.setUp
	}
	t.lull.reported = count.Lull.Seen
	return append(meters, count)
}

// HasEnded reports whether a meter's task is among the ended.
func HasEnded(m wire.Meter, ended []wire.TaskStatus) bool {
	return slices.ContainsFunc(ended, func(s wire.TaskStatus) bool { return s.Job == m.Job && s.Attempt == m.Attempt })
}

func (a *Agent) count(t *task) wire.Meter {
	count := wire.Meter{Job: t.Job, Attempt: t.Attempt, Rank: t.Rank, Boot: a.boot}
	if i := slices.IndexFunc(a.carried, count.SameTask); i >= 0 {
		count = a.carried[i]
	}
	count.Joules += int64(t.meter.joules)
	count.BallastJoules += int64(t.meter.ballast)
	count.MeasuredMS += int64(1000 * t.meter.seconds)
	count.Lost = count.Lost.Plus(t.lost())
	return count
}

// Meters appends the count of each of the node's tasks as it stands, for the next agent's Config.
func (a *Agent) Meters(into []wire.Meter) []wire.Meter {
	for i := range a.tasks {
		into = append(into, a.count(&a.tasks[i]))
	}
	return into
}

// StopMeters ends the count of each task that has left its accelerators, though its end cannot be reported yet.
func (a *Agent) StopMeters(vacated func(job site.JobID, attempt uint32) bool) {
	for i := range a.tasks {
		t := &a.tasks[i]
		t.meter.stopped = t.meter.stopped || vacated(t.Job, t.Attempt)
	}
}

// closedRepeats is how many requests carry a closedMeter, since any may be lost.
const closedRepeats = 5

// closedMeter is the last count of a task that was withdrawn before it had ended, as an adopted job's is when its members change.
type closedMeter struct {
	wire.Meter
	sent int
}

// closeMeters takes the last counts of the running tasks that the latest assignment lacks.
func (a *Agent) closeMeters(now mono.Time) {
	for i := range a.tasks {
		t := &a.tasks[i]
		if !t.meter.stopped && !slices.ContainsFunc(a.assigned.Tasks, func(next wire.Task) bool { return next.Job == t.Job && next.Attempt == t.Attempt }) {
			a.countEnergy(now, t, t.cards.Own)
			a.closed = append(a.closed, closedMeter{Meter: a.count(t)})
		}
	}
}

// appendClosed appends those counts, as far as a request has room. Until its first assignment an agent
// has no tasks, but may report the ends of the last agent's. An end closes a bill, so their counts go too.
func (a *Agent) appendClosed(meters []wire.Meter) []wire.Meter {
	for _, m := range a.carried {
		if len(a.tasks) == 0 && HasEnded(m, a.request.Tasks) {
			meters = append(meters, m)
		}
	}
	for i := range a.closed {
		if a.closed[i].sent++; len(meters) < site.MaxAccelerators {
			meters = append(meters, a.closed[i].Meter)
		}
	}
	a.closed = slices.DeleteFunc(a.closed, func(m closedMeter) bool { return m.sent == closedRepeats })
	return meters
}
