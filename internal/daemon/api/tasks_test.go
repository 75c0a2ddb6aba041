package api_test

import (
	"testing"
	"time"

	pb "splay/api/splayv1"
	"splay/internal/base/auth"
	"splay/internal/base/site"
	"splay/internal/lab/apitest"
	"splay/internal/lab/sim"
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
		task := must(s.Client(node, site.ControllerID(1+i%3)).GetTask(ctx, &pb.GetTaskRequest{Job: id, Attempt: 1, Claim: call.claim, Running: call.claim == 0}))
		if task.GetStartedBefore() != call.before || task.GetStopAfterS() != 540 {
			t.Errorf("call %d, with claim %d, gets %v", i, call.claim, task)
		}
	}
}

func TestNoCommandBeginsAfterItsJobWasToldToStop(t *testing.T) {
	s := start(t)
	ctx, c := t.Context(), s.Client(auth.Founder)
	id := submit(t, c, &pb.JobSpec{Gpus: 1})
	node := site.NodeID(placed(t, c, id).GetPlacement()[0].GetNode())
	s.Cut(sim.NodeProcess(int(node) - 1)) // so that its own agent cannot end the task
	must(c.CancelJob(ctx, &pb.CancelJobRequest{Id: id}))
	agent := s.Client(auth.NodeClaims(node))
	if must(agent.GetTask(ctx, &pb.GetTaskRequest{Job: id, Attempt: 1, Running: true})).GetAbandoned() {
		t.Error("a task that runs is denied its grace period")
	}
	if !must(agent.GetTask(ctx, &pb.GetTaskRequest{Job: id, Attempt: 1, Claim: 7})).GetAbandoned() {
		t.Error("a task that has not begun is let begin")
	}
}

func TestATaskIsToldHowMuchOfItsLimitIsUsed(t *testing.T) {
	t.Parallel()
	s := apitest.StartUnupgraded(t)
	ctx, c := t.Context(), s.Client(auth.Founder)
	id := submit(t, c, &pb.JobSpec{Gpus: 1, TimeLimitS: 36000})
	agent := s.Client(auth.NodeClaims(site.NodeID(placed(t, c, id).GetPlacement()[0].GetNode())))
	counted := func(claim uint64) float64 {
		return must(agent.GetTask(ctx, &pb.GetTaskRequest{Job: id, Attempt: 1, Claim: claim, Running: claim == 0})).GetCountedS()
	}
	if before := counted(7); before != 0 {
		t.Errorf("%v s are counted before the first claim", before)
	}
	must(agent.GetTask(ctx, &pb.GetTaskRequest{Job: id, Attempt: 1, Running: true, RanS: 0.001}))
	s.With(func(w *sim.World) { w.RunUntil(w.Now() + 5*time.Second) })
	if after := counted(0); after < 4.9 {
		t.Errorf("%v s are counted 5 s after its command began", after)
	}
}

// The oldest claim is that of a rank which never began. The other keeps what it is told here if the controllers then go.
func TestARankKeepsItsTimeInAnOutageIfTheFirstWasHeldUp(t *testing.T) {
	t.Parallel()
	s := apitest.StartUnupgraded(t)
	ctx, c := t.Context(), s.Client(auth.Founder)
	id := submit(t, c, &pb.JobSpec{Gpus: 16, TimeLimitS: 36000})
	pieces := placed(t, c, id).GetPlacement()
	counted := func(rank int, claim uint64, ran float64) float64 {
		agent := s.Client(auth.NodeClaims(site.NodeID(pieces[rank].GetNode())))
		return must(agent.GetTask(ctx, &pb.GetTaskRequest{Job: id, Attempt: 1, Claim: claim, Running: claim == 0, RanS: ran})).GetCountedS()
	}
	counted(0, 7, 0)
	s.With(func(w *sim.World) { w.RunUntil(w.Now() + 5*time.Second) })
	if atClaim, atStart := counted(1, 8, 0), counted(1, 0, 0.001); atClaim != 0 || atStart > 0.01 {
		t.Errorf("%v s are counted at the first command's claim, and %v s as it begins", atClaim, atStart)
	}
}

func TestAJobStartsWhenItsHeldUpCommandDoes(t *testing.T) {
	s := start(t)
	ctx, c := t.Context(), s.Client(auth.Founder)
	id := submit(t, c, &pb.JobSpec{Gpus: 1})
	job := placed(t, c, id)
	agent := s.Client(auth.NodeClaims(site.NodeID(job.GetPlacement()[0].GetNode())))
	must(agent.GetTask(ctx, &pb.GetTaskRequest{Job: id, Attempt: 1, Claim: 7}))
	s.With(func(w *sim.World) { w.RunUntil(w.Now() + 6*time.Second) })
	must(agent.GetTask(ctx, &pb.GetTaskRequest{Job: id, Attempt: 1, Running: true, HeldS: 5}))
	if moved := placed(t, c, id).GetJob().GetStarted().AsTime().Sub(job.GetJob().GetStarted().AsTime()); moved < 5*time.Second {
		t.Errorf("its start has moved by %v", moved)
	}
}

func TestAGangIsReleasedOnceEveryRankIsReady(t *testing.T) {
	s := start(t)
	ctx, c := t.Context(), s.Client(auth.Founder)
	id := submit(t, c, &pb.JobSpec{Gpus: 16, TimeLimitS: 600})
	pieces := placed(t, c, id).GetPlacement()
	for i, call := range []struct {
		rank    int
		unready bool
		want    pb.Barrier
	}{
		{0, true, pb.Barrier_BARRIER_CLOSED}, {0, false, pb.Barrier_BARRIER_CLOSED}, {1, true, pb.Barrier_BARRIER_CLOSED},
		{0, false, pb.Barrier_BARRIER_CLOSED}, {1, false, pb.Barrier_BARRIER_OPENING}, {0, false, pb.Barrier_BARRIER_OPEN}, {1, false, pb.Barrier_BARRIER_OPEN},
	} {
		agent := s.Client(auth.NodeClaims(site.NodeID(pieces[call.rank].GetNode())), site.ControllerID(1+i%3))
		task := must(agent.GetTask(ctx, &pb.GetTaskRequest{Job: id, Attempt: 1, Claim: 7, Unready: call.unready}))
		if len(pieces) != 2 || task.GetBarrier() != call.want || int(task.GetStartWindowS()) != 30 {
			t.Errorf("call %d, of rank %d, gets %v", i, call.rank, task)
		}
	}
}
