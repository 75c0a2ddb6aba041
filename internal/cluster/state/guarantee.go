package state

import (
	"fmt"

	"splay/internal/base/site"
	"splay/internal/cluster/events"
	"splay/internal/cluster/guarantee"
	"splay/internal/power/wire"
)

// Package guarantee has the rules and their invariant. They are of splay's own queue, so adopted jobs and their nodes count toward nothing.

// SetGuarantee goes with a [SetProject], and changes those of the project's terms that it sets.
type SetGuarantee struct {
	Accelerators   *int `cbor:"1,keyasint,omitempty"`
	BorrowingLimit *int `cbor:"2,keyasint,omitempty"`
	Weight         *int `cbor:"3,keyasint,omitempty"`
	// Remove takes all the terms away.
	Remove bool `cbor:"4,keyasint,omitempty"`
}

// MarkBorrower sets or clears a running attempt's [Attempt.OverGuarantee].
type MarkBorrower struct {
	Job     site.JobID `cbor:"1,keyasint"`
	Attempt uint32     `cbor:"2,keyasint"`
	Undo    bool       `cbor:"3,keyasint,omitempty"`
}

// Ledger returns the projects' terms and use. The caller must not change it.
func (s *State) Ledger() *guarantee.Ledger { return &s.ledger }

// Account returns the one that a project's jobs count toward.
func (s *State) Account(project string) guarantee.Account {
	return s.ledger.Account(project, s.total.Schedulable())
}

// Schedulable returns how many of the accelerators are on nodes that take jobs from splay's own queue.
func (t Tally) Schedulable() int { return t.Accelerators - t.Adopting }

// Ask returns what the rules of guarantees need to know of the job.
func (s *Spec) Ask() guarantee.Ask {
	return guarantee.Ask{Accelerators: s.Accelerators, Preemptible: s.Preemptible}
}

// use returns an unfinished job's part of its project's.
func (j *Job) use() (use guarantee.Use) {
	switch {
	case j.Adopted():
	case j.State == Queued:
		use.Waiting.Add(j.Ask(), +1)
	case j.State == Running:
		use.Running.Add(j.Ask(), +1)
		fallthrough
	default:
		use.Held.Add(j.Ask(), +1)
	}
	return use
}

// TaskPriority returns the power priority that a placed job's nodes are told. A job that gives way is last.
func (j *Job) TaskPriority() int32 {
	if j.GivesWay {
		return -MaxPriority
	}
	return j.claimToWatts()
}

// claimToWatts is a job's power priority, unless it is over its guarantee. Such jobs keep their own
// order, but from -750 to -250, where every one has nearly the whole of the lowest priority's effect.
func (j *Job) claimToWatts() int32 {
	if j.OverGuarantee {
		return -MaxPriority/2 + j.PriorityForWatts()/4
	}
	return j.PriorityForWatts()
}

func (c *SetGuarantee) check() *Refusal {
	outside := func(value *int, low, high int) bool { return value != nil && (*value < low || *value > high) }
	switch {
	case c == nil:
	case c.Remove && *c != SetGuarantee{Remove: true}:
		return refuse(Invalid, "gpus: a guarantee cannot be both removed and changed")
	case outside(c.Accelerators, 0, guarantee.Unlimited-1):
		return refuse(Invalid, "gpus: %d is not between 0 and %d", *c.Accelerators, guarantee.Unlimited-1)
	case outside(c.BorrowingLimit, 0, guarantee.Unlimited):
		return refuse(Invalid, "borrow: %d is not between 0 and %d", *c.BorrowingLimit, guarantee.Unlimited)
	case outside(c.Weight, 1, guarantee.MaxWeight):
		return refuse(Invalid, "weight: %d is not between 1 and %d", *c.Weight, guarantee.MaxWeight)
	}
	return nil
}

