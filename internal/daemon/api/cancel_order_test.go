package api_test

import (
	"testing"

	pb "splay/api/splayv1"
	"splay/internal/base/auth"
)

// More jobs are named than one call cancels, and each call must leave none of the rest free to start.
func TestACancellationTakesAJobBeforeThoseThatItWaitsFor(t *testing.T) {
	s := start(t)
	c := s.Client(auth.Founder, s.Leader())
	const size = 1200
	indexes := make([]uint32, size)
	for i := range indexes {
		indexes[i] = uint32(i)
	}
	add := func(spec *pb.JobSpec, array []uint32) uint64 {
		return must(c.Submit(t.Context(), &pb.SubmitRequest{User: "ada", Spec: spec, Array: array})).GetId()
	}
	sweep := add(&pb.JobSpec{Gpus: 32}, indexes)
	dependents := add(&pb.JobSpec{Gpus: 32, Priority: 9, After: []*pb.Dependency{{Id: sweep, On: pb.Condition_CONDITION_ANY}}}, indexes)
	ahead := add(&pb.JobSpec{Gpus: 32, Priority: 5}, nil)

	callOf := map[uint64]int{}
	for call, more := 1, true; more; call++ {
		some := must(c.CancelJobs(t.Context(), &pb.CancelJobsRequest{User: "ada", States: []pb.JobState{queued}}))
		for _, id := range some.GetIds() {
			callOf[id] = call
		}
		more = some.GetMore()
	}
	if len(callOf) != 2*size+1 {
		t.Fatalf("%d jobs are cancelled", len(callOf))
	}
	for id := sweep; id < dependents; id++ {
		if callOf[id] < max(callOf[dependents], callOf[ahead-1]) || callOf[id] > callOf[ahead] {
			t.Fatalf("job %d went in call %d, its first dependent in %d, and the job ahead of it in %d", id, callOf[id], callOf[dependents], callOf[ahead])
		}
	}
}
