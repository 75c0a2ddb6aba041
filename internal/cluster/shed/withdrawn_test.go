package shed

import (
	"testing"
	"time"

	"splay/internal/cluster/state"
)

func TestACurtailmentThatIsEndedGivesBackTheGracePeriod(t *testing.T) {
	for _, another := range []bool{false, true} {
		r := newRig(t)
		r.run(state.Spec{Accelerators: 8, Preemptible: true, Grace: 10 * time.Minute})
		r.order(state.Interval{Watts: 15000, In: time.Minute})
		if another {
			r.order(state.Interval{Watts: 90000, In: 24 * time.Hour})
		}
		r.plan(World{})
		if task := r.Node(1).Assignment.Tasks[0]; !task.Stop || task.KillAt == 0 {
			t.Fatalf("the task is %+v", task)
		}
		r.apply(state.Command{EndCurtailment: &state.EndCurtailment{ID: 1}})
		if Needed(r.now, r.State) {
			r.plan(World{})
		}
		if task := r.Node(1).Assignment.Tasks[0]; task.KillAt != 0 {
			t.Errorf("with another curtailment %v, the task is still to be killed: %+v", another, task)
		}
	}
}
