package shed

import (
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/test/openbug"
)

func TestAJobThatWillHaveEndedLeavesNoOrderShort(t *testing.T) {
	r := newRig(t)
	r.run(state.Spec{Accelerators: 8, TimeLimit: time.Minute})
	r.order(state.Interval{Watts: 15000, In: 24 * time.Hour})
	short := New(r.now, r.State, World{}).Outlooks[0].Short
	openbug.Expect(t, "a running job's time limit is not counted", short > 0, "%v is said to be left", short)
}

func TestAJobWithNoAcceleratorWaitsForACurtailment(t *testing.T) {
	r := &rig{state.New(state.DefaultLeast), t, 1e18}
	r.SetVersion(state.Newest)
	hardware := site.Hardware{Accelerators: 8, Peak: 2000, Floor: 600, Idle: 300, Base: 3000, NodeIdle: 3000}
	r.apply(state.Command{Enrol: &state.NodeSpec{Name: "n", Hardware: hardware, Resources: state.MaxResources}})
	r.order(state.Interval{Watts: 4000, In: time.Minute})
	plan, spec := New(r.now, r.State, World{}), state.Spec{Reserves: true, Shape: state.Even}
	if short := plan.Outlooks[0].Short; short != 0 {
		t.Fatalf("with no job, %v is left", short)
	}
	if plan.Obstacle(r.now, &state.Job{Spec: spec}, []state.Piece{{Node: 1}}) == nil {
		r.run(spec)
	}
	short := New(r.now, r.State, World{}).Outlooks[0].Short
	openbug.Expect(t, "a job with no accelerator wakes a node", short > 0, "it started, and %v is left", short)
}
