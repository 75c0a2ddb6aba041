package api_test

import (
	"testing"

	pb "splay/api/splayv1"
	"splay/client"
	"splay/internal/base/auth"
	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/lab/sim"
)

// submitArray queues so many jobs of a user's, and returns the first.
func submitArray(t *testing.T, c *client.Client, user string, size int, spec *pb.JobSpec) uint64 {
	request := &pb.SubmitRequest{User: user, Spec: spec}
	for i := range size {
		request.Array = append(request.Array, uint32(i))
	}
	return must(c.Submit(t.Context(), request)).GetId()
}

// More jobs are named than one call cancels, and each call must leave none of the rest free to start.
func TestACancellationTakesAJobBeforeThoseThatItWaitsFor(t *testing.T) {
	s := start(t)
	c := s.Client(auth.Founder, s.Leader())
	const size = 1200
	sweep := submitArray(t, c, "ada", size, &pb.JobSpec{Gpus: 32})
	dependents := submitArray(t, c, "ada", size, &pb.JobSpec{Gpus: 32, Priority: 9, After: []*pb.Dependency{{Id: sweep, On: pb.Condition_CONDITION_ANY}}})
	ahead := submitArray(t, c, "ada", 0, &pb.JobSpec{Gpus: 32, Priority: 5})

	callOf := map[uint64]int{}
	for call, more := 1, true; more; call++ {
		some := must(c.CancelJobs(t.Context(), &pb.CancelJobsRequest{User: "ada", States: []pb.JobState{queued}}))
		for _, id := range some.GetIds() {
			callOf[id] = call
		}
		more = some.GetMore()
		// The whole site comes free after each page, and a job that is behind all of ada's takes it.
		behind := submitArray(t, c, "bob", 0, &pb.JobSpec{Gpus: 32, Priority: -1})
		must(c.CancelJobs(t.Context(), &pb.CancelJobsRequest{Filter: &pb.JobFilter{ToId: sweep - 1}, Now: true}))
		placed(t, c, behind)
		must(c.CancelJob(t.Context(), &pb.CancelJobRequest{Id: behind, Now: true}))
	}
	if len(callOf) != 2*size+1 {
		t.Fatalf("%d jobs are cancelled", len(callOf))
	}
	for id := sweep; id < dependents; id++ {
		if callOf[id] < max(callOf[dependents], callOf[ahead-1]) {
			t.Fatalf("job %d went in call %d, and its first dependent in %d", id, callOf[id], callOf[dependents])
		}
	}
	s.With(func(w *sim.World) {
		for id := sweep; id <= ahead; id++ {
			if job := w.Controller(w.Leader()).State().Job(site.JobID(id)); job.AttemptNumber > 0 {
				t.Fatalf("job %d has started", id)
			}
		}
	})
}

func TestACancellationGoesOnWhereItStoppedAndMissesNoJob(t *testing.T) {
	s := start(t)
	c := s.Client(auth.Founder, s.Leader())
	labelled := &pb.JobSpec{Gpus: 1, Hold: true, Labels: map[string]string{"sweep": "lr"}}
	submitArray(t, c, "ada", 2500, labelled)
	request := &pb.CancelJobsRequest{Filter: &pb.JobFilter{Labels: labelled.GetLabels()}}
	first := must(c.CancelJobs(t.Context(), request)).GetIds()
	late := submitArray(t, c, "ada", 0, labelled)
	second := must(c.CancelJobs(t.Context(), request)).GetIds()
	if last := second[len(second)-1]; last != first[0]-1 {
		t.Errorf("the second page begins at job %d, and the first stopped at %d", last, first[0])
	}
	third := must(c.CancelJobs(t.Context(), request))
	if ids := third.GetIds(); third.GetMore() || len(ids) != 501 || ids[500] != late {
		t.Errorf("the last page has %d jobs, up to job %d", len(ids), ids[len(ids)-1])
	}
}

func TestAPageOfACancellationHasFewJobsWithManyDependencies(t *testing.T) {
	s := start(t)
	c := s.Client(auth.Founder, s.Leader())
	wide := &pb.JobSpec{Gpus: 1}
	heads := submitArray(t, c, "bob", state.MaxDependencies+1, &pb.JobSpec{Gpus: 1, Hold: true})
	for i := range uint64(state.MaxDependencies) {
		wide.After = append(wide.After, &pb.Dependency{Id: heads + 1 + i})
	}
	for range 3 {
		submitArray(t, c, "ada", 20, wide)
	}
	cancelled := 0
	for more := true; more; {
		page := must(c.CancelJobs(t.Context(), &pb.CancelJobsRequest{User: "ada"}))
		if len(page.GetIds()) > 20 {
			t.Fatalf("one command takes %d jobs out of %d lists each", len(page.GetIds()), state.MaxDependencies)
		}
		cancelled += len(page.GetIds())
		more = page.GetMore()
	}
	if cancelled != 60 {
		t.Errorf("%d jobs are cancelled", cancelled)
	}
}
