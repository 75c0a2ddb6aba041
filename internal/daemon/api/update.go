package api

import (
	"context"

	pb "splay/api/splayv1"
	"splay/internal/base/auth"
	"splay/internal/cluster/state"
)

func (s *service) UpdateJob(ctx context.Context, q *pb.UpdateJobRequest) (*pb.UpdateJobResponse, error) {
	if q.TimeLimitS == nil && q.Priority == nil && q.Project == nil {
		return nil, invalid("give time_limit_s, priority or project")
	}
	who := callerOf(ctx)
	update := &state.UpdateJob{Priority: q.Priority, Project: q.Project, Operator: who.Role == auth.Operator}
	if q.TimeLimitS != nil {
		if err := (number{"time_limit_s", q.TimeLimitS, 0.001, 100 * year}).check(); err != nil {
			return nil, err
		}
		update.TimeLimit = new(pb.Duration(q.GetTimeLimitS()))
	}
	_, job, err := s.ownJob(ctx, pb.Consistency_CONSISTENCY_STRICT, q.GetId())
	if err != nil {
		return nil, err
	}
	update.Job = job.ID
	if job.User == who.Name {
		update.MemberOf = who.tokenProject(q.GetProject())
	}
	_, err = s.propose(ctx, state.Command{UpdateJob: update})
	return &pb.UpdateJobResponse{}, err
}
