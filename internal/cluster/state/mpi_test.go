package state

import (
	"testing"
	"time"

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
		r.ok(Command{Ends: []End{{Node: 2, Status: wire.TaskStatus{Job: 1, Attempt: 1, State: how, ExitCode: 143, Ago: time.Millisecond}}}})
		if job := r.Job(1); job.State != Done || job.ExitCode != 0 || job.Reason != "" {
			t.Errorf("after %v, the job is %v with code %d: %s", how, job.State, job.ExitCode, job.Reason)
		}
	}
}

// A launcher may take a worker that it has lost for one that has finished.
func TestAnMPIJobRunsAgainUnlessItsLostTaskOutlivedTheCommand(t *testing.T) {
	const commandRan = 20 * time.Second
	for name, c := range map[string]struct {
		lost wire.TaskStatus
		want JobState
	}{
		"nobody knows when":                   {wire.TaskStatus{}, Queued},
		"its last count was before that exit": {wire.TaskStatus{Ran: commandRan - time.Second}, Queued},
		"its last count was after it":         {wire.TaskStatus{Ran: commandRan + time.Second}, Done},
		"it is dated too close to tell":       {wire.TaskStatus{Ago: time.Minute - commandRan - peerSlack/2}, Queued},
	} {
		t.Run(name, func(t *testing.T) {
			g := newStoryGang(t, true)
			g.hears(commandRan+time.Second, 0, datedEnd{how: wire.TaskDone, at: commandRan})
			g.hears(commandRan+2*time.Second, 2, datedEnd{how: wire.TaskStopped, at: commandRan + time.Second})
			c.lost.Job = 1
			c.lost.Attempt = 1
			c.lost.State = wire.TaskLost
			g.do(time.Minute, Command{Ends: []End{{Node: 2, Status: c.lost}}})
			g.want(1, c.want, "")
		})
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
