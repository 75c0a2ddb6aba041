package state

import (
	"testing"

	"splay/internal/power/wire"
)

func asMPI(spec *Spec) { spec.MPI = true }

func TestAnMPIJobSucceedsWithRankZeroHoweverTheOthersEnd(t *testing.T) {
	for _, how := range []wire.TaskState{wire.TaskStopped, wire.TaskFailed, wire.TaskLost, wire.TaskOverran, wire.TaskUnfit} {
		r := runningPair(t, asMPI)
		r.end(1, 1, wire.TaskDone, 0)
		if task := r.Node(2).Assignment.Tasks[0]; !task.Stop || r.Job(1).State != Stopping {
			t.Fatalf("the job is %v, and its other task is %+v", r.Job(1).State, task)
		}
		r.end(1, 2, how, 143)
		if job := r.Job(1); job.State != Done || job.ExitCode != 0 || job.Reason != "" {
			t.Errorf("after %v, the job is %v with code %d: %s", how, job.State, job.ExitCode, job.Reason)
		}
	}
}

func TestAnMPIJobFailsOrRunsAgainAsAnyOther(t *testing.T) {
	r := runningPair(t, asMPI)
	r.end(1, 1, wire.TaskFailed, 3)
	r.end(1, 2, wire.TaskStopped, 143)
	if job := r.Job(1); job.State != Failed || job.ExitCode != 3 {
		t.Errorf("the job is %v with code %d", job.State, job.ExitCode)
	}

	r = runningPair(t, asMPI)
	r.end(1, 2, wire.TaskLost, 0)
	r.end(1, 1, wire.TaskStopped, 143)
	if job := r.Job(1); job.State != Queued {
		t.Errorf("after a loss, the job is %v", job.State)
	}
}

func TestAnMPIJobThatSavesOnNoticeIsQueuedAgain(t *testing.T) {
	r := runningPair(t, asMPI)
	r.ok(Command{Ends: []End{{Node: 1, Status: wire.TaskStatus{Job: 1, Attempt: 1, State: wire.TaskDone, Yielded: wire.ForCurtailment}}}})
	r.end(1, 2, wire.TaskStopped, 143)
	if job := r.Job(1); job.State != Queued {
		t.Errorf("the job is %v: %s", job.State, job.Reason)
	}
}

func TestASessionIsRecordedOnlyForTheAttemptThatRuns(t *testing.T) {
	r := runningPair(t, func(*Spec) {})
	enter := func(attempt uint32) Command {
		return Command{By: "ada", OpenSession: &OpenSession{Job: 1, Attempt: attempt, Node: 2, What: "port 8888"}}
	}
	r.leaves(enter(1), "ada entered job 1 on node n2 (port 8888)")
	r.refuses(enter(2), Conflict, "attempt 1")
}
