package api

import (
	"testing"

	"splay/internal/cluster/controller"
	"splay/internal/cluster/state"
)

func TestAnAdoptedJobsRunningTimeGoesOnAsItGrows(t *testing.T) {
	for gang, want := range map[string]int64{"kubernetes/ada/1": 3, "": 25} {
		job := &state.Job{State: state.Running, Gang: gang, Submitted: 3, Attempt: state.Attempt{AttemptNumber: 2, Started: 25}}
		if got := jobOf(job, controller.JobNews{}).GetStarted().AsTime().UnixNano(); got != want {
			t.Errorf("a job of gang %q started at %d, want %d", gang, got, want)
		}
	}
}
