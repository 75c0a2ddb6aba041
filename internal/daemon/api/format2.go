package api

import (
	"context"
	"time"

	pb "splay/api/splayv1"
	"splay/internal/cluster/state"
)

// This file serves the attempts that were placed before format 3. A disk or a backup of such a format may hold some that still run.

// limitSlack lets the leader act on a time limit before the nodes do, so that a whole gang stops for one reason.
const limitSlack = time.Second

// answerClaimFormat2 is [service.answerClaim] for an attempt with no phase. Every repeat of a claim is entered.
func (s *service) answerClaimFormat2(ctx context.Context, v view, job *state.Job, q *pb.GetTaskRequest, response *pb.GetTaskResponse) error {
	if job.TimeLimit > 0 {
		response.StopAfterS = (job.WarnAfter() + limitSlack).Seconds()
		onset, err := s.onset(ctx, v, job, q)
		if err != nil {
			return err
		}
		if onset != (state.Onset{}) {
			response.CountedS = max(v.At.Sub(onset.At), 0).Seconds()
		}
	}
	if q.GetClaim() == 0 {
		return nil
	}
	verdict, err := s.propose(ctx, state.Command{Claim: claimOf(ctx, q)})
	if startedBefore(verdict) {
		response.StartedBefore = true
		return nil
	}
	return err
}

// onset returns when the job's first command began, once any news of that in the request is stored.
func (s *service) onset(ctx context.Context, v view, job *state.Job, q *pb.GetTaskRequest) (state.Onset, error) {
	report := &state.Progress{Node: callerOf(ctx).Node, Job: job.ID, Attempt: job.AttemptNumber, Ran: pb.Duration(q.GetRanS())}
	if onset, news := v.State.OnsetAfter(v.At, report); news && q.GetRanS() > 0 {
		_, err := s.propose(ctx, state.Command{Progress: report})
		return onset, err
	}
	return job.Onset, nil
}
