package api

import (
	"cmp"
	"context"
	"math"

	pb "splay/api/splayv1"
	"splay/internal/base/auth"
	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

func (s *service) HoldJobs(ctx context.Context, q *pb.HoldJobsRequest) (*pb.HoldJobsResponse, error) {
	hold := &state.Hold{
		ByHand: true,
		First:  site.JobID(q.GetFromId()), Last: site.JobID(cmp.Or(q.GetToId(), q.GetFromId())),
		Release: q.GetRelease(), Operator: callerOf(ctx).Role == auth.Operator,
	}
	result, err := s.propose(ctx, state.Command{Hold: hold})
	if result.Refusal != nil && result.Refusal.Code == state.Forbidden && s.namesHiddenJob(ctx, hold) { // whose user the refusal may name
		return nil, denied("none of those jobs is one of yours that you may hold or release")
	}
	return &pb.HoldJobsResponse{Jobs: uint32(result.Job)}, err
}

// namesHiddenJob reports whether a hold covers a job that the caller may not see, or may do so.
func (s *service) namesHiddenJob(ctx context.Context, hold *state.Hold) bool {
	v, err := s.read(ctx, pb.Consistency_CONSISTENCY_STRICT)
	if err != nil {
		return true
	}
	seen := sightOf(ctx, v.State)
	unseen := func(job *state.Job) bool { return !seen.seesJob(job) }
	return seen.confined && len(v.State.List(state.Query{From: hold.First, To: hold.Last, Limit: 1, Match: unseen})) > 0
}

// readConditions copies when a job may start.
func readConditions(spec *state.Spec, m *pb.JobSpec) error {
	spec.Hold, spec.ArrayLimit, spec.Delay = m.GetHold(), int(m.GetArrayLimit()), pb.Duration(m.GetDelayS())
	for _, d := range m.GetAfter() {
		if _, known := pb.Condition_name[int32(d.GetOn())]; !known {
			return invalid("spec.after: %d is no condition", d.GetOn())
		}
		on := state.Condition(max(d.GetOn(), pb.Condition_CONDITION_OK) - pb.Condition_CONDITION_OK)
		spec.After = append(spec.After, state.Dependency{First: site.JobID(d.GetId()), Last: site.JobID(d.GetToId()), On: on})
	}
	if begin := m.GetBegin(); begin != nil {
		if !begin.IsValid() || begin.GetSeconds() < 0 || begin.GetSeconds() >= math.MaxInt64/1_000_000_000 {
			return invalid("spec.begin: must be from 1970 to 2261")
		}
		spec.Begin = site.Time(begin.AsTime().UnixNano())
	}
	return number{"spec.delay_s", &m.DelayS, 0.001, year}.check()
}

// writeConditions undoes readConditions.
func writeConditions(m *pb.JobSpec, spec *state.Spec) {
	m.Hold, m.ArrayLimit, m.DelayS = spec.Hold, uint32(spec.ArrayLimit), spec.Delay.Seconds()
	for _, d := range spec.After {
		m.After = append(m.After, &pb.Dependency{Id: uint64(d.First), ToId: uint64(d.Last), On: pb.Condition_CONDITION_OK + pb.Condition(d.On)})
	}
	m.Begin = date(spec.Begin)
}
