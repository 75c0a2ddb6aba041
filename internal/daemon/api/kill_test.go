package api_test

import (
	"testing"

	"connectrpc.com/connect/v2"

	pb "splay/api/splayv1"
	"splay/internal/base/auth"
	"splay/internal/base/mono"
	"splay/internal/cluster/controller"
	"splay/internal/power/allocator"
)

func TestNoJobIsKilledAtOnceBesideAnAllocatorThatWouldDropTheOrder(t *testing.T) {
	s := start(t)
	ctx, c := t.Context(), s.Client(auth.Founder)
	id := submit(t, c, &pb.JobSpec{Gpus: 1, Command: []string{"train"}, GraceS: 60})
	placed(t, c, id)
	must(c.AddAllocator(ctx, &pb.AddAllocatorRequest{Id: 101, Address: "127.0.0.1:1"}))
	s.BeforeEachLook(func(now mono.Time, c *controller.Controller) {
		c.News(now, allocator.News{Counters: &allocator.Counters{Allocators: []allocator.Allocator{{ID: 101, Old: true}}}})
	})
	refused(t, errOf(c.CancelJob(ctx, &pb.CancelJobRequest{Id: id, Now: true})), connect.CodeFailedPrecondition, "allocator 101 is upgraded")
	refused(t, errOf(c.CancelJobs(ctx, &pb.CancelJobsRequest{Filter: &pb.JobFilter{ToId: id}, Now: true})), connect.CodeFailedPrecondition, "allocator 101 is upgraded")
	must(c.RemoveAllocator(ctx, &pb.RemoveAllocatorRequest{Id: 101}))
	must(c.CancelJob(ctx, &pb.CancelJobRequest{Id: id, Now: true}))
}
