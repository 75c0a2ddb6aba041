package state

import (
	"iter"

	"splay/internal/base/site"
)

// A queued job may fit the site as it is recorded, and yet be unable to start even if every other job ended, because of what only the
// leader knows: nodes are silent, or a feeder cannot lend. The leader notes such jobs here, so that the time counts whoever leads,
// and fails them once they have waited too long. Package admit has the rules.

// JudgeUnstartable is the leader's judgement of some queued jobs. One that is no longer queued is passed over.
type JudgeUnstartable struct {
	// Began are jobs that have been found unable to start, and Ended are those that no longer are.
	Began []site.JobID `cbor:"1,keyasint,omitempty" since:"5"`
	Ended []site.JobID `cbor:"2,keyasint,omitempty" since:"5"`
	// Refused are jobs that have been unable to start for too long.
	Refused []RefusedJob `cbor:"3,keyasint,omitempty" since:"5"`
}

// RefusedJob is a queued job to fail, and the reason that its user is given.
type RefusedJob struct {
	Job    site.JobID `cbor:"1,keyasint,omitempty" since:"5"`
	Reason string     `cbor:"2,keyasint,omitempty" since:"5"`
}

// Empty reports whether it would change nothing.
func (c *JudgeUnstartable) Empty() bool { return len(c.Began)+len(c.Ended)+len(c.Refused) == 0 }

// QueuedAfter yields the queued jobs whose ids are higher than one, in order.
func (s *State) QueuedAfter(id site.JobID) iter.Seq[*Job] {
	return s.scan(listKey{state: Queued, id: id}, false)
}

func (s *State) judgeUnstartable(at site.Time, c *JudgeUnstartable) {
	for _, id := range c.Began {
		s.noteUnstartable(id, at)
	}
	for _, id := range c.Ended {
		s.noteUnstartable(id, 0)
	}
	for _, refused := range c.Refused {
		// A job that has started since it was judged has lost its note.
		job := s.Job(refused.Job)
		if job == nil || job.State != Queued || job.Unstartable == 0 {
			continue
		}
		next := *job
		s.stop(at, &next, Failed, refused.Reason)
		s.settle(at, job, &next)
	}
}

func (s *State) noteUnstartable(id site.JobID, since site.Time) {
	job := s.Job(id)
	if job == nil || job.State != Queued {
		return
	}
	next := *job
	next.Unstartable = since
	s.putJob(job, &next)
}
