package state

import (
	"cmp"
	"fmt"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/wire"
)

// An order to stop says what the leader meant to happen, and a node may be unheard for any length of time. So from
// V2 on an order decides nothing. The outcome of an attempt is worked out once, when all of its tasks have reported.

// startPatience is how long a sound node may take to act on a new task.
const startPatience = 3 * time.Second

// Cause is why an attempt ends before all of its tasks are done.
type Cause uint8

// The first four are orders, and the rest are what a task reports.
const (
	byCancel Cause = iota + 1
	byPreemption
	bySilence
	byLimit // which a task may report too
	byFailure
	byUnfitNode
	byLoss
	// byNodeStop is a node that ended the task on purpose with no order, as those of `splay up` do when it stops.
	byNodeStop
)

// nodesFault reports whether the cause lies with a node. That explains any failure of the gang's other tasks.
func (c Cause) nodesFault() bool { return c == byUnfitNode || c == byLoss || c == byNodeStop }

// Ending is what is known so far of how a Stopping attempt ends.
type Ending struct {
	// Ordered is the order that stopped the attempt, or 0 if one of its tasks did.
	Ordered Cause `cbor:"1,keyasint,omitempty"`
	// Obeyed says that the order cut some task short, and StopCode is the first exit code of such a task that is not 0.
	Obeyed   bool  `cbor:"2,keyasint,omitempty"`
	StopCode int32 `cbor:"3,keyasint,omitempty"`
	// Reported is the cause, of those that tasks have reported, that best explains the rest.
	Reported Cause  `cbor:"4,keyasint,omitempty"`
	Reason   string `cbor:"5,keyasint,omitempty"`
	Code     int32  `cbor:"6,keyasint,omitempty"`
	// FailedFirst says that the failure which is Reported came before the time limit and before any preemption.
	FailedFirst bool `cbor:"7,keyasint,omitempty"`
	// Doubted is the first failure that came before any order and seems to be past the limit, while no rank had said when it began.
	// Only format 2 sets it.
	Doubted Failure `cbor:"8,keyasint,omitzero"`
}

// reportsDecide reports whether the outcome of the job's attempt is left to [Job.conclude].
// It is not if the attempt was already stopping when the cluster came to V2.
func (s *State) reportsDecide(job *Job) bool {
	return s.Version() >= V2 && job.State == Running || job.Ending != Ending{}
}

// order stops a job's unstored copy, which is to meet fate unless its tasks report otherwise.
func (s *State) order(at site.Time, job *Job, cause Cause, fate JobState, reason string) {
	if job.State == Running && s.reportsDecide(job) {
		job.Ending.Ordered = cause
	}
	s.stop(at, job, fate, reason)
}

// takeReport enters in a job's unstored copy how its task on a node has ended.
func (s *State) takeReport(at site.Time, job *Job, node *Node, status wire.TaskStatus) {
	ending := &job.Ending
	switch how := status.State; {
	case how == wire.TaskFailed && job.Phase == NoPhase:
		s.takeFailureFormat2(at, job, node, status)
	case how == wire.TaskFailed:
		s.reportFailure(at, job, node, status.ExitCode, job.failedFirst(at, node, status))
	case how == wire.TaskUnfit:
		s.report(at, job, node, byUnfitNode, 0, fmt.Sprintf("node %s could not start its task", node.Name))
	case how == wire.TaskOverran && ending.Ordered != byLimit:
		s.report(at, job, node, byLimit, status.ExitCode, job.overdue())
	case how == wire.TaskUnstarted && job.neverStarted(node, node.endOf(at, job, status)):
		s.reportLoss(at, job, node, status, fmt.Sprintf("node %s never started its task", node.Name))
	case how == wire.TaskStopped && job.State == Running:
		s.report(at, job, node, byNodeStop, 0, fmt.Sprintf("node %s stopped its task", node.Name))
	case how == wire.TaskLost || job.State == Running:
		s.reportLoss(at, job, node, status, fmt.Sprintf("lost its task on node %s", node.Name))
	default:
		ending.Obeyed, ending.StopCode = ending.Ordered != 0, cmp.Or(ending.StopCode, status.ExitCode)
	}
}

// dateFailure returns when a task failed, and whether that is known to be before any order to stop, if no failure stands yet.
// An order for silence is left out, since the outage behind it may be why the task failed.
func (j *Job) dateFailure(at site.Time, node *Node, status wire.TaskStatus) (failed site.Time, unordered bool) {
	if j.Ending.FailedFirst || j.Ending.Ordered == bySilence || status.Ago <= 0 && status.Ran <= 0 {
		return 0, false
	}
	failed = node.endOf(at, j, status)
	if status.Ran > 0 { // which is counted from the claim, and the command began later
		failed = failed.Add(j.startDelay())
	}
	return failed, j.Ending.Ordered == 0 || failed < j.Since()
}

