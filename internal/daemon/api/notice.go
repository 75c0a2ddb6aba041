package api

import (
	"cmp"
	"context"

	pb "splay/api/splayv1"
	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

// defaultNoticeS is the notice of a job that names only a signal, as in Slurm.
const defaultNoticeS = 60

func (s *service) SignalJob(ctx context.Context, q *pb.SignalJobRequest) (*pb.SignalJobResponse, error) {
	signal, err := site.ParseSignal(q.GetSignal())
	if err != nil {
		return nil, invalid("signal: %v", err)
	}
	_, job, err := s.ownJob(ctx, pb.Consistency_CONSISTENCY_STRICT, q.GetId())
	if err != nil {
		return nil, err
	}
	order := &state.SignalJob{Job: job.ID, Attempt: cmp.Or(q.GetAttempt(), job.AttemptNumber), Signal: signal}
	_, err = s.propose(ctx, state.Command{SignalJob: order})
	return &pb.SignalJobResponse{}, err
}

func (s *service) RequeueJob(ctx context.Context, q *pb.RequeueJobRequest) (*pb.RequeueJobResponse, error) {
	_, job, err := s.ownJob(ctx, pb.Consistency_CONSISTENCY_STRICT, q.GetId())
	if err != nil {
		return nil, err
	}
	order := &state.RequeueJob{Job: job.ID, Attempt: cmp.Or(q.GetAttempt(), job.AttemptNumber), Own: q.GetOwn()}
	_, err = s.propose(ctx, state.Command{RequeueJob: order})
	return &pb.RequeueJobResponse{}, err
}

// readNotice copies how a job is warned of its stops, and what it asks for at its time limit and if it hangs.
func readNotice(spec *state.Spec, m *pb.JobSpec) error {
	if _, known := pb.OnLimit_name[int32(m.GetOnLimit())]; !known {
		return invalid("spec.on_limit: %d is no choice", m.GetOnLimit())
	}
	spec.RequeueAtLimit = m.GetOnLimit() == pb.OnLimit_ON_LIMIT_REQUEUE
	spec.StallAfter = pb.Duration(m.GetStallAfterS())
	spec.NoticeSpan = pb.Duration(m.GetNoticeS())
	if m.GetSignal() != "" {
		signal, err := site.ParseSignal(m.GetSignal())
		if err != nil {
			return invalid("spec.signal: %v", err)
		}
		spec.Signal = signal
		spec.NoticeSpan = pb.Duration(cmp.Or(m.GetNoticeS(), defaultNoticeS))
	}
	return cmp.Or(
		number{"spec.stall_after_s", &m.StallAfterS, state.MinStallAfter.Seconds(), year}.check(),
		number{"spec.notice_s", &m.NoticeS, 0.001, state.MaxNotice.Seconds()}.check(),
	)
}

// writeNotice undoes readNotice.
func writeNotice(m *pb.JobSpec, spec *state.Spec) {
	m.StallAfterS = spec.StallAfter.Seconds()
	m.Signal = spec.Signal.String()
	m.NoticeS = spec.NoticeSpan.Seconds()
	if spec.RequeueAtLimit {
		m.OnLimit = pb.OnLimit_ON_LIMIT_REQUEUE
	}
}
