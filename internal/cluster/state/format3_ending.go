package state

import (
	"cmp"
	"fmt"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/curtail"
	"splay/internal/power/wire"
)

// This file is frozen. It has the rules of formats 2 and 3 for an attempt's outcome, by which old logs replay, and by which
// an attempt ends that [State.factsDecide] leaves out. They judge each report as it comes, so its order can matter.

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

// reportsDecide reports whether the outcome of the job's attempt is left to [Job.concludeFormat3].
// It is not if the attempt was already stopping when the cluster came to V2.
func (s *State) reportsDecide(job *Job) bool {
	return s.Version() >= V2 && job.State == Running || job.Ending != Ending{}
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

// concludeFormat3 works out the outcome of an attempt that has no task left, and charges the job for it.
func (j *Job) concludeFormat3() {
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
	j.Ending = Ending{}
	j.charge(outcome{cause: cause, reason: reason, code: code})
}

// neverStarted reports whether a node is at fault for a task that was given up, at the given time, before its command began.
// It is not if it was ready and waited for its peers, or if the attempt was stopped before a sound node had to act.
func (j *Job) neverStarted(node *Node, ended site.Time) bool {
	switch {
	case j.Phase == NoPhase:
		return j.neverStartedFormat2(ended)
	case j.Phase == Readying && node.HasClaimed(j):
		return false
	}
	// If a peer has run for about the whole limit, no date is needed.
	e := &j.Ending
	peerRanLong := e.Reported == byLimit || j.Phase == Released && j.TimeLimit > 0 && e.Reported == byFailure && !e.FailedFirst
	return e.Ordered == byLimit || peerRanLong || ended.Sub(j.RunningFrom()) >= j.promptStart()
}

// failedFirst reports whether a task's failure is the first to be heard that came before anything could have stopped a peer.
//
// A peer began at most a window before this task, and is stopped WarnAfter from then. So a task that ran for less than
// WarnAfter − StartWindow failed before the limit, and one that ran for WarnAfter or more did not. Only between
// the two are the dates consulted, so a wrong site clock can misjudge a failure by no more than the window.
func (j *Job) failedFirst(at site.Time, node *Node, status wire.TaskStatus) bool {
	failed, unordered := j.dateFailure(at, node, status)
	ran := max(status.Lasted, status.Ran) // which is 0 for a command that could not start
	if j.Phase == Readying || j.TimeLimit == 0 {
		return unordered && j.withinLimit(failed)
	}
	if ran >= j.WarnAfter()-j.StartWindow() {
		setBack := failed.Sub(j.RunningFrom()) < ran-j.promptStart() // or else it began long before its release
		return ran < j.WarnAfter() && unordered && j.withinLimit(failed) && !setBack
	}
	onlyTheLimit := j.Ending.Ordered == 0 || j.Ending.Ordered == byLimit
	return unordered || onlyTheLimit && !j.Ending.FailedFirst
}

// shedByNode returns a task's end as it is to be entered. If its job's time to be shed had come by then, its nodes have stopped it with
// no order. A rank that failed may only have missed the others, or have been killed before it heard of the stop, so it counts as stopped.
// Nodes act by the latest that the site clock can show, which is early by up to a 250th of the time for which they have had no word.
func (s *State) shedByNode(at site.Time, end End) End {
	node, job := s.Node(end.Node), s.Job(end.Status.Job)
	if node == nil || !node.Holds(end.Status.Job, end.Status.Attempt) || job.Shedding.At == 0 || job.Adopted() || s.factsDecide(job) {
		return end
	}
	ended, early := at.Add(-end.Status.Ago), time.Second+2*job.Shedding.At.Sub(job.Started)/curtail.DriftPart
	if end.Status.State != wire.TaskStopped && ended < job.Shedding.At.Add(-early) {
		return end
	}
	if end.Status.State == wire.TaskFailed {
		end.Status.State = wire.TaskStopped
	}
	if end.Status.State != wire.TaskDone {
		s.shed(max(min(ended, job.Shedding.At), job.Since()), job.ID)
	}
	return end
}
