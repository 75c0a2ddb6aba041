package agent

import (
	"slices"
	"time"

	"splay/internal/lease"
	"splay/internal/mono"
	"splay/internal/site"
	"splay/internal/wire"
)

// meterEvery is how often a running task's meter is sent. A node that dies takes
// at most that much of the count with it.
const meterEvery = 3 * time.Second

// meter counts the energy of one task's accelerators. It sends its total, not
// what is new, so a lost or repeated datagram does not change the bill.
type meter struct {
	// The accelerators are read in turn and at uneven times, so each has a mean of its own.
	means   []meanDraw // by the accelerator's place in the task
	seconds float64    // that the task has been watched for
	until   mono.Time  // how far it has counted
	sent    mono.Time
	stopped bool // the task has ended
}

// meanDraw is joules / seconds.
type meanDraw struct{ joules, seconds float64 }

func newMeter(now mono.Time, slots site.Slots) meter {
	return meter{means: make([]meanDraw, slots.Count()), until: now, sent: now}
}

// countEnergy takes the reading of the accelerator that was just read. One reading
// covers a lease term at most: what the agent did not see is not billed.
func (t *task) countEnergy(now mono.Time, watts float64, believable bool) {
	m := &t.meter
	if m.stopped {
		return
	}
	elapsed := min(now.Sub(m.until), lease.Term).Seconds()
	m.seconds, m.until = m.seconds+elapsed, now
	if believable {
		mean := &m.means[(t.Slots & (1<<t.slot - 1)).Count()]
		mean.joules, mean.seconds = mean.joules+watts*elapsed, mean.seconds+elapsed
	}
}

// joules is the sum of the accelerators' mean draws, times the seconds. An
// accelerator with no believable reading is taken to draw as the others do.
func (m *meter) joules() int64 {
	var watts, read float64
	for _, mean := range m.means {
		if mean.seconds > 0 {
			watts, read = watts+mean.joules/mean.seconds, read+1
		}
	}
	return int64(watts / max(read, 1) * float64(len(m.means)) * m.seconds)
}

// appendMeter appends the task's meter if it is due. Once the task is among the
// ended, its final count goes with every request, as its status does.
func (a *Agent) appendMeter(meters []wire.Meter, now mono.Time, t *task, ended []wire.TaskStatus) []wire.Meter {
	m := &t.meter
	m.stopped = m.stopped || slices.ContainsFunc(ended, func(s wire.TaskStatus) bool { return s.Job == t.Job && s.Attempt == t.Attempt })
	if !m.stopped && now.Sub(m.sent) < meterEvery {
		return meters
	}
	m.sent = now
	return append(meters, wire.Meter{Job: t.Job, Attempt: t.Attempt, Rank: t.Rank, Boot: a.boot, Joules: m.joules()})
}
