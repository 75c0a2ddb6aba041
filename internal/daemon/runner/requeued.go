package runner

import (
	"os"

	"splay/internal/power/wire"
)

// A job may requeue itself and exit at once, with any code. Only the controllers know that such an exit is not the job's end.
// A cluster that is restored from an earlier backup does not, and assigns the attempt again. It would take the stored result
// at its word, and call the job done. So a node notes that it has seen the requeue.

// requeuedFile is empty, and is there if the task's attempt was requeued by hand.
const requeuedFile = "requeued"

// noteRequeue takes a task's place in an assignment. The caller holds the lock.
func (t *task) noteRequeue(assigned *wire.Task) {
	if assigned.Cause != wire.ForRequeue || t.requeued {
		return
	}
	t.requeued = true
	t.runner.workers.Go(func() {
		_ = os.WriteFile(t.dir.path(requeuedFile), nil, 0o600) // A task that has no directory never began.
	})
}

// recallRequeue reads the note of an earlier assignment, or of an earlier agent.
func (t *task) recallRequeue() {
	if _, err := os.Stat(t.dir.path(requeuedFile)); err == nil {
		t.runner.mu.Lock()
		defer t.runner.mu.Unlock()
		t.requeued = true
	}
}

// reported returns the task's result as its cluster is to hear it. The caller holds the lock.
func (t *task) reported() result {
	ended := t.result
	forgotten := t.requeued && t.news.News.Cause != wire.ForRequeue
	if forgotten && (ended.State == wire.TaskDone || ended.State == wire.TaskFailed) {
		ended.State = wire.TaskStopped
	}
	return ended
}
