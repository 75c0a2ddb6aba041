package state

import (
	"fmt"

	"splay/internal/base/site"
	"splay/internal/power/wire"
)

// These are the rules by which the entries of format 1 are applied, where format 2 has others. No cluster runs under
// them, but a disk of c5e4e74 holds such entries, and they must replay to the same state for ever. So this file is
// frozen. The smaller differences are tests of the version, each beside the rule that it concerns.

// endFormat1 enters in next, which is an unstored copy of job, that a task has ended and is not done.
func (s *State) endFormat1(at site.Time, job, next *Job, node *Node, status wire.TaskStatus) {
	switch {
	case status.State == wire.TaskUnfit:
		s.endUnfit(at, next, node)
	case job.State == Running && status.State != wire.TaskFailed:
		s.lose(at, next, fmt.Sprintf("lost its task on node %s", node.Name))
	case job.State == Running:
		s.endFailed(at, next, node, status.ExitCode)
	case status.State == wire.TaskLost && job.ExitCode != 0 && job.Next != Cancelled:
		// A gang's other tasks often fail, and say so, before a dead node is known to be dead.
		next.ExitCode = 0
		next.Failures--
		next.FailedOn = job.FailedOn[:max(0, len(job.FailedOn)-1)]
		s.lose(at, next, fmt.Sprintf("lost its task on node %s", node.Name))
	}
}

// endUnfit stops, before V2, a job whose task could not start.
func (s *State) endUnfit(at site.Time, job *Job, node *Node) {
	if job.State != Running {
		return
	}
	job.blame(node.ID)
	if node.onProbation(at) { // trying the node again was splay's choice, so the job uses up nothing
		s.stop(at, job, Queued, fmt.Sprintf("node %s could not start its task", node.Name))
	} else {
		s.lose(at, job, fmt.Sprintf("lost its task on node %s", node.Name))
	}
}

// endFailed stops, before V2, a running job whose task has failed.
func (s *State) endFailed(at site.Time, job *Job, node *Node, code int32) {
	reason := fmt.Sprintf("exited with code %d on node %s", code, node.Name)
	if node.onProbation(at) && len(job.FailedOn) == 0 && job.Shape != Unstated && at.Sub(job.Started) < QuickFailure {
		s.lose(at, job, reason+", which has been failing other jobs too")
	} else {
		job.ExitCode = code
		job.Failures++
		s.stop(at, job, retry(job.Failures, job.Retries), reason)
	}
	job.blame(node.ID)
}

// meanPowerable returns how many accelerators of the mean kind the caps would power on an
// otherwise empty site. Jobs were refused by it before V2, and old entries must still be applied so.
func (s *State) meanPowerable() int {
	feeders := 0
	for i := range s.feeders {
		feeders += s.feeders[i].within(s.FeederHeadroom(site.FeederID(i)))
	}
	return min(feeders, s.total.within(s.Headroom()))
}

// useFromEvents returns each user's use in the ended attempts that the jobs' records still show. Format 1 stores none.
func (s *State) useFromEvents() map[string]Use {
	uses := map[string]Use{}
	s.jobs.Scan(func(_ site.JobID, job *Job) bool {
		if job.Trimmed && job.AttemptNumber > 0 {
			uses[job.User] = uses[job.User].withAttempt(job.Accelerators, job.Started, job.Ended)
		}
		var started site.Time
		for _, event := range job.Events {
			if event.State == Running {
				started = event.At
			} else if !event.State.Placed() && started != 0 {
				uses[job.User], started = uses[job.User].withAttempt(job.Accelerators, started, event.At), 0
			}
		}
		return true
	})
	return uses
}
