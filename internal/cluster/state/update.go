package state

import (
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/events"
)

// UpdateJob changes those parts of a job's Spec that it sets. A job that runs can change only its priority:
// its nodes keep its time limit themselves, and its use has been charged to its project.
type UpdateJob struct {
	Job       site.JobID     `cbor:"1,keyasint"`
	TimeLimit *time.Duration `cbor:"2,keyasint,omitempty"`
	Priority  *int32         `cbor:"3,keyasint,omitempty"`
	Project   *string        `cbor:"4,keyasint,omitempty"`
	// MemberOf is as in [Submit]. Operator lifts the quota on the priority, and allows an empty Project.
	MemberOf string `cbor:"5,keyasint,omitempty"`
	Operator bool   `cbor:"6,keyasint,omitempty"`
}

// appliedTo returns a Spec after the change. The power priority stays as it was, even if it was only taken from the priority.
func (c *UpdateJob) appliedTo(spec Spec) Spec {
	if c.TimeLimit != nil {
		spec.TimeLimit = *c.TimeLimit
	}
	if c.Priority != nil && *c.Priority != spec.Priority {
		spec.PowerPriority = new(spec.PriorityForWatts())
		spec.Priority = *c.Priority
	}
	if c.Project != nil {
		spec.Project = *c.Project
	}
	return spec
}

// SameTerms reports whether two records of a job agree in all that an [UpdateJob] can change.
func (s *Spec) SameTerms(other *Spec) bool {
	return s.TimeLimit == other.TimeLimit && s.Priority == other.Priority && s.Project == other.Project
}

func (c *UpdateJob) apply(s *State) Result {
	job := s.Job(c.Job)
	if job == nil {
		return refused(NotFound, "there is no job %d", c.Job)
	}
	next := *job
	next.Spec = c.appliedTo(job.Spec)
	if refusal := c.judge(s, job, &next.Spec); refusal != nil {
		return Result{Refusal: refusal}
	}
	if next.SameTerms(&job.Spec) {
		return Result{Job: job.ID, Duplicate: true}
	}
	next.Nominated = nil // its claim to that room may have ended
	s.indexJob(job, -1)
	s.putJob(job, &next)
	s.indexJob(&next, +1)
	return Result{Job: job.ID}
}

// judge refuses a change after which the job would have been refused, or that comes too late.
func (c *UpdateJob) judge(s *State, job *Job, next *Spec) *Refusal {
	moves := next.Project != job.Project
	switch {
	case job.State.Finished():
		return refuse(Conflict, "job %d has already finished: %v", job.ID, job.State)
	case job.Adopted():
		return refuse(Conflict, "splay did not start job %d (%s); change it where it was started", job.ID, job.Name)
	case job.State != Queued && (moves || next.TimeLimit != job.TimeLimit):
		return refuse(Conflict, "job %d is %v, and only a queued job's time limit or project can be changed", job.ID, job.State)
	case moves && next.Project == "" && !c.Operator: // a submission that names none gets its user's default, with its limits and its bill
		return refuse(Forbidden, "project: only an operator can leave a job with no project; name another")
	}
	if next.Priority > job.Priority && !c.Operator {
		if refusal := s.overPriority(&Spec{User: job.User, Priority: next.Priority, PowerPriority: new(int32)}); refusal != nil {
			return refusal
		}
	}
	if !moves {
		return next.check()
	}
	return first(next.check(), s.mayChargeAs(job.User, c.MemberOf, next.Project), OverLimits(s.Account(next.Project), next.Ask()))
}

// reach lets updates of different users' jobs pass each other. One subject for each user bounds the marks, as one for each job would not.
func (c *UpdateJob) reach(s *State) reach {
	var user string
	if job := s.Job(c.Job); job != nil {
		user = job.User
	}
	return reach{own: []string{"updates of " + user}}
}

func (s *Spec) updatableSettings() (all events.Settings) {
	all.Add("", "time_limit_s", s.TimeLimit)
	all.Add("", "priority", &s.Priority)
	all.Add("", ProjectSetting, s.Project)
	return all
}
