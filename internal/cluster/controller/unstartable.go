package controller

import (
	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

// judgeUnstartable notes the queued jobs that could not start even if every other ended, and fails those that have waited too long.
// A restored cluster's queue is the operator's to release, and none of its jobs is judged until then.
func (l *leader) judgeUnstartable(now site.Time) {
	if l.state.QueueHeld() {
		return
	}
	judged := l.admitter.Unstartable(now)
	if !judged.Empty() {
		l.post(&state.Command{JudgeUnstartable: &judged})
	}
}
