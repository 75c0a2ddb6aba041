package api

import (
	"testing"

	"splay/internal/cluster/controller"
	"splay/internal/cluster/state"
)

func TestAJobSaysWhenItsLatestAttemptSentItBackToTheQueue(t *testing.T) {
	job := &state.Job{Attempt: state.Attempt{AttemptNumber: 1}, Events: []state.Event{{At: 1, State: state.Queued}, {At: 2, State: state.Running}}}
	if got := jobOf(job, controller.JobNews{}).GetRequeued(); got != nil {
		t.Errorf("a running job was requeued at %v", got)
	}
	job.Events = append(job.Events, state.Event{At: 5, State: state.Queued}, state.Event{At: 30, State: state.Cancelled})
	if got := jobOf(job, controller.JobNews{}).GetRequeued(); got.AsTime().UnixNano() != 5 {
		t.Errorf("it was requeued at %v", got)
	}
	job.State, job.TasksEnded = state.Cancelled, 3
	if got := jobOf(job, controller.JobNews{}).GetRequeued(); got.AsTime().UnixNano() != 3 {
		t.Errorf("its tasks ended at 3, unheard, and its attempt at %v", got)
	}
}
