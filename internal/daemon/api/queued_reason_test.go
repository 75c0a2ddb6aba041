package api

import (
	"testing"

	"splay/internal/cluster/controller"
	"splay/internal/cluster/state"
)

func TestAQueuedJobHasAReasonEvenIfTheLeaderHasNoNewsOfIt(t *testing.T) {
	if jobOf(&state.Job{State: state.Queued}, controller.JobNews{}).GetReason() == "" {
		t.Error("it has none")
	}
}
