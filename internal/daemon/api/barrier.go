package api

import (
	"context"

	pb "splay/api/splayv1"
	"splay/internal/base/site"
)

// AwaitRelease goes by this controller's own state, so the ranks that wait cost no round of Raft.
func (s *service) AwaitRelease(ctx context.Context, q *pb.AwaitReleaseRequest) (*pb.AwaitReleaseResponse, error) {
	err := number{"timeout_s", &q.TimeoutS, 0, year}.check()
	if err != nil {
		return nil, err
	}
	id, caller := site.JobID(q.GetJob()), callerOf(ctx).Node
	released := s.until(ctx, pb.Duration(min(q.GetTimeoutS(), maxWait)), func(now snapshot) bool {
		job := now.State.Job(id)
		if job == nil || !job.Open() {
			return false
		}
		node := now.State.Node(caller)
		return node != nil && node.Holds(id, q.GetAttempt())
	})
	return &pb.AwaitReleaseResponse{Released: released}, nil
}
