package admit

import (
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/power/wire"
)

func TestAGangRestartsUnderACapThatWasCutWhileItRan(t *testing.T) {
	r, gang := crowded(t, 4, state.Spec{Accelerators: 16, Retries: 1})
	r.setCap(32*600 + 24*400) // for three nodes of the four at the least level
	r.run(time.Minute, nil)
	needs := r.state.Total().Least
	r.strike(gang, 0, wire.TaskFailed)
	r.run(r.state.Job(gang).GracePeriod()+2*time.Second, nil)
	if job := r.state.Job(gang); job.State != state.Running || r.state.Total().Least != needs {
		t.Errorf("the gang is %v (%s), and the needs have gone from %v to %v", job.State, r.why(gang), needs, r.state.Total().Least)
	}
}

func TestGangsThatFailTogetherAllRestartUnderACapThatWasCut(t *testing.T) {
	r := newRig(t, 6, 8, 1)
	first := r.add(state.Spec{Accelerators: 16, Retries: 1, Shape: state.Even}, 0)
	gangs := []site.JobID{first, r.crowd(state.Spec{Accelerators: 16, Retries: 1})}
	r.setCap(48*600 + 24*400)
	r.run(time.Minute, nil)
	for _, gang := range gangs {
		r.strike(gang, 0, wire.TaskFailed)
	}
	r.run(r.state.Job(first).GracePeriod()+2*time.Second, nil)
	for _, gang := range gangs {
		if job := r.state.Job(gang); job.State != state.Running {
			t.Errorf("job %d is %v: %s", gang, job.State, r.why(gang))
		}
	}
}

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
