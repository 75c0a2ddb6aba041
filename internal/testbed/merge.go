package testbed

import (
	"cmp"
	"context"
	"slices"
	"time"

	"splay/internal/liveplant"
	"splay/internal/plant"
	"splay/internal/site"
)

// Meter takes the whole site's readings, each kind in time order. Calls never overlap.
type Meter interface {
	Flow(*plant.Flow)
	Hold(at time.Duration, node int, watts site.Watts, expiry time.Duration)
	// Floor says that a node's limits have all come to their floor, or have left it.
	Floor(at time.Duration, node int, above bool)
}

// Quality says how far the readings can be trusted.
type Quality struct {
	// Through is the time up to which the Meter has had everything.
	Through time.Duration
	// ClockError bounds the error of any machine's clock against the shared one.
	ClockError time.Duration
	// Stall is the longest that any plant went without refreshing its sensors.
	Stall time.Duration
}

// Quality returns the quality of the readings so far.
func (s *Site) Quality() Quality {
	s.metering.Lock()
	defer s.metering.Unlock()
	return s.merger.quality
}

// Unmeter ends the calls to the Meter.
func (s *Site) Unmeter() {
	s.metering.Lock()
	defer s.metering.Unlock()
	s.merger.meter = nil
}

// sourcedReadout is a readout, and the index of its machine.
type sourcedReadout struct {
	*liveplant.Readout
	source int
}

// merge meters the readouts until ctx ends. At a million readings a second this
// is much of a core's work, which must not hold up the machines' news.
func (s *Site) merge(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case readout := <-s.readouts:
			s.metering.Lock()
			s.merger.add(readout.source, readout.Readout)
			s.metering.Unlock()
		}
	}
}

// merger puts the machines' readings on one clock and in one order.
type merger struct {
	meter   Meter
	sources []source
	flows   backlog[sourcedFlow]
	holds   backlog[liveplant.Hold]
	latest  []liveplant.Hold // by node
	quality Quality
}

// source is one machine's stream.
type source struct {
	idle         bool          // it has no node
	shift, doubt time.Duration // what to add to its times, and how wrong that may be
	through      time.Duration
	flowed       time.Duration
	flow         plant.Flow // its latest to be metered
}

type sourcedFlow struct {
	plant.Flow
	source int
}

func newMerger(meter Meter, machines []*remote, nodes int) merger {
	m := merger{meter: meter, sources: make([]source, len(machines)), latest: make([]liveplant.Hold, nodes)}
	for i, machine := range machines {
		m.sources[i].idle = machine.count == 0
	}
	return m
}

func (m *merger) add(from int, readout *liveplant.Readout) {
	if m.meter == nil {
		return
	}
	source := &m.sources[from]
	for _, flow := range readout.Flows {
		flow.At = max(flow.At+source.shift, source.flowed)
		source.flowed = flow.At
		m.flows.add(flow.At, sourcedFlow{flow, from})
	}
	for _, hold := range readout.Holds {
		latest := &m.latest[hold.Node]
		hold.At, hold.Expiry = hold.At+source.shift, hold.Expiry+source.shift
		// Watts that one machine's node handed to another's must not count twice for
		// the clocks' error, so a rise counts only once it certainly has happened.
		if hold.Watts > latest.Watts {
			hold.At += 2 * source.doubt
		}
		hold.At = max(hold.At, latest.At)
		*latest = hold
		m.holds.add(hold.At, hold)
	}
	for _, floor := range readout.Floors {
		m.meter.Floor(floor.At+source.shift+source.doubt, floor.Node, floor.Above)
	}
	source.through = max(source.through, readout.Through+source.shift-source.doubt)
	m.quality.Stall = max(m.quality.Stall, readout.Stall)
	m.flush()
}

const flushEvery = 20 * time.Millisecond

// flush meters what every machine has come past.
func (m *merger) flush() {
	through := time.Duration(1 << 62)
	for _, source := range m.sources {
		if !source.idle {
			through = min(through, source.through)
		}
	}
	if through < m.quality.Through+flushEvery {
		return
	}
	m.quality.Through = through.Truncate(time.Millisecond)
	m.flows.take(through, func(flow *sourcedFlow) {
		m.sources[flow.source].flow = flow.Flow
		sum := plant.Flow{At: flow.At, Writes: flow.Writes, Feeders: flow.Feeders}
		for i := range m.sources {
			f := &m.sources[i].flow
			sum.DrawW, sum.BallastW, sum.Work = sum.DrawW+f.DrawW, sum.BallastW+f.BallastW, sum.Work+f.Work
			sum.OverFloorW = max(sum.OverFloorW, f.OverFloorW)
		}
		m.meter.Flow(&sum)
	})
	m.holds.take(through, func(hold *liveplant.Hold) { m.meter.Hold(hold.At, hold.Node, hold.Watts, hold.Expiry) })
}

// backlog holds readings until they can be put in order. It sorts each one once,
// with those of its own millisecond, however far one machine is behind the others.
type backlog[T any] struct {
	first   int // the millisecond of buckets[0]
	buckets [][]dated[T]
}

type dated[T any] struct {
	at    time.Duration
	order int // of arrival, which settles a tie
	value T
}

func (b *backlog[T]) add(at time.Duration, value T) {
	i := max(int(at.Milliseconds())-b.first, 0)
	b.buckets = append(b.buckets, make([][]dated[T], max(i+1-len(b.buckets), 0))...)
	b.buckets[i] = append(b.buckets[i], dated[T]{at, len(b.buckets[i]), value})
}

// take hands over, in order, the readings of the milliseconds that have ended by through.
func (b *backlog[T]) take(through time.Duration, use func(*T)) {
	for ; len(b.buckets) > 0 && b.first < int(through.Milliseconds()); b.first, b.buckets = b.first+1, b.buckets[1:] {
		bucket := b.buckets[0]
		slices.SortFunc(bucket, func(x, y dated[T]) int { return cmp.Or(cmp.Compare(x.at, y.at), x.order-y.order) })
		for i := range bucket {
			use(&bucket[i].value)
		}
		b.buckets[0] = nil
	}
}
