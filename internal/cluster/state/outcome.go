package state

import (
	"cmp"
	"fmt"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/wire"
)

// An order to stop says what the leader meant to happen, and a node may be unheard for any length of time. So no order and
// no report decides anything as it comes. The outcome of an attempt is one function of its [Facts], and is charged once, when
// all of its tasks have reported. When one rank ends the others soon fail, so the function looks for what explains the rest.

// peerSlack is how much earlier than a rank's stop the failure of a peer that misses it may be dated, since reports take unequal times.
const peerSlack = 250 * time.Millisecond

// outcome is how an attempt has ended. The zero outcome is that all of its tasks are done.
type outcome struct {
	cause  Cause
	reason string
	code   int32
	// by is the end of the task that is to answer for it, if one is.
	by *TaskEnd
}

// stopOrder is an order to stop an attempt, which the leader gave or a node acted on by itself. The zero stopOrder is none.
type stopOrder struct {
	cause  Cause
	at     site.Time
	reason string
}

// decide returns the outcome of the job's attempt, if no more were to be heard. It changes nothing.
//
// The first of these that applies is the outcome:
//
//  1. A cancellation.
//  2. What went wrong: see [Job.explainEnds]. An MPI job's waiting tasks do not count once its command has succeeded.
//  3. A requeue by hand, or a notice, that a task may have acted on by exiting.
//  4. Every task is done.
//
// But the third comes before the second where it explains that too, as when a rank fails because its peer has saved and left.
func (j *Job) decide() outcome {
	o := j.explainEnds()
	if o.cause == byCancel {
		return o
	}
	if j.launcherStands() {
		o = outcome{}
	}
	facts := &j.Facts
	yielded, warned := facts.end(endYielded), facts.end(endWarned)
	switch {
	case facts.end(endOutlived) != nil && o.mayFollowExit(facts.Told.Add(-clockSlack)):
		return outcome{byRequeue, j.Reason, 0, nil}
	case yielded != nil && o.mayFollowExit(j.earliestNotice(yielded)):
		return yielded.onNotice()
	case warned != nil && (o.cause == byFailure || o.cause == byNodeStop) && o.mayFollowExit(j.earliestNotice(warned)):
		return warned.onNotice()
	}
	return o
}

// mayFollowExit reports whether the outcome is what could come of a rank's leaving its gang on purpose, at or after some time.
// The peers of such a rank exit too, fail, or wait for it until they are stopped as hung or at the time limit.
func (o outcome) mayFollowExit(from site.Time) bool {
	switch o.cause {
	case 0, byHang, byLimit, byNodeStop:
		return true
	case byFailure:
		return !o.by.before(from)
	default:
		return false
	}
}

// earliestNotice returns when a task may have begun to act on its notice. Nodes do not date that, but a save fits the job's span and grace.
func (j *Job) earliestNotice(end *TaskEnd) site.Time {
	return end.At.Add(-j.NoticeSpan - j.GracePeriod())
}

// onNotice returns the outcome of an attempt that this task has left on its notice.
func (e *TaskEnd) onNotice() outcome {
	if e.Notice == wire.ForTimeLimit {
		return outcome{byLimit, "ended on notice of its time limit", 0, e}
	}
	return outcome{byPreemption, "ended on notice that it would be shed", 0, e}
}

// explainEnds returns what the order, and the ends of the tasks that are not done, come to.
func (j *Job) explainEnds() outcome {
	facts := &j.Facts
	failure, overrun, cutShort := facts.failure(), facts.end(endOverran), facts.end(endCutShort)
	stopCode := cmp.Or(overrun.code(), facts.end(endWithCode).code())
	fault := earliest(facts.end(endLost), facts.end(endUnfit), j.tardyEnd())
	order := j.firstOrder()
	if free := order.cause == byPreemption || order.cause == byNodeStop || order.cause == byRequeue; free && (failure.before(order.at) || overrun.before(order.at) || fault.before(order.at)) {
		order = stopOrder{} // the attempt was over already
	}
	switch {
	case j.Next == Cancelled:
		return outcome{byCancel, j.Reason, cmp.Or(failure.code(), stopCode), nil}
	case fault != nil && order.cause != 0 && order.cause != byLimit:
		return outcome{order.cause, order.reason, 0, fault}
	case fault != nil: // whenever it came, since a node is often in trouble for some time before it loses a task
		return fault.outcome()
	case failure != nil && j.failedUnprovoked(failure, order):
		return failure.outcome()
	case order.cause == byLimit && (cutShort != nil || overrun != nil):
		return outcome{byLimit, order.reason, stopCode, nil}
	case order.cause != 0 && cutShort != nil:
		return outcome{order.cause, order.reason, 0, nil}
	case overrun != nil:
		return outcome{byLimit, j.overdue(), stopCode, nil}
	case failure != nil: // no task was stopped for an order, so it missed no peer
		return failure.outcome()
	case cutShort != nil:
		return cutShort.outcome()
	}
	return outcome{}
}

// failure returns the first failure, or nil. A length counts for more than a date, which a step of the site clock can falsify.
func (f *Facts) failure() *TaskEnd { return cmp.Or(f.end(endFailedShort), f.end(endFailed)) }

func (e *TaskEnd) code() int32 {
	if e == nil {
		return 0
	}
	return e.Code
}

