package api_test

import (
	"testing"

	pb "splay/api/splayv1"
	"splay/internal/base/auth"
	"splay/internal/base/site"
)

func TestEveryControllerKnowsThatATaskWasStartedBefore(t *testing.T) {
	s := start(t)
	ctx, c := t.Context(), s.Client(auth.Founder)
	id := submit(t, c, &pb.JobSpec{Gpus: 1, TimeLimitS: 600, GraceS: 60})
	node := auth.NodeClaims(site.NodeID(placed(t, c, id).GetPlacement()[0].GetNode()))
	for i, call := range []struct {
		claim  uint64
		before bool
	}{{0, false}, {7, false}, {7, false}, {8, true}, {0, false}} {
		task := must(s.Client(node, site.ControllerID(1+i%3)).GetTask(ctx, &pb.GetTaskRequest{Job: id, Attempt: 1, Claim: call.claim}))
		if task.GetStartedBefore() != call.before || task.GetStopAfterS() != 541 {
			t.Errorf("call %d, with claim %d, gets %v", i, call.claim, task)
		}
	}
}
