package state

import (
	"splay/internal/base/site"
)

// Holder is who keeps a queued job from starting.
type Holder uint8

// The holders. As in Slurm, a user cannot release a job that an operator has held.
const (
	NotHeld Holder = iota
	HeldByUser
	HeldByOperator
)

// Hold holds or releases the queued jobs from First to Last. Unless Operator is set, it covers only those of [Command.By].
// The result's Job is how many of them are now as asked.
type Hold struct {
	First    site.JobID `cbor:"1,keyasint"`
	Last     site.JobID `cbor:"2,keyasint"`
	Release  bool       `cbor:"3,keyasint,omitempty"`
	Operator bool       `cbor:"4,keyasint,omitempty"`
	// ByHand has the held jobs marked [Job.HeldByHand]. Every hold sets it from format 5 on.
	ByHand bool `cbor:"1500,keyasint,omitempty" since:"5,optional"`
}

func (c *Hold) check() *Refusal {
	if c.First == 0 || c.Last < c.First || c.Last-c.First >= MaxArray {
		return refuse(Invalid, "jobs: %d-%d is no range of 1 to %d jobs", c.First, c.Last, MaxArray)
	}
	return nil
}

// Withheld reports whether a queued job is held, or waits for another job. It then takes no part in the queue.
func (j *Job) Withheld() bool { return j.Held != NotHeld || len(j.Awaits) > 0 }

// EarliestStart returns the time that the job was told to begin, or 0.
func (j *Job) EarliestStart() site.Time {
	start := j.Begin
	if j.Delay > 0 {
		start = max(j.Begin, j.Submitted.Add(j.Delay))
	}
	return start.Add(j.ClockMoved)
}

// mayStart reports whether a queued job's own conditions let it start. Its time to begin is left to the leader, whose clock it is.
func (s *State) mayStart(job *Job) bool {
	placed, _ := s.placedOfArray.Get(job.Array)
	return !job.Withheld() && (job.ArrayLimit == 0 || placed < job.ArrayLimit)
}

// countPlaced enters a placed job in its array's count, or with sign -1 takes it out.
func (s *State) countPlaced(job *Job, sign int) {
	if job.ArrayLimit == 0 {
		return
	}
	placed, _ := s.placedOfArray.Delete(job.Array)
	if placed+sign > 0 {
		s.placedOfArray.Set(job.Array, placed+sign)
	}
}

func (s *State) hold(by string, c *Hold) Result {
	var covered site.JobID
	refusal := refuse(NotFound, "there is no job %d", c.First)
	for i := range c.Last - c.First + 1 {
		job := s.Job(c.First + i)
		switch {
		case job == nil:
		case job.User != by && !c.Operator:
			refusal = refuse(Forbidden, "job %d belongs to %s", job.ID, job.User)
		case job.State != Queued:
			refusal = refuse(Conflict, "job %d is %v, and only a queued job can be held or released", job.ID, job.State)
		case c.Release && job.Held == HeldByOperator && !c.Operator:
			refusal = refuse(Forbidden, "an operator has held job %d, and only an operator can release it", job.ID)
		default:
			s.setHolder(job, by, c)
			covered++
		}
	}
	if covered == 0 {
		return Result{Refusal: refusal}
	}
	return Result{Job: covered}
}

func (s *State) setHolder(job *Job, by string, c *Hold) {
	next := *job
	next.HeldByHand = c.ByHand && !c.Release
	switch {
	case c.Release:
		next.Held, next.PrologFailures = NotHeld, 0
	case by == job.User:
		next.Held = max(job.Held, HeldByUser)
	default:
		next.Held = HeldByOperator
	}
	if next.Held != job.Held || next.HeldByHand != job.HeldByHand {
		next.Nominated = nil // no room is kept for it
		s.putJob(job, &next)
	}
}

// holdSubject is that of a [Hold]'s ticket. One for each user bounds the marks, as one for each job would not.
func (s *State) holdSubject(c *Command) string {
	if job := s.Job(c.Hold.First); job != nil && c.Hold.Operator {
		return "holds of " + job.User
	}
	return "holds of " + c.By
}
