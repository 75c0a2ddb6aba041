package admit

import (
	"testing"
	"time"

	"splay/internal/cluster/state"
	"splay/internal/power/wire"
)

func TestAJobThatCrashesOnOneRankAfterEachMinuteWaitsForAnotherNodeOnlyOnce(t *testing.T) {
	r, gang := crowded(t, 4, state.Spec{Accelerators: 16, Retries: 9})
	waits := 0
	for range 6 {
		r.strike(gang, 0, wire.TaskFailed)
		r.run(r.state.Job(gang).GracePeriod()+2*time.Second, nil)
		if r.state.Job(gang).State != state.Running {
			waits++
			r.run(swapPatience, nil)
		}
		r.run(state.QuickFailure+time.Second, nil)
	}
	if waits != 1 {
		t.Errorf("it waited for another node %d times", waits)
	}
}

func TestAPreemptibleGangIsNotRestartedOnNodesThatAnUrgentJobNeeds(t *testing.T) {
	r, gang := crowded(t, 4, state.Spec{Accelerators: 16, Retries: 1, Preemptible: true})
	r.strike(gang, 0, wire.TaskFailed)
	urgent := r.add(state.Spec{User: "urgent", Accelerators: 16, Priority: 5}, 0)
	r.run(r.state.Job(gang).GracePeriod()+2*time.Second, nil)
	if job := r.state.Job(gang); job.AttemptNumber != 1 || r.state.Job(urgent).State != state.Running {
		t.Errorf("the gang has had %d attempts, and the urgent job is %v", job.AttemptNumber, r.state.Job(urgent).State)
	}
}
