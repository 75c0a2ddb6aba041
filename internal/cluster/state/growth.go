package state

import (
	"maps"

	"splay/internal/base/site"
)

// A cut stops no job, and nor does any other shortage that no job caused. So when a job grows under a cap that is short
// already, its growth is only noted. The loans are recalled once the cap would have room but for that growth:
//
//	a borrower runs, with 100 W to spare
//	the cap is cut by 400 W                  300 W short, and the borrower gives way
//	the lender grows by 1,000 W              1,300 W short, of which 300 W are not its doing
//	the cap is raised again                  900 W short, all by the lender: the borrower is queued again

// noteGrowth adds a change in a job's need to its [Attempt.Grown]. A rise counts only if it leaves one of the job's caps short.
func (s *State) noteGrowth(job *Job, rise site.Watts, short Load) {
	if job.State == Running && (rise < 0 || s.needsOf(job, short)) {
		s.setGrown(job, max(job.Grown+rise, 0))
	}
}

func (s *State) setGrown(job *Job, grown site.Watts) {
	if grown != job.Grown {
		next := *job
		next.Grown = grown
		s.putJob(job, &next)
	}
}

// needsOf reports whether a job needs watts under a cap that is short.
func (s *State) needsOf(job *Job, short Load) bool { return s.relieve(maps.Clone(short), job) }

// growth returns the jobs whose growth has been noted, and its sum under each cap. A job's is spread as its need is.
func (s *State) growth() (jobs []*Job, sum Load) {
	sum = Load{}
	for job := range s.Jobs(Running) {
		if job.Grown == 0 {
			continue
		}
		jobs = append(jobs, job)
		need := s.NeedOf(job)
		for limit, watts := range need {
			sum[limit] += site.Watts(int64(min(job.Grown, need[WholeSite])) * int64(watts) / int64(need[WholeSite]))
		}
	}
	return jobs, sum
}

// shortageWithout returns the [State.Shortage] that there would be without some growth.
func (s *State) shortageWithout(growth, silent Load) Load {
	kept := Load{}
	maps.Copy(kept, silent)
	for limit, watts := range growth {
		kept[limit] -= watts
	}
	return s.Shortage(kept)
}

// RecallDue reports whether a [Command.Recall] would do anything.
func (s *State) RecallDue(silent Load) bool {
	jobs, growth := s.growth()
	if len(jobs) == 0 || s.head.QueueHeld {
		return false
	}
	return len(s.recalled(silent, s.shortageWithout(growth, silent))) > 0 ||
		len(s.recalled(nil, s.shortageWithout(growth, nil))) > 0 ||
		len(s.outOfShortage(jobs, s.shortageWithout(growth, silent))) > 0
}

// recallForGrowth recalls the loans under the caps that only the noted growth makes short, and forgets the growth that is then dealt with.
func (s *State) recallForGrowth(c *Command) {
	if s.head.QueueHeld {
		return
	}
	jobs, growth := s.growth()
	before, besideSilent := s.shortageWithout(growth, nil), s.shortageWithout(growth, c.Silent)
	for _, job := range s.outOfShortage(jobs, besideSilent) {
		s.setGrown(job, 0)
	}
	s.recallLoans(c.At, c.Silent, besideSilent)
	s.recallLoans(c.At, nil, before)
}

// outOfShortage returns those of the jobs that need nothing under a cap that is short.
func (s *State) outOfShortage(jobs []*Job, short Load) (out []*Job) {
	for _, job := range jobs {
		if !s.needsOf(job, short) {
			out = append(out, job)
		}
	}
	return out
}
