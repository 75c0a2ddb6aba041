package agent

import (
	"math/bits"
	"time"

	"splay/internal/lease"
	"splay/internal/mono"
	"splay/internal/site"
)

// sensors screens a node's readings.
type sensors struct {
	slots []sensor
	// bad are the accelerators whose latest reading could not be believed.
	bad site.Slots
	// disobedient are those that are slower to act, or draw further over their
	// limits, than the configured bounds allow.
	disobedient site.Slots
	// excess is what accelerators draw beyond what their limits cover.
	excess site.Watts
}

// usual is how long the node's accelerators have been seen to take, from an
// order until a higher or a lower limit acts. Hardware.Actuation only bounds it.
type usual struct{ Up, Down time.Duration }

func newUsual(hw *site.Hardware) usual { return usual{hw.Actuation, hw.Actuation} }

// weight is the factor by which an accelerator's limit should differ from its
// job's, for the gang's members to run at one speed.
func (t *task) weight(int) float64 { return 1 }

type sensor struct {
	watts  float64
	since  mono.Time  // when the reading last changed
	over   int        // readings in a row that were above the limit
	excess site.Watts // what it is charged for that
}

func newSensors(accelerators int) sensors { return sensors{slots: make([]sensor, accelerators)} }

// release stops charging the accelerators that have no task. Nothing reads them,
// so nothing else would.
func (s *sensors) release(used site.Slots) {
	for i := range s.slots {
		if slot := &s.slots[i]; used&(1<<i) == 0 {
			s.excess -= slot.excess
			slot.excess, slot.over = 0, 0
		}
	}
}

// observed is what a task's readings say without any model of its rhythm.
type observed struct {
	read  mono.Time
	slot  int     // the accelerator that was read last
	watts float64 // the latest believable reading
	// doubts rises with each reading that is not, and falls with each that is.
	doubts int

	// busy is 1 if that reading was of a job at work and 0 if of one at rest.
	busy, busyMean float64
	lastBusy       mono.Time
	restDraw       float64
	rests          int // how often it has come to rest

	// recent is the highest limit that a reading may still reflect, until stale.
	recent    site.Watts
	stale     mono.Time
	onPurpose bool
}

func newObserved(hw *site.Hardware) observed {
	return observed{busy: 1, busyMean: 1, watts: float64(hw.Idle), restDraw: float64(hw.Idle)}
}

// blindAt is how many doubts make a task's sensors count for nothing.
const blindAt = 4

func (o *observed) blind() bool { return o.doubts >= blindAt }

// lowered notes that readings may show a limit for some time after it was replaced.
func (o *observed) lowered(now mono.Time, limit site.Watts, hw *site.Hardware) {
	if now >= o.stale {
		o.recent = 0
	}
	o.recent = max(o.recent, limit)
	o.stale = now.Add(hw.Actuation + hw.SensorLag + hw.SensorAverage + lease.Renewal)
}

// frozen is how long a noisy sensor may repeat itself to the last digit. Real
// ones change about ten times a second.
const frozen = 300 * time.Millisecond

// nextReading returns when the task's next reading is due. The estimator never
// gets one that was not believed, and so goes on wanting it at once.
func (t *task) nextReading() mono.Time {
	if wanted := t.rhythm.Next(); wanted > t.read {
		return wanted
	}
	return t.read.Add(lease.Renewal)
}

// read takes a reading of the task's next accelerator.
func (a *Agent) read(now mono.Time, t *task) {
	elapsed := min(now.Sub(t.read), lease.Term).Seconds()
	later := t.Slots >> t.slot >> 1 << t.slot << 1
	if later == 0 {
		later = t.Slots
	}
	t.read, t.slot = now, bits.TrailingZeros64(uint64(later))
	reading, sensor := a.ports.Read(t.slot), &a.sensors.slots[t.slot]
	if reading.Watts != sensor.watts {
		sensor.watts, sensor.since = reading.Watts, now
	}
	believable := reading.Watts > 0 && reading.Watts < 2*float64(a.hw.Peak) &&
		(a.hw.SensorNoise == 0 || now.Sub(sensor.since) < frozen)
	t.countEnergy(now, reading.Watts, believable)
	if !believable {
		a.sensors.bad |= 1 << t.slot
		t.doubts = min(t.doubts+2, 4*blindAt)
		return
	}
	a.sensors.bad &^= 1 << t.slot
	t.doubts = max(t.doubts-1, 0)
	t.rhythm.Observe(now, reading.Watts, reading.Limited)
	a.charge(now, t, sensor)

	const memory = 10 // seconds
	t.watts = reading.Watts
	if reading.Limited || reading.Watts > 0.45*float64(a.hw.Peak) {
		t.busy, t.lastBusy = 1, now
		t.limits += float64(t.limit) * elapsed
		t.computing += elapsed
	} else {
		t.rests += int(t.busy)
		t.busy = 0
		t.restDraw += (reading.Watts - t.restDraw) / 4
	}
	t.busyMean += (t.busy - t.busyMean) * elapsed / memory
	t.energy += reading.Watts * elapsed
	t.seconds += elapsed
}

// charge holds watts for an accelerator that keeps drawing more than its limit covers.
func (a *Agent) charge(now mono.Time, t *task, s *sensor) {
	limit := t.limit
	if now < t.stale {
		limit = max(limit, t.recent)
	}
	exceeds := func(covered float64) bool { return s.watts > covered*(1+4*a.hw.SensorNoise)+1 }
	covered := float64(a.hw.Cost(limit))
	excess := site.Watts(0)
	if s.over++; !exceeds(covered) {
		s.over = 0
	} else if s.over > 1 {
		excess = site.Watts(s.watts - covered)
	}
	// While it is unclear which limit the reading shows, a charge stands as far as either bears it out.
	if present := float64(a.hw.Cost(t.limit)); exceeds(present) {
		excess = max(excess, min(s.excess, site.Watts(s.watts-present)))
	}
	a.sensors.excess += excess - s.excess
	s.excess = excess
}
