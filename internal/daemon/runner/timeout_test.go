package runner

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"splay/internal/power/wire"
	"splay/test/openbug"
)

func TestAStoppedTaskHasItsOwnGracePeriod(t *testing.T) {
	spec := shell(`trap 'sleep 1; echo saved; exit 3' TERM; echo $$; while :; do sleep .1; done`)
	spec.Grace = time.Hour
	r := newRig(t, spec)
	r.pids(1)
	r.task.Stop = true
	r.assign()
	r.expectEnd(wire.TaskStopped, 3)
	r.expectOutput("saved")
}

func TestWhatACommandLeavesBehindHasNoLongGracePeriod(t *testing.T) {
	spec := shell(`trap '' TERM; sleep 1000 & echo $!`)
	spec.Grace = time.Hour
	r := newRig(t, spec)
	r.expectEnd(wire.TaskDone, 0)
	r.expectGone(r.pids(1))
}

func TestATaskWithATimeoutLivesOnlyWhileItIsWanted(t *testing.T) {
	const timeout = 2 * time.Second
	for name, cutOff := range map[string]func(*rig, Spec){
		"abandoned": func(r *rig, spec Spec) { spec.Abandoned = true; r.describe(spec) },
		"with no agent": func(r *rig, _ Spec) {
			r.Close()
			r.await("the supervisor to kill it", func() bool { return r.dir(key{r.task.Job, r.task.Attempt}).ended() })
			r.open()
			r.assign()
		},
	} {
		t.Run(name, func(t *testing.T) {
			spec := shell(`trap '' TERM; echo $$; exec sleep 1000`)
			spec.Timeout = timeout
			r := newRig(t, spec)
			pids := r.pids(1)
			r.Close() // the next agent must take up the renewals
			r.open()
			r.assign()
			if time.Sleep(timeout + timeout/2); len(r.Ended(nil)) > 0 {
				t.Fatalf("it ended while it was wanted: %s", r.output())
			}
			cutOff(r, spec)
			r.expectEnd(wire.TaskLost, 0)
			r.expectOutput("no word from the controllers")
			r.expectGone(pids)
		})
	}
}

// A frozen machine may resume the task before its supervisor.
func TestAFrozenTaskWritesNothingAfterItsDeadline(t *testing.T) {
	spec := shell(`echo $$; until [ -e overdue ]; do sleep 0.02; done; : >late; exec sleep 1000`)
	spec.Timeout = 10 * time.Second
	r := newRig(t, spec)
	supervisor := parentOf(r.pids(1)[0])
	must(t, syscall.Kill(supervisor, syscall.SIGSTOP))
	defer syscall.Kill(supervisor, syscall.SIGCONT) //nolint:errcheck // it may have gone
	spec.Abandoned = true
	r.describe(spec)
	time.Sleep(spec.Timeout)
	r.touch("overdue")
	time.Sleep(time.Second)
	_, err := os.Stat(filepath.Join(r.scratch, "late"))
	openbug.ExpectAtTimes(t, "a frozen machine resumes beside the next attempt", err == nil, "the task wrote a file after its deadline")
}

func TestAnAbandonedTaskNeverStarts(t *testing.T) {
	spec := shell("exit 7")
	spec.Abandoned = true
	newRig(t, spec).expectEnd(wire.TaskUnstarted, 0)
}

func TestATaskKnowsItsPlaceInItsArray(t *testing.T) {
	spec := shell("echo $SPLAY_ARRAY_JOB/$SPLAY_ARRAY_INDEX")
	spec.Array, spec.Env = 12, map[string]string{"SPLAY_ARRAY_INDEX": "9"}
	r := newRig(t, spec)
	r.expectEnd(wire.TaskDone, 0)
	r.expectOutput("12/0")
}

func TestATaskKeepsItsTimeLimitWithNoAgent(t *testing.T) {
	spec := shell(`trap 'echo saved; exit 3' TERM; echo $$; while :; do sleep .1; done`)
	spec.StopAfter, spec.Grace = 3*time.Second, time.Hour
	began := time.Now()
	r := newRig(t, spec)
	r.pids(1)
	r.Close()
	if r.await("the supervisor to stop it", r.dir(key{r.task.Job, r.task.Attempt}).ended); time.Since(began) < spec.StopAfter {
		t.Errorf("it was stopped after %v", time.Since(began))
	}
	r.open()
	r.assign()
	r.expectEnd(wire.TaskOverran, 3)
	r.expectOutput("saved\nsplay: stopped by its node, for its time limit")
}
