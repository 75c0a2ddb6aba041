package admit

import (
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/power/wire"
)

func TestAVictimThatEndsAfterTheUrgentJobStartsKeepsItsPlace(t *testing.T) {
	for _, other := range []string{"alice", "heavy"} {
		r := newRig(t, 3, 8, 1)
		r.submit("heavy", 0, 8, 0)
		r.run(10*time.Minute, nil)
		victim := r.add(state.Spec{User: "alice", Accelerators: 16, Preemptible: true}, 0)
		r.tick()
		later := r.add(state.Spec{User: other, Accelerators: 16}, 0)
		urgent := r.submit("oncall", 1, 8, 20*time.Second)
		r.run(2*time.Second, nil)
		r.stopFirstRank(victim)
		r.await(urgent, time.Second, nil)
		if r.run(30*time.Second, nil); r.state.Job(victim).AttemptNumber != 2 || r.started(later) {
			t.Errorf("beside a later job of %s, the victim is %v: %s", other, r.state.Job(victim).State, r.why(victim))
		}
	}
}

func TestAVictimDoesNotTakeTheTurnOfAUserWhoHasUsedLess(t *testing.T) {
	r := newRig(t, 2, 8, 1)
	victim := r.add(state.Spec{User: "alice", Accelerators: 16, Preemptible: true}, 0)
	r.run(10*time.Minute, nil)
	fairer := r.submit("bob", 0, 16, 0)
	r.submit("oncall", 1, 8, 20*time.Second)
	r.run(2*time.Second, nil)
	r.stopFirstRank(victim)
	r.await(fairer, 30*time.Second, nil)
}

// stopFirstRank ends one task of a stopping job before its grace is over.
func (r *rig) stopFirstRank(id site.JobID) {
	job := r.state.Job(id)
	status := wire.TaskStatus{Job: id, Attempt: job.AttemptNumber, State: wire.TaskStopped}
	r.apply(state.Command{Ends: []state.End{{Node: job.Placement[0].Node, Status: status}}})
}