// withinLimit reports whether a site time is before any rank can have been stopped for the time limit.
func (j *Job) withinLimit(at site.Time) bool {
	from := min(j.CountedFrom(), max(j.RunningFrom(), j.Onset.Earliest)) // supervisors count the time that the controllers have skipped
	return j.TimeLimit == 0 || at.Sub(from) < j.WarnAfter()
}

// reportFailure is [State.report] for a task that failed. first says that it did so before anything could have stopped another rank.
func (s *State) reportFailure(at site.Time, job *Job, node *Node, code int32, first bool) {
	if ending := &job.Ending; first {
		if ending.Reported == byLimit && ending.Ordered == 0 {
			job.blame(node.ID)
		}
		if ending.FailedFirst = true; ending.Reported == byLimit || ending.Reported == byFailure && ending.Ordered != 0 {
			ending.Reported = 0 // what was heard sooner came later
		}
	}
	s.report(at, job, node, byFailure, code, fmt.Sprintf("exited with code %d on node %s", code, node.Name))
}

// report enters a cause that a task has reported, and stops the gang if it is still running.
func (s *State) report(at site.Time, job *Job, node *Node, cause Cause, code int32, reason string) {
	ending := &job.Ending
	if !job.explains(cause) {
		return
	}
	if ending.Reported == byFailure && ending.Ordered == 0 { // the node that was blamed is cleared
		job.FailedOn = job.FailedOn[:max(0, len(job.FailedOn)-1)]
	}
	ending.Reported, ending.Reason, ending.Code = cause, reason, code
	if job.Phase != NoPhase {
		job.FailedRank = node.Assignment.Tasks[node.find(job.ID, job.AttemptNumber)].Rank
	}
	if job.State != Running {
		return
	}
	if cause == byFailure || cause == byUnfitNode {
		job.blame(node.ID)
	}
	job.ExitCode = code
	s.stop(at, job, job.fate(cause), reason)
}

// reportLoss is [State.report] for a task that its node has lost.
func (s *State) reportLoss(at site.Time, job *Job, node *Node, status wire.TaskStatus, reason string) {
	s.changes.Losses = append(s.changes.Losses, Loss{s.Job(job.ID), node.ID, node.endOf(at, job, status)})
	job.noteLoss(node.ID)
	s.report(at, job, node, byLoss, 0, reason)
}

// explains reports whether a cause that a task reports takes the place of the one that is known.
func (j *Job) explains(cause Cause) bool {
	switch known := j.Ending.Reported; {
	case known == byFailure && cause == byLimit:
		// A task fails when its peer is stopped, and after an outage either may be heard first.
		return !j.Ending.FailedFirst && (j.Phase == Released || j.Since().Sub(j.Started) >= j.WarnAfter())
	case known != 0:
		return cause.nodesFault() && !known.nodesFault()
	}
	return true
}

// fate returns the state that a job takes if its attempt ends by a cause.
func (j *Job) fate(cause Cause) JobState {
	switch cause {
	case byCancel:
		return Cancelled
	case byLimit:
		return Failed
	case byFailure:
		return retry(j.Failures+1, j.Retries)
	case bySilence, byLoss:
		return j.fateAfterLoss()
	case byPreemption, byUnfitNode, byNodeStop:
		return Queued
	}
	return Done
}

// conclude works out the outcome of an attempt that has no task left, and charges the job for it.
func (j *Job) conclude() {
	e := j.Ending
	cause, reason, code := e.Reported, e.Reason, e.Code
	switch {
	case j.Next == Cancelled:
		cause, reason, code = byCancel, j.Reason, cmp.Or(e.Code, e.StopCode)
	case e.Reported.nodesFault() && (e.Ordered == byPreemption || e.Ordered == bySilence):
		cause, reason = e.Ordered, j.Reason
	case e.Obeyed && !e.Reported.nodesFault() && !e.FailedFirst: // a task that failed meanwhile may only have missed its peers
		cause, reason, code = e.Ordered, j.Reason, 0
		if cause == byLimit {
			code = e.StopCode
		}
	}
	j.Next, j.Reason, j.ExitCode, j.Ending = j.fate(cause), reason, code, Ending{}
	j.Interrupted = cause != 0
	if cause != byFailure {
		j.FailedRank = 0
	}
	switch cause {
	case byFailure:
		j.Failures++
	case bySilence, byLoss:
		j.Losses++
		j.LostOn = j.nodesThatLost()
	default:
	}
}

// overdue is the reason of an attempt that is stopped for its time limit.
func (s *Spec) overdue() string {
	if s.Grace > 0 {
		return fmt.Sprintf("came within %v of its time limit of %v", s.Grace, s.TimeLimit)
	}
	return fmt.Sprintf("passed its time limit of %v", s.TimeLimit)
}
