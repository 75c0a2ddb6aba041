package state

import (
	"slices"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/wire"
)

// The sound node has its image, and waits unclaimed for as long as the other takes to fail.
func TestAGangAnswersForThePullThatFailedAndNotForThePeerThatWaited(t *testing.T) {
	for mayBeLocal, want := range map[bool]JobState{true: Queued, false: Failed} {
		r := newRig(t, 3)
		r.start(r.add(Spec{Accelerators: 16, Command: []string{"train"}, Image: "r.example/torch", Shape: Even}), 1, 2)
		r.ok(Command{Pulled: &Pulled{Node: 2, Job: 1, Attempt: 1, Done: true}})
		r.now = r.now.Add(2 * time.Minute)
		r.ok(Command{Pulled: &Pulled{Node: 1, Job: 1, Attempt: 1, Fault: "no answer", MayBeLocal: mayBeLocal}})
		r.ok(Command{Ends: []End{{Node: 1, Status: wire.TaskStatus{Job: 1, Attempt: 1, State: wire.TaskFailed, ExitCode: 126}}}})
		r.ok(Command{Ends: []End{{Node: 2, Status: wire.TaskStatus{Job: 1, Attempt: 1, State: wire.TaskUnstarted}}}})
		if job := r.Job(1); job.State != want || !slices.Equal(job.FailedOn, []site.NodeID{1}) || job.Losses != 0 {
			t.Errorf("it is %v (%s), with failures on %v and %d losses", job.State, job.Reason, job.FailedOn, job.Losses)
		}
	}
}
