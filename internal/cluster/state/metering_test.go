package state

import (
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/wire"
)

func TestTheTimeBeforeWorkIsAdoptedCountsAsNotMeasuredOnce(t *testing.T) {
	for age, want := range map[time.Duration]int64{time.Second: 0, time.Minute: 4 * 60_000} {
		r := newAdoptingRig(t, 2)
		declare := func(node site.NodeID, age time.Duration) {
			r.ok(Command{BeginMetering: true, Adopt: &Adopt{Node: node, Work: []Work{found("g", 0xf, 0)}, Overdue: true, Ages: []time.Duration{age}}})
		}
		declare(1, age)
		declare(1, age)
		if got := r.Job(1).Metering.GapMS(); got != want || r.User(r.Job(1).User).UnmeasuredMS != want {
			t.Errorf("work that had run for %v lacks %d ms, want %d", age, got, want)
		}
		declare(2, 0) // the gang grows, which is a new attempt on both nodes
		if job := r.Job(1); job.AttemptNumber != 2 || job.Metering.GapMS() > want+4000 || len(r.Node(1).Unadopted) > 0 {
			t.Errorf("once it has grown, it has %+v", job.Metering)
		}
	}
}

func TestOnlyAnEndThatNobodySawIsMarked(t *testing.T) {
	for _, unseen := range []bool{false, true} {
		r := newAdoptingRig(t, 1)
		r.ok(Command{BeginMetering: true, Adopt: &Adopt{Node: 1, Work: []Work{found("g", 0xf, 1)}}})
		r.now = r.now.Add(time.Minute)
		r.ok(Command{Ends: []End{{Node: 1, Status: wire.TaskStatus{Job: 1, Attempt: 1, State: wire.TaskDone, Unseen: unseen, Ago: time.Second}}}})
		if m := r.Job(1).Metering; m.GapMS() == 0 || m.EndUnseen != unseen {
			t.Errorf("with an unseen end: %t, it has %+v", unseen, m)
		}
	}
}

func TestAShortTaskThatWasBarelyMeasuredShowsItsGap(t *testing.T) {
	for measured, want := range map[int64]int64{460: 1500, 1800: 0} {
		r := newAdoptingRig(t, 1)
		r.ok(Command{BeginMetering: true, Adopt: &Adopt{Node: 1, Work: []Work{found("g", 1, 1)}}})
		r.now = r.now.Add(3 * time.Second)
		r.ok(Command{
			Ends:     []End{{Node: 1, Status: wire.TaskStatus{Job: 1, Attempt: 1, State: wire.TaskDone, Lasted: 1960 * time.Millisecond, MeasuredMS: measured}}},
			Measured: []Measured{{Job: 1, Attempt: 1, MS: measured, ClosedMS: measured}},
		})
		if got := r.Job(1).Metering.GapMS(); got != want {
			t.Errorf("with %d of 1,960 ms measured, the gap is %d ms", measured, got)
		}
	}
}
