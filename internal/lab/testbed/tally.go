package testbed

import (
	"bytes"
	"cmp"
	"io"
	"math"
	"slices"
	"time"

	"splay/internal/base/mono"
	"splay/internal/lab/liveplant"
	"splay/internal/lab/plant"
	"splay/internal/lab/record"
	"splay/internal/lab/scenario"
)

// Correction puts a machine's times on the shared clock.
type Correction struct {
	Shift, Doubt time.Duration // what to add to them, and how wrong that may be
}

// Readings are a machine's sums since its last, on the shared clock.
type Readings struct {
	Through      time.Duration // no later readings have anything earlier
	Flows, Steps []byte        // the next chunk of each packed stream
	Grants       []byte        // rows of grants.csv
	Floors       []liveplant.Floor
	Orders       []liveplant.StoreOrder
	Renewals     int
	Lapses       int
	Stall        time.Duration
}

// The numbers of an entry of Readings.Flows. All but overFloor are changes.
const (
	flowFeeder = iota
	flowFeederDraw
	flowDraw
	flowBallast
	flowWork
	flowOverFloor
	flowWrites
	flowPair
)

// The numbers of an entry of Readings.Steps, which are those of a [record.Step].
const (
	stepFeeder = iota
	stepWatts
	stepLapsed
	stepCounted
	stepLongest
	stepJoined
	stepNode
	stepStanding
)

// tally sums one machine's readings. It follows each node's lease, so that the caller, which
// merges all the machines, keeps nothing by node and hears of no renewal that changes nothing.
type tally struct {
	first  int
	latest []liveplant.Hold // by node, from first
	holds  backlog[liveplant.Hold]
	leases *record.Leases
	grants bytes.Buffer
	// floors says that the scenario hits nodes, so that their time to the floor is wanted.
	floors bool

	through      time.Duration
	flow         plant.Flow // the latest
	flows, steps packer
	lapses       int // since the last readings
}

func newTally(s *scenario.Scenario, first, count int, listGrants bool) *tally {
	t := &tally{
		first: first, latest: make([]liveplant.Hold, count),
		floors: slices.ContainsFunc(s.Events, func(e scenario.Event) bool { return e.Target.HitsNodes() }),
	}
	var grants io.Writer
	if listGrants {
		grants = &t.grants
	}
	t.leases = record.NewLeases(s, first, count, grants, func(step record.Step) {
		t.lapses += max(step.Lapsed, 0)
		t.steps.add(step.At, &numbers{
			stepFeeder: int64(step.Feeder), stepNode: int64(step.Node), stepWatts: int64(step.Watts), stepStanding: int64(step.Standing),
			stepLapsed: int64(step.Lapsed), stepCounted: int64(step.Counted), stepLongest: int64(step.Longest), stepJoined: int64(step.Joined),
		})
	})
	return t
}

// sum takes the plant's next readout.
func (t *tally) sum(readout *liveplant.Readout, clock Correction) Readings {
	readings := Readings{Stall: readout.Stall}
	for i := range readout.Flows {
		t.packFlow(max(readout.Flows[i].At+clock.Shift, t.through), &readout.Flows[i])
	}
	for _, order := range readout.Orders {
		order.At += clock.Shift
		readings.Orders = append(readings.Orders, order)
	}
	for _, hold := range readout.Holds {
		latest := &t.latest[hold.Node-t.first]
		if time.Duration(hold.Expiry) > hold.At {
			readings.Renewals++
		}
		hold.At, hold.Entitlement = hold.At+clock.Shift, hold.On(func(t mono.Time) mono.Time { return t.Add(clock.Shift) })
		// Watts that one machine's node handed to another's must not count twice for
		// the clocks' error, so a rise counts only once it certainly has happened.
		if hold.Watts > latest.Watts {
			hold.At += 2 * clock.Doubt
		}
		hold.At = max(hold.At, latest.At)
		*latest = hold
		t.holds.add(hold.At, hold)
	}
	for i := 0; t.floors && i < len(readout.Floors); i++ {
		floor := readout.Floors[i]
		floor.At += clock.Shift + clock.Doubt
		readings.Floors = append(readings.Floors, floor)
	}
	t.through = max(t.through, (readout.Through + clock.Shift - clock.Doubt).Truncate(time.Millisecond))
	t.holds.take(t.through, func(hold *liveplant.Hold) {
		if hold.NewAgent {
			t.leases.Orphan(hold.Node)
		}
		t.leases.Hold(hold.At, hold.Node, hold.Entitlement)
	})
	t.leases.Follow(t.through)

	readings.Through, readings.Flows, readings.Steps, readings.Grants = t.through, t.flows.cut(), t.steps.cut(), bytes.Clone(t.grants.Bytes())
	t.grants.Reset()
	readings.Lapses, t.lapses = t.lapses, 0
	return readings
}

// The plant's sums are whole numbers of these parts of a watt and of work, so packing rounds nothing.
const (
	perWatt = 1 << 16
	perWork = 1 << 30
)

func parts(value, per float64) int64 { return int64(math.Round(value * per)) }

// packFlow makes an entry for each feeder whose draw has changed. The last has the machine's sums.
func (t *tally) packFlow(at time.Duration, flow *plant.Flow) {
	overFloor := parts(flow.OverFloorW, perWatt)
	entry := numbers{flowOverFloor: overFloor}
	for i, step := range flow.Feeders {
		if i > 0 {
			t.flows.add(at, &entry)
		}
		entry[flowFeeder], entry[flowPair], entry[flowFeederDraw] = int64(step.Feeder), int64(step.Pair), parts(step.Watts, perWatt)
	}
	entry[flowDraw] = parts(flow.DrawW, perWatt) - parts(t.flow.DrawW, perWatt)
	entry[flowBallast] = parts(flow.BallastW, perWatt) - parts(t.flow.BallastW, perWatt)
	entry[flowWork] = parts(flow.Work, perWork) - parts(t.flow.Work, perWork)
	entry[flowWrites] = int64(flow.Writes)
	t.flows.add(at, &entry)
	t.flow = *flow
}

// backlog holds readings until they can be put in order. It sorts each one once,
// with those of its own millisecond.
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