// appliedTo returns a project's terms after the change. It refuses a raise after which the guarantees would pass the site.
func (c *SetGuarantee) appliedTo(s *State, project *Project) (*guarantee.Terms, *Refusal) {
	terms := guarantee.Terms{BorrowingLimit: guarantee.Unlimited, Weight: 1}
	switch {
	case c == nil:
		return project.Guarantee, nil
	case c.Remove:
		return nil, nil
	case project.Guarantee != nil:
		terms = *project.Guarantee
	case c.Accelerators == nil:
		return nil, refuse(Invalid, "gpus: project %s has no guarantee yet, so give one too; with 0, it may only borrow", project.Name)
	}
	was := terms.Accelerators
	for part, value := range map[*int]*int{&terms.Accelerators: c.Accelerators, &terms.BorrowingLimit: c.BorrowingLimit, &terms.Weight: c.Weight} {
		if value != nil {
			*part = *value
		}
	}
	others, capacity := s.ledger.Guaranteed()-was, s.total.Schedulable()
	if terms.Accelerators > was && others+terms.Accelerators > capacity {
		return nil, refuse(Conflict, "gpus: the queue's nodes have %d accelerators and other projects are guaranteed %d, so %s can be guaranteed %d at most",
			capacity, others, project.Name, max(capacity-others, 0))
	}
	return &terms, nil
}

// addTerms enters a project's terms, if it has any, among its settings.
func addTerms(all *events.Settings, terms *guarantee.Terms) {
	if terms == nil {
		return
	}
	all.Add("", "gpus", &terms.Accelerators)
	if terms.BorrowingLimit != guarantee.Unlimited {
		all.Add("", "borrow", &terms.BorrowingLimit)
	}
	all.Add("", "weight", terms.Weight)
}

// setTerms enters a project's terms, or nil, in the ledger.
func (s *State) setTerms(project string, terms *guarantee.Terms) {
	hadAny := s.ledger.Any()
	s.ledger.SetTerms(project, terms)
	s.changes.Guarantee = project
	if !hadAny || s.ledger.Any() {
		return
	}
	for job := range s.Clone().Jobs(Running) { // the leader no longer looks for borrowers
		s.markBorrower(MarkBorrower{Job: job.ID, Attempt: job.AttemptNumber, Undo: true})
	}
}

func (s *State) markBorrower(c MarkBorrower) {
	job := s.Job(c.Job)
	if job == nil || job.State != Running || job.AttemptNumber != c.Attempt || job.OverGuarantee != c.Undo {
		return
	}
	if !c.Undo && (!job.Preemptible || !s.ledger.Any()) {
		return
	}
	next := *job
	next.OverGuarantee = !c.Undo
	s.editTasks(job, func(task *wire.Task) { task.Priority = next.TaskPriority() })
	s.putJob(job, &next)
}

// OverLimits refuses a job that an account could never let start.
func OverLimits(account guarantee.Account, ask guarantee.Ask) *Refusal {
	const advice = "an operator can change that with `splay projects set`"
	needs := fmt.Sprintf("the job needs %d accelerators", ask.Accelerators)
	switch {
	case account.Permits(ask):
		return nil
	case ask.Accelerators > account.Most.All:
		return refuse(NeverFits, "%s, and project %s may hold %d with all that it may borrow; %s", needs, account.Project, account.Most.All, advice)
	case account.Project != "":
		return refuse(NeverFits, "%s, and project %s is guaranteed %d; only a --preemptible job can borrow more", needs, account.Project, account.Guaranteed)
	}
	return refuse(NeverFits, "%s, and only %d are not guaranteed to projects; name a project that has a guarantee, or borrow with --preemptible", needs, account.Most.Firm)
}

// mayDisplace reports whether a waiting job may have a running, preemptible one stopped.
// Within an account, only their priorities count.
func (s *State) mayDisplace(waiting, victim *Job) bool {
	outranks := waiting.Priority > victim.Priority
	own, other := s.Account(waiting.Project), s.Account(victim.Project)
	if own.Project == other.Project {
		return outranks
	}
	if waiting.State == Stopping { // it is to restart on as many as it has
		own.Held.Add(waiting.Ask(), -1)
	}
	if victim.Accelerators == 0 && s.version >= V6 {
		return other.YieldsProcessors() && (outranks || own.Covers(waiting.Accelerators))
	}
	reclaims := own.Covers(waiting.Accelerators) && other.Yields(victim.Accelerators, true)
	return reclaims || outranks && other.Yields(victim.Accelerators, false)
}

// whyPreempted is the reason of a job that is stopped for another. It begins as [Job.PreemptedFor] reads it.
func (s *State) whyPreempted(victim, urgent *Job) string {
	reason := fmt.Sprintf(preemptedFor, urgent.ID)
	own := s.Account(urgent.Project)
	switch {
	case !own.Covers(urgent.Accelerators) || own.Project == victim.Project:
	case victim.Accelerators == 0 && s.version >= V6:
		reason += ", which is within its project's guarantee and needs this job's processors or memory"
	default:
		reason += ", which reclaims accelerators that this job had borrowed"
	}
	return reason
}
