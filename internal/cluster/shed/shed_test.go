package shed

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/power/curtail"
	"splay/test/digests"
)

// rig has six nodes of 8 accelerators. Their floors are 28.8 kW, and an idle accelerator leaves 300 W of its floor undrawn.
type rig struct {
	*state.State
	t   *testing.T
	now site.Time
}

func newRig(t *testing.T) *rig {
	r := &rig{state.New(state.DefaultLeast), t, 1e18}
	digests.NoteAtEnd(t, "state", func() any { return r.State })
	for i := range 6 {
		r.apply(state.Command{Enrol: &state.NodeSpec{Name: fmt.Sprint("n", i), Hardware: site.Hardware{Accelerators: 8, Peak: 2000, Floor: 600, Idle: 300}}})
	}
	return r
}

func (r *rig) apply(c state.Command) state.Result {
	r.t.Helper()
	r.now = r.now.Add(time.Millisecond)
	c.At = r.now
	digests.Note("commands", &c)
	result, _ := r.Apply(&c)
	if result.Refusal != nil {
		r.t.Fatal(result.Refusal)
	}
	return result
}

// run starts the next job, on the node of the same number.
func (r *rig) run(spec state.Spec) {
	spec.User = "ada"
	id := r.apply(state.Command{Submit: &state.Submit{Spec: spec}}).Job
	r.apply(state.Command{Starts: []state.Start{{Job: id, Attempt: 1, Placement: []state.Piece{{Node: site.NodeID(id), Slots: 1<<spec.Accelerators - 1}}}}})
}

func (r *rig) order(interval state.Interval) {
	r.apply(state.Command{Curtail: &state.Curtail{Intervals: []state.Interval{interval}}})
}

// plan stores the leader's plan, and returns the marked jobs.
func (r *rig) plan(world World) (marked []site.JobID) {
	if curb := New(r.now, r.State, world).Curb(); curb != nil {
		r.apply(state.Command{Curb: curb})
	}
	for job := range r.Jobs(state.Running, state.Stopping) {
		if job.Shedding.At != 0 {
			marked = append(marked, job.ID)
		}
	}
	slices.Sort(marked)
	return marked
}

func TestTheCheapestJobsAreShedAndNoMoreThanAreNeeded(t *testing.T) {
	for lack, want := range map[site.Watts][]site.JobID{0: nil, 300: {2}, 2400: {4}, 2700: {2, 4}, 5100: {2, 3, 4}, 9000: {1, 2, 3, 4}} {
		r := newRig(t)
		r.run(state.Spec{Accelerators: 8, Preemptible: true, Priority: 5})
		r.run(state.Spec{Accelerators: 1, Preemptible: true, Priority: -5})
		r.run(state.Spec{Accelerators: 8, Preemptible: true})
		r.run(state.Spec{Accelerators: 8, Preemptible: true})
		r.run(state.Spec{Accelerators: 8, Priority: -9})
		r.order(state.Interval{Watts: 24300 - lack, In: time.Hour})
		if got, short := r.plan(World{}), New(r.now, r.State, World{}).Outlooks[0].Short; !slices.Equal(got, want) || short != max(lack-7500, 0) {
			t.Errorf("for %v, jobs %v are shed and %v is left", lack, got, short)
		}
		r.apply(state.Command{EndCurtailment: &state.EndCurtailment{ID: 1}})
		if got := r.plan(World{}); got != nil || Needed(r.now, r.State) {
			t.Errorf("jobs %v are still marked once it is called off", got)
		}
	}
}

func TestOnlyAStatedTimeCutsAGracePeriodShort(t *testing.T) {
	for _, in := range []time.Duration{0, time.Minute, time.Hour} {
		r := newRig(t)
		r.run(state.Spec{Accelerators: 8, Preemptible: true, Grace: 10 * time.Minute})
		r.order(state.Interval{Watts: 15000, In: in})
		r.plan(World{})
		mark := r.Job(1).Shedding
		if grace := mark.KillAt.Sub(mark.At); in == 0 && mark.KillAt != 0 || in > 0 && grace != min(in-killTakes, 10*time.Minute) {
			t.Errorf("with a notice of %v it has %+v", in, mark)
		}
	}
}

// A silent node may keep the first Cut, which left no watts for the new job.
func TestANewProtectedJobCountsOnlyOnceEveryNodeHasMadeRoom(t *testing.T) {
	r := newRig(t)
	r.order(state.Interval{Watts: 50000, In: time.Hour})
	r.plan(World{})
	first := r.Book().Cuts[0]
	r.run(state.Spec{Accelerators: 8, Protected: true})
	node := r.Node(1)
	limit := func(world World) site.Watts {
		r.plan(world)
		return curtail.Ceiling{Cut: &r.Book().Cuts[0], Weight: 1}.Limit(&node.Hardware, 2000, node.Assignment.Tasks[0].Since)
	}
	got := []site.Watts{limit(World{}), limit(World{Silent: []site.NodeID{6}}), limit(World{})}
	if got[0] > 1000 || got[1] > 1000 || got[2] != 2000 || r.Book().Cuts[0].Others >= first.Others {
		t.Errorf("its ceilings were %v, and the Cut is %+v", got, r.Book().Cuts[0])
	}
}

func TestAJobThatIsStoppingIsKilledInTimeForALaterOrder(t *testing.T) {
	r := newRig(t)
	r.run(state.Spec{Accelerators: 8, Preemptible: true, Grace: 10 * time.Minute})
	r.order(state.Interval{Watts: 15000})
	r.plan(World{})
	r.order(state.Interval{Watts: 15000, In: time.Minute})
	r.plan(World{})
	if task := r.Node(1).Assignment.Tasks[0]; !task.Stop || task.KillAt == 0 || task.KillAt > r.now.Add(time.Minute) {
		t.Errorf("its task is %+v", task)
	}
}
