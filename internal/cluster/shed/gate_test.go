package shed

import (
	"slices"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

func TestAJobThatWillHaveEndedLeavesNoOrderShort(t *testing.T) {
	for name, c := range map[string]struct {
		limit time.Duration
		world World
		short site.Watts
	}{
		"it ends in time":    {time.Minute, World{}, 0},
		"it ends too late":   {25 * time.Hour, World{}, 1800},
		"its node is silent": {time.Minute, World{Silent: []site.NodeID{1}}, 1800},
	} {
		r := newRig(t)
		r.run(state.Spec{Accelerators: 8, TimeLimit: c.limit})
		r.order(state.Interval{Watts: 15000, In: 24 * time.Hour})
		plan := New(r.now, r.State, c.world)
		held, _ := plan.Obstacle(r.now, &state.Job{}, []state.Piece{{Node: 2, Slots: 0b11}})
		if short := plan.Outlooks[0].Short; short != c.short || (held != nil) != (short > 0) {
			t.Errorf("%s: %v is said to be left, and a job that adds 600 W is held: %v", name, short, held != nil)
		}
	}
}

// sleepingNode has one node that draws 3 kW with no job, and at least 5.4 kW with any.
func sleepingNode(t *testing.T, notice time.Duration) *rig {
	r := &rig{state.New(state.DefaultLeast), t, 1e18}
	r.SetVersion(state.Newest)
	hardware := site.Hardware{Accelerators: 8, Peak: 2000, Floor: 600, Idle: 300, Base: 3000, NodeIdle: 3000}
	r.apply(state.Command{Enrol: &state.NodeSpec{Name: "n", Hardware: hardware, Resources: state.MaxResources}})
	r.order(state.Interval{Watts: 4000, In: notice})
	return r
}

// offer starts a job on the first node, unless a curtailment holds it, and reports whether it did.
func (r *rig) offer(slots site.Slots, preemptible bool) bool {
	spec := state.Spec{User: "ada", Reserves: true, Shape: state.Even, Accelerators: slots.Count(), Preemptible: preemptible}
	id, pieces := r.apply(state.Command{Submit: &state.Submit{Spec: spec}}).Job, []state.Piece{{Node: 1, Slots: slots}}
	if held, _ := New(r.now, r.State, World{}).Obstacle(r.now, r.Job(id), pieces); held == nil {
		r.apply(state.Command{Starts: []state.Start{{Job: id, Attempt: 1, Placement: pieces}}})
	}
	return r.Job(id).State == state.Running
}

func TestAJobWithNoAcceleratorWaitsForACurtailment(t *testing.T) {
	r := sleepingNode(t, time.Minute)
	started := r.offer(0, false)
	if short := New(r.now, r.State, World{}).Outlooks[0].Short; started || short > 0 {
		t.Errorf("it started: %v, and %v is left", started, short)
	}
}

func TestAllThatKeepsANodeAwakeIsShed(t *testing.T) {
	for _, jobs := range [][]site.Slots{{0}, {0, 0}, {0, 0b1}, {0b1, 0}, {0x0f, 0xf0}} {
		r := sleepingNode(t, time.Hour)
		if slices.ContainsFunc(jobs, func(slots site.Slots) bool { return !r.offer(slots, true) }) {
			t.Fatalf("%b: a job that could be shed is held", jobs)
		}
		marked := r.plan(World{})
		if short := New(r.now, r.State, World{}).Outlooks[0].Short; len(marked) < len(jobs) || short > 0 {
			t.Errorf("%b: jobs %v are to be shed, and %v is left", jobs, marked, short)
		}
	}
}

func TestAClockThatGoesBackNeitherLiftsNorRevivesAnOrder(t *testing.T) {
	r := newRig(t)
	date := r.now.Add(2 * time.Hour)
	r.order(state.Interval{Watts: 50000, For: 10 * time.Minute})
	r.order(state.Interval{Watts: 60000, Until: date})
	r.order(state.Interval{Watts: 30000, By: date})
	r.order(state.Interval{Watts: 40000})
	r.apply(state.Command{By: "admin", EndCurtailment: &state.EndCurtailment{ID: 4, Operator: true}})
	r.now = r.now.Add(5 * time.Minute)
	r.plan(World{})
	r.now = r.now.Add(-time.Hour)
	for _, step := range []struct {
		passed time.Duration
		cap    site.Watts
	}{{0, 50000}, {5 * time.Minute, 50000}, {50 * time.Minute, 60000}, {110 * time.Minute, 60000}, {15 * time.Minute, 30000}} {
		r.now = r.now.Add(step.passed)
		r.plan(World{})
		if got := r.Book().Cap; got != step.cap {
			t.Fatalf("%v before the date the cap is %v, want %v", date.Sub(r.now), got, step.cap)
		}
	}
}

func TestAJobThatIsStoppingAlreadyIsKilledInTime(t *testing.T) {
	r := newRig(t)
	r.run(state.Spec{Accelerators: 8, Preemptible: true, Grace: 10 * time.Minute})
	urgent := r.apply(state.Command{Submit: &state.Submit{Spec: state.Spec{User: "bob", Accelerators: 48, Priority: 5}}}).Job
	r.apply(state.Command{Preemptions: []state.Preemption{{Job: 1, Attempt: 1, For: urgent}}})
	r.order(state.Interval{Watts: 15000, In: time.Minute})
	r.plan(World{})
	if kill := r.Node(1).Assignment.Tasks[0].KillAt; kill == 0 || kill.Sub(r.now) > time.Minute {
		t.Errorf("its task is to be killed at %v", kill)
	}
}

func TestNoJobIsStartedToBeShedInsideItsNotice(t *testing.T) {
	for span, waits := range map[time.Duration]bool{time.Minute: false, 10 * time.Minute: true} {
		r := newRig(t)
		r.order(state.Interval{Watts: 15000, In: 5 * time.Minute})
		job := &state.Job{Spec: state.Spec{Preemptible: true, Signal: 10, NoticeSpan: span}}
		if held, _ := New(r.now, r.State, World{}).Obstacle(r.now, job, []state.Piece{{Node: 1, Slots: 0xff}}); (held != nil) != waits {
			t.Errorf("a job with a notice of %v is held: %t", span, held != nil)
		}
	}
}

// The order leaves room for one of the two jobs, and the later would go first if its notice were shorter.
func TestAJobThatBeganInsideItsNoticeIsNotShedInAnothersPlace(t *testing.T) {
	for span, want := range map[time.Duration]site.JobID{time.Minute: 2, 10 * time.Minute: 1} {
		r := newRig(t)
		r.SetVersion(state.Newest)
		r.run(state.Spec{Accelerators: 8, Preemptible: true})
		r.order(state.Interval{Watts: 16800, In: 5 * time.Minute})
		r.run(state.Spec{Accelerators: 8, Preemptible: true, Command: []string{"train"}, Signal: 10, NoticeSpan: span})
		if marked := r.plan(World{}); !slices.Equal(marked, []site.JobID{want}) {
			t.Errorf("with a notice of %v, jobs %v are to be shed", span, marked)
		}
	}
}
