package api_test

import (
	"testing"
	"time"

	pb "splay/api/splayv1"
	"splay/internal/base/auth"
	"splay/internal/cluster/vouch"
	"splay/internal/lab/apitest"
	"splay/internal/lab/sim"
)

// The node reaches nothing but a follower's API, where each answer puts off its task's deadline.
func TestASilentNodesTaskIsNotEndedWithinATermOfItsLastAnswer(t *testing.T) {
	s := apitest.StartScenario(t, `{"name": "spares", "duration_s": 3600, "settle_s": 0,
		"site": {"cap_w": 100000, "nodes": 6, "accelerators_per_node": 4},
		"jobs": [{"name": "job", "count": 1, "accelerators": 4, "spares": 1}]}`, 1)
	var now time.Duration
	holds, node := true, 0
	advance := func(w *sim.World) {
		w.RunUntil(w.Now() + 100*time.Millisecond)
		now = w.Now()
		holds = w.Controller(w.Leader()).State().Job(1).AttemptNumber == 1
	}
	var claims auth.Claims
	s.With(func(w *sim.World) {
		id := w.Controller(w.Leader()).State().Job(1).Placement[0].Node
		claims = auth.NodeClaims(id)
		node = int(id) - 1
	})
	c := s.Client(claims, s.Follower())
	s.Cut(sim.NodeProcess(node))
	var renewed time.Duration
	for s.With(advance); holds && now < 2*time.Minute; s.With(advance) {
		task, err := c.GetTask(t.Context(), &pb.GetTaskRequest{Job: 1, Attempt: 1, Running: true})
		if err != nil || task.GetAbandoned() {
			break
		}
		renewed = now
	}
	for holds && now < 2*time.Minute {
		s.With(advance)
	}
	if took := now - renewed; holds || renewed == 0 || took < vouch.Wait(5*time.Second) {
		t.Errorf("it was last renewed at %v, and the next attempt began at %v", renewed, now)
	}
}
