package state

import (
	"slices"

	"splay/internal/base/site"
)

// A job that is lost again and again may be what kills its nodes, so it must fail in the end. But on a full site
// it goes back to the one node that is free, and if that node is bad, the losses say nothing of the job. So what
// counts is how many different nodes have lost it. A far higher bound on all losses ends a job that kills its only node.

// noteLoss enters in a job's unstored copy that a node has lost one of its tasks.
func (j *Job) noteLoss(node site.NodeID) {
	if j.Phase != NoPhase && j.LostBy == 0 {
		j.LostBy = node
	}
}

// nodesThatLost returns LostOn with the node that lost the latest attempt.
func (j *Job) nodesThatLost() []site.NodeID {
	if j.LostBy == 0 || j.EpilogFailed || slices.Contains(j.LostOn, j.LostBy) {
		return j.LostOn
	}
	return append(slices.Clip(j.LostOn), j.LostBy)
}

// fateAfterLoss returns the state that a job takes if its latest attempt counts as lost.
func (j *Job) fateAfterLoss() JobState {
	switch {
	case j.EpilogFailed:
		return Queued
	case j.LostBy == 0: // the attempt began in format 2, which stores no node
		return retry(j.Losses+1, MaxLosses)
	case len(j.nodesThatLost()) > MaxLosses+j.expectedLosses():
		return Failed
	}
	return retry(j.Losses-j.EpilogLosses+1, MaxRepeatedLosses+j.expectedLosses())
}

// expectedLosses returns how many more losses than other jobs a job with spares may have. It is so wide
// that sound nodes die under it every day, and its user has said how many failures it is to outlast.
func (s *Spec) expectedLosses() int {
	if s.Spares == 0 {
		return 0
	}
	return s.Spares + s.Retries
}

// A fault of the whole site, such as of its file system, fails a job and the epilog on every node. So such losses
// fail no job, however many nodes they come from. The job is tried ever more seldom instead, and is held in the end.

// MaxEpilogLosses is after how many a job is held, and after how many more it is held again.
const MaxEpilogLosses = MaxRepeatedLosses + 1

// countEpilogLoss follows an attempt that has ended by a cause.
func (j *Job) countEpilogLoss(cause Cause) {
	j.EpilogFailed = j.EpilogFailed && (cause == byLoss || cause == bySilence)
	if !j.EpilogFailed {
		return
	}
	j.EpilogLosses++
	if j.OutOfEpilogLosses() {
		j.Held = HeldByUser
	}
}

// OutOfEpilogLosses reports whether a queued job's last attempt has had it held.
func (j *Job) OutOfEpilogLosses() bool { return j.EpilogFailed && j.EpilogLosses%MaxEpilogLosses == 0 }
