package api_test

import (
	"testing"
	"time"

	pb "splay/api/splayv1"
	"splay/internal/base/auth"
	"splay/internal/base/site"
)

func TestARankThatWaitsIsWokenByItsGangsRelease(t *testing.T) {
	s := start(t)
	ctx, c := t.Context(), s.Client(auth.Founder)
	id := submit(t, c, &pb.JobSpec{Gpus: 16})
	pieces := placed(t, c, id).GetPlacement()
	first := s.Client(auth.NodeClaims(site.NodeID(pieces[0].GetNode())), s.Follower())
	last := s.Client(auth.NodeClaims(site.NodeID(pieces[1].GetNode())))
	claim := &pb.GetTaskRequest{Job: id, Attempt: 1, Claim: 7}
	released := func(attempt uint32, seconds float64) bool {
		return must(first.AwaitRelease(ctx, &pb.AwaitReleaseRequest{Job: id, Attempt: attempt, TimeoutS: seconds})).GetReleased()
	}
	must(first.GetTask(ctx, claim))

	woken, began := make(chan bool), time.Now()
	go func() { woken <- released(1, 60) }()
	if released(1, 0.3) || time.Since(began) < 300*time.Millisecond {
		t.Error("a wait ends early while a rank is not ready")
	}
	must(last.GetTask(ctx, claim))
	if !<-woken {
		t.Error("the release does not end a wait")
	}
	if released(2, 0.1) {
		t.Error("the next attempt counts as released too")
	}
}
