package state

import (
	"time"

	"splay/internal/base/site"
)

// MisfitGrace is how long a queued job may be one that would now be refused,
// after nodes were removed or a cap or its user's quota was cut, before it is failed.
const MisfitGrace = 24 * time.Hour

// MisfitDue reports whether a queued job needs an entry in [Command.Misfits], given whether it fits now.
func (j *Job) MisfitDue(now site.Time, fits bool) bool {
	if fits {
		return j.Misfit != 0
	}
	return j.Misfit == 0 || j.Misfit > now || now.Sub(j.Misfit) >= MisfitGrace
}

// judgeMisfit notes that a queued job has ceased to fit or fits again, or fails it once its grace is over.
// Before V2 the leader kept that time to itself, and a job over its user's quota was never failed.
func (s *State) judgeMisfit(at site.Time, id site.JobID) {
	job := s.Job(id)
	if job == nil || job.State != Queued || s.head.QueueHeld { // a restored cap may be too low as well
		return
	}
	refusal, next := s.NeverFits(job.Demand()), *job
	if s.version >= V2 {
		refusal = first(refusal, s.overQuota(&job.Spec), OverLimits(s.Account(job.Project), job.Ask()))
	}
	switch {
	case !job.MisfitDue(at, refusal == nil):
		return
	case refusal == nil:
		next.Misfit = 0
	case s.version >= V2 && (job.Misfit == 0 || job.Misfit > at):
		next.Misfit = at
	default:
		s.stop(at, &next, Failed, "no longer fits: "+refusal.Reason)
		s.settle(at, job, &next)
		return
	}
	s.putJob(job, &next)
}
