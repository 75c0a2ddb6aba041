package testbed

import (
	"context"
	"fmt"
	"slices"
	"time"

	"splay/internal/base/site"
	"splay/internal/base/wait"
	"splay/internal/lab/agenda"
	"splay/internal/lab/liveplant"
	"splay/internal/lab/plant"
	"splay/internal/lab/record"
)

const (
	mergeEvery = 20 * time.Millisecond
	// maxBacklog bounds the bytes of readings that wait, for the meter or for a machine that is
	// behind the others. At 125,000 nodes it is about 20 seconds of them.
	maxBacklog = 512 << 20
)

// Meter takes the whole site's readings, each kind in time order. Calls never overlap.
type Meter interface {
	Flow(*plant.Flow)
	Step(record.Step)
	// List takes rows of grants.csv, if [Config.ListGrants] asks for them.
	List(rows []byte)
	// Floor says that a node's limits have all come to their floor or within its allocation, or have left it.
	// It is called only if the scenario has an event that hits nodes.
	Floor(floor liveplant.Floor)
}

// Quality says how far the readings can be trusted.
type Quality struct {
	// Through is the time up to which the Meter has had everything, and Lag the most that it has been behind the present.
	Through, Lag time.Duration
	// ClockError bounds the error of any machine's clock against the shared one.
	ClockError time.Duration
	// Stall is the longest that any plant went without refreshing its sensors.
	Stall time.Duration
	// Renewals counts the grants that nodes were seen to take, whether or not they changed anything.
	Renewals int
}

// Quality returns the quality of the readings so far.
func (s *Site) Quality() Quality {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.quality
}

// Unmeter ends the calls to the Meter.
func (s *Site) Unmeter() {
	s.metering.Lock()
	defer s.metering.Unlock()
	s.merger = nil
}

// arrival is some readings, and the index of their machine.
type arrival struct {
	Readings
	source int
}

// queue holds a machine's readings for the meter. The caller holds mu.
func (s *Site) queue(source int, readings Readings) error {
	s.quality.Stall, s.quality.Renewals = max(s.quality.Stall, readings.Stall), s.quality.Renewals+readings.Renewals
	s.arrivals = append(s.arrivals, arrival{readings, source})
	if s.backlog += readings.bytes(); s.backlog > maxBacklog {
		return fmt.Errorf("the meter has come only to %v of %v, and %d MiB of readings wait: this machine is too slow, or another has stalled",
			s.quality.Through, s.Now().Round(time.Millisecond), maxBacklog>>20)
	}
	return nil
}

func (r *Readings) bytes() int { return len(r.Flows) + len(r.Steps) + len(r.Grants) }

// merge meters the readings until ctx ends, on a goroutine of its own so as not to hold up the machines' news.
func (s *Site) merge(ctx context.Context) {
	for wait.For(ctx, mergeEvery) {
		s.mu.Lock()
		arrivals, taken := s.arrivals, s.backlog
		s.arrivals = nil
		s.mu.Unlock()

		var through time.Duration
		s.metering.Lock()
		if m := s.merger; m != nil {
			for i := range arrivals {
				m.add(arrivals[i].source, &arrivals[i].Readings)
			}
			through = m.flush()
			taken -= m.flows.bytes() + m.steps.bytes()
		}
		s.metering.Unlock()

		s.mu.Lock()
		if s.backlog -= taken; through > 0 {
			s.quality.Lag, s.quality.Through = max(s.quality.Lag, s.Now()-s.quality.Through), through
		}
		s.mu.Unlock()
	}
}

// merger puts the machines' sums in one order, and adds them up. Nothing is rounded or
// averaged on the way, so a peak of one nanosecond shows as it would on one machine.
type merger struct {
	meter        Meter
	through      []time.Duration // by machine
	overFloor    []int64         // by machine
	flows, steps interleaver
	flow         plant.Flow             // the site's latest
	orders       []liveplant.StoreOrder // that the meter has yet to come to
}

func newMerger(meter Meter, machines []*remote) *merger {
	n := len(machines)
	m := &merger{
		meter: meter, through: make([]time.Duration, n), overFloor: make([]int64, n),
		flows: interleaver{streams: make([]unpacker, n)}, steps: interleaver{streams: make([]unpacker, n)},
	}
	for i, machine := range machines {
		if machine.count == 0 {
			m.through[i] = agenda.Never
		}
	}
	return m
}

func (m *merger) add(machine int, readings *Readings) {
	m.through[machine] = readings.Through
	m.flows.add(machine, readings.Flows)
	m.steps.add(machine, readings.Steps)
	m.orders = append(m.orders, readings.Orders...)
	m.meter.List(readings.Grants)
	for _, floor := range readings.Floors {
		m.meter.Floor(floor)
	}
}

// flush meters what every machine has come past, and returns how far that is.
func (m *merger) flush() time.Duration {
	through := slices.Min(m.through)
	m.flows.take(through, m.takeFlow)
	m.orderStore(through)
	m.steps.take(through, func(_ int, at time.Duration, n *numbers) {
		m.meter.Step(record.Step{
			At: at, Feeder: site.FeederID(n[stepFeeder]), Node: int(n[stepNode]), Watts: site.Watts(n[stepWatts]), Standing: int(n[stepStanding]),
			Lapsed: int(n[stepLapsed]), Counted: int(n[stepCounted]), Longest: time.Duration(n[stepLongest]), Joined: int(n[stepJoined]),
		})
	})
	return through
}

func (m *merger) takeFlow(machine int, at time.Duration, n *numbers) {
	m.orderStore(at)
	f := &m.flow
	f.At, f.Writes, f.Feeders = at, int(n[flowWrites]), f.Feeders[:0]
	f.DrawW += float64(n[flowDraw]) / perWatt
	f.BallastW += float64(n[flowBallast]) / perWatt
	f.Work += float64(n[flowWork]) / perWork
	if n[flowOverFloor] != m.overFloor[machine] {
		m.overFloor[machine] = n[flowOverFloor]
		f.OverFloorW = float64(slices.Max(m.overFloor)) / perWatt
	}
	if n[flowFeederDraw] != 0 {
		f.Feeders = append(f.Feeders, plant.FeederStep{Feeder: site.FeederID(n[flowFeeder]), Pair: int(n[flowPair]), Watts: float64(n[flowFeederDraw]) / perWatt})
	}
	m.meter.Flow(f)
}
