package state

import (
	"testing"

	"splay/internal/power/wire"
)

func TestAKillReachesTasksThatAreAlreadyStopping(t *testing.T) {
	for _, linger := range []bool{false, true} {
		r := newRig(t, 1)
		id := r.ok(submission(8)).Job
		r.start(id, 1)
		r.ok(Command{Cancel: &Cancel{Job: id, Linger: linger}})
		if r.Node(1).Assignment.Tasks[0].Kill {
			t.Error("a plain cancellation leaves no grace period")
		}
		first, second := r.ok(Command{Cancel: &Cancel{Job: id, Kill: true}}), r.ok(Command{Cancel: &Cancel{Job: id, Kill: true}})
		if task := r.Node(1).Assignment.Tasks[0]; first.Duplicate || !second.Duplicate || !task.Kill || task.Stop == linger {
			t.Errorf("lingering %v: the results are %+v and %+v, and the task is %+v", linger, first, second, task)
		}
		r.end(id, 1, wire.TaskStopped, 137)
		r.want(id, Cancelled, "cancelled")
	}
}
