package shed

import (
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

func TestAJobIsTooLateOnceItsLimitWouldEndInACurtailment(t *testing.T) {
	for _, c := range []struct {
		watts site.Watts
		delay time.Duration
		late  bool
	}{{15000, time.Minute, false}, {15000, 9 * time.Minute, true}, {15000, 12 * time.Minute, true}, {20000, 9 * time.Minute, false}} {
		r := newRig(t)
		r.order(state.Interval{Watts: c.watts, In: 10 * time.Minute})
		r.run(state.Spec{Accelerators: 8, TimeLimit: 2 * time.Minute})
		if _, late := TooLate(r.now.Add(c.delay), r.State, r.Job(1)); late != c.late {
			t.Errorf("%+v: it is too late: %v", c, late)
		}
	}
}

func TestAJobThatAddsNothingIsNeverTooLate(t *testing.T) {
	r := newRig(t)
	r.run(state.Spec{Accelerators: 8})
	r.order(state.Interval{Watts: 1000, In: 10 * time.Minute})
	bare := &state.Job{ID: 2, Spec: state.Spec{TimeLimit: 2 * time.Minute}}
	bare.Started, bare.Placement = r.now, []state.Piece{{Node: 1}}
	if _, late := TooLate(r.now.Add(9*time.Minute), r.State, bare); late {
		t.Error("it is blamed for another job's watts")
	}
}
