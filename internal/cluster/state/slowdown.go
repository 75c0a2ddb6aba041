package state

import (
	"time"

	"splay/internal/base/site"
)

// Slowed is the time that a job has lost to power control.
type Slowed struct {
	// By covers all its attempts.
	By site.Slowdown `cbor:"1,keyasint,omitzero"`
	// Latest is the part of that which fell in the attempt with this number. That attempt's meters still show it.
	Attempt uint32        `cbor:"2,keyasint,omitempty"`
	Latest  time.Duration `cbor:"3,keyasint,omitempty"`
}

// In returns what is stored of an attempt that may still be running.
func (s Slowed) In(attempt uint32) time.Duration {
	if s.Attempt != attempt {
		return 0
	}
	return s.Latest
}

// Slowdown adds to a job's [Slowed].
type Slowdown struct {
	_       struct{} `cbor:",toarray"`
	Job     site.JobID
	Attempt uint32
	By      site.Slowdown
}

func (s *State) addSlowdown(c Slowdown) {
	job := s.Job(c.Job)
	if job == nil {
		return
	}
	next := *job
	next.Slowed.By = job.Slowed.By.Plus(c.By)
	if c.Attempt == job.AttemptNumber {
		next.Slowed.Attempt, next.Slowed.Latest = c.Attempt, job.Slowed.In(c.Attempt)+c.By.Total()
	}
	s.jobs.Set(job.ID, &next)
}
