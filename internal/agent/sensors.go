package agent

import (
	"time"

	"splay/internal/lease"
	"splay/internal/mono"
	"splay/internal/sense"
	"splay/internal/site"
)

// sensors is what the node's readings show of its accelerators.
type sensors struct {
	cards *sense.Node
	// These are as in sense.Node.
	bad, disobedient site.Slots
	excess           site.Watts
}

func newSensors(int) sensors { return sensors{} }

func (s *sensors) release(used site.Slots) {
	if s.cards != nil {
		s.cards.Release(used)
		s.disobedient, s.excess = s.cards.Disobedient, s.cards.Excess
	}
}

// usual is how long the node's accelerators have been seen to take, from an
// order until a higher or a lower limit acts. Hardware.Actuation only bounds it.
type usual struct{ Up, Down time.Duration }

func newUsual(hw *site.Hardware) usual { return usual{hw.Actuation, hw.Actuation} }

// observed is what a task's readings say without any model of its rhythm.
type observed struct {
	cards      sense.Task
	read, next mono.Time // when they were last read, and are next to be
	watts      float64   // as in sense.Task

	// busy is 1 if the latest sample was of a job at work and 0 if of one at rest.
	busy, busyMean float64
	lastBusy       mono.Time
	restDraw       float64
	rests          int // how often it has come to rest

	onPurpose bool // its limit is a deliberate delay
}

func newObserved(hw *site.Hardware) observed {
	return observed{busy: 1, busyMean: 1, watts: float64(hw.Idle), restDraw: float64(hw.Idle)}
}

// blind reports whether none of the task's sensors can be believed.
func (o *observed) blind() bool { return o.cards.Blind }

func (o *observed) nextReading() mono.Time { return o.next }

func (o *observed) lowered(mono.Time, site.Watts, *site.Hardware) {}

// weight is the factor by which an accelerator's limit should differ from its
// job's, for the gang's members to run at one speed.
func (t *task) weight(slot int) float64 { return t.cards.Weight(t.Slots, slot) }

// read reads the task's accelerators, and learns what it can from them.
func (a *Agent) read(now mono.Time, t *task) {
	s := &a.sensors
	if s.cards == nil {
		s.cards = sense.NewNode(&a.hw)
	}
	// t.written must be when t.limit was ordered: a.usual is timed from it.
	limits := sense.Limits{Job: t.limit, Ordered: t.written, Cards: a.order.Limits, Quiet: t.rhythm.Quiet()}
	sample, fresh := t.cards.Read(now, s.cards, a.ports, t.Slots, limits)
	if fresh {
		t.rhythm.Keep(t.Job, a.clock.Site(now))
		t.rhythm.Take(now, sample)
		t.noteBusy(now, sample, &a.hw)
	}
	s.bad, s.disobedient, s.excess = s.cards.Bad, s.cards.Disobedient, s.cards.Excess
	a.usual.Up, a.usual.Down = s.cards.Delays()

	const memory = 10 // seconds
	elapsed := min(now.Sub(t.read), lease.Term).Seconds()
	t.read, t.next, t.watts = now, t.cards.NextRead(t.rhythm.Next(), s.cards), t.cards.Watts
	t.countEnergy(now, t.cards.Measured)
	if !t.blind() {
		t.busyMean += (t.busy - t.busyMean) * elapsed / memory
		t.energy, t.seconds = t.energy+t.cards.Measured*elapsed, t.seconds+elapsed
		t.limits, t.computing = t.limits+t.busy*float64(t.limit)*elapsed, t.computing+t.busy*elapsed
	}
}

// noteBusy takes a job to be at work if it draws much, or nearly all that it may.
func (t *task) noteBusy(now mono.Time, sample sense.Sample, hw *site.Hardware) {
	if sample.Watts > min(0.45*float64(hw.Peak), 0.9*float64(t.limit)) || sample.Throttled && sample.CleanFlag {
		t.busy, t.lastBusy = 1, now
		return
	}
	t.rests += int(t.busy)
	t.busy = 0
	t.restDraw += (sample.Watts - t.restDraw) / 4
}