// outcome returns that of an attempt which this end explains. A task that was cut short with no cause is lost.
func (e *TaskEnd) outcome() outcome {
	switch e.Kind {
	case endFailed, endFailedShort:
		reason := fmt.Sprintf("exited with code %d on node %s", e.Code, e.Name)
		if e.OutOfMemory {
			reason = "ran out of memory and " + reason
		}
		return outcome{byFailure, reason, e.Code, e}
	case endUnfit:
		return outcome{byUnfitNode, fmt.Sprintf("node %s could not start its task", e.Name), 0, e}
	case endUnready:
		return outcome{byLoss, fmt.Sprintf("node %s never started its task", e.Name), 0, e}
	default:
		return outcome{byLoss, "lost its task on node " + e.Name, 0, e}
	}
}

// firstOrder returns the earliest order to stop. Nodes shed a job with no word from the leader, and by the
// latest that the site clock can show. So one that has long had no word stops its task well before the time.
func (j *Job) firstOrder() stopOrder {
	facts, shedAt := &j.Facts, j.Shedding.At
	unasked := facts.end(endUnasked)
	if unasked != nil && shedAt != 0 {
		shedAt = min(shedAt, unasked.At)
	}
	switch {
	case shedAt != 0 && shedAt <= facts.Told:
		return stopOrder{byPreemption, shedAt.Add(-peerSlack), j.Shedding.reason()}
	case unasked != nil:
		return stopOrder{byNodeStop, unasked.At.Add(-peerSlack), fmt.Sprintf("node %s stopped its task", unasked.Name)}
	}
	return stopOrder{facts.Order, facts.Told, j.Reason}
}

// tardyEnd returns the end of a task that never began by its node's fault, or nil. A node is not at fault if the attempt
// was stopped before a sound one had to act. If a peer has run for about the whole limit, no date is needed to tell.
func (j *Job) tardyEnd() *TaskEnd {
	facts := &j.Facts
	unready, failure := facts.end(endUnready), facts.failure()
	if unready == nil || j.PullFailed {
		return nil
	}
	peerRanLong := facts.Order == byLimit || facts.end(endOverran) != nil || j.Phase == Released && failure != nil && !j.beforeLimit(failure)
	if peerRanLong || unready.At.Sub(j.RunningFrom()) >= j.promptStart() {
		return unready
	}
	return nil
}

// failedUnprovoked reports whether a task failed before anything could have stopped a peer.
// No failure counts as before an order for silence, since the outage behind that may be why the task failed.
func (j *Job) failedUnprovoked(failure *TaskEnd, order stopOrder) bool {
	switch {
	case order.cause == bySilence:
		return false
	case j.ranShort(failure) && order.cause == byLimit:
		return true
	case !j.ranShort(failure) && j.Facts.end(endOverran).before(failure.At):
		return false
	}
	return j.beforeLimit(failure) && (order.cause == 0 || failure.before(order.at))
}

// ranShort reports whether a task ended before the time limit, by its length alone: a peer began at most a window before it.
func (j *Job) ranShort(end *TaskEnd) bool {
	return j.Phase == Released && end.Ran < j.WarnAfter()-j.StartWindow()
}

// beforeLimit reports whether a task ended before any rank can have been stopped for the time limit.
// The dates are consulted only where its length leaves that open, so a wrong site clock can misjudge it by no more than the window.
func (j *Job) beforeLimit(end *TaskEnd) bool {
	if j.Phase == Readying || j.TimeLimit == 0 {
		return j.withinLimit(end.latest())
	}
	setBack := end.latest().Sub(j.RunningFrom()) < end.Ran-j.promptStart() // or else it began long before its release
	return j.ranShort(end) || end.Ran < j.WarnAfter() && j.withinLimit(end.latest()) && !setBack
}

// conclude charges the job for an attempt that has no task left.
func (j *Job) conclude() {
	o := j.excusePull(j.decide())
	j.Preempted = j.Facts.Order == byPreemption
	if o.cause == byPreemption && !j.Preempted { // its nodes have shed it before the leader did
		j.Preempted = true
		j.Preemptions++
	}
	j.Facts = Facts{}
	j.countPrologFailure(o.cause)
	switch {
	case o.cause == byHang && j.Hung.First != 0:
		j.blame(j.Hung.First)
	case o.by == nil:
	case o.by.Notice != 0:
		j.Yielded = o.by.Notice
	case o.cause == byFailure || o.cause == byUnfitNode:
		j.blame(o.by.Node)
		j.FailedRank = o.by.Rank
	case o.cause == byLoss || o.cause == bySilence:
		j.noteLoss(o.by.Node)
	}
	j.charge(o)
	j.countEpilogLoss(o.cause)
}

// charge gives the job the fate that an outcome brings, and counts the attempt against the limit that it falls under.
func (j *Job) charge(o outcome) {
	j.Next, j.Reason, j.ExitCode = j.fate(o.cause), o.reason, o.code
	j.Interrupted = o.cause != 0
	if o.cause != byFailure {
		j.FailedRank = 0
	}
	if j.Explained {
		j.EndedBy = o.cause
	}
	switch o.cause {
	case byFailure, byHang:
		j.Failures++
	case bySilence, byLoss:
		j.Losses++
		j.LostOn = j.nodesThatLost()
	default:
	}
}
