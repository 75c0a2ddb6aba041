package runner

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"splay/internal/base/site"
	"splay/internal/power/wire"
)

// This file has the tests of what becomes of a notice once it has been given, and of the notices and signals that follow one.

var longNotice = Notice{Signal: usr1, Span: time.Hour}

// mark has the task shed after some time, or spares it if that is 0.
func (r *rig) mark(after time.Duration) {
	r.task.ShedAt = 0
	if after != 0 {
		r.task.ShedAt = siteNow.Add(after)
	}
	r.assign()
}

// kill ends a task whose long grace period would otherwise hold up the test's end.
func (r *rig) kill() {
	r.task.Stop = true
	r.task.Kill = true
	r.assign()
}

func (r *rig) awaitNoticeFile(there bool) {
	r.t.Helper()
	r.await("the file of notice", func() bool {
		_, err := os.Stat(filepath.Join(r.config.noticeDir(key{r.task.Job, r.task.Attempt}), "notice.json"))
		return (err == nil) == there
	})
}

func (r *rig) expectYielded(want wire.StopCause) {
	r.t.Helper()
	if got := r.Ended(nil)[0].Yielded; got != want {
		r.t.Errorf("it yielded for %q, want %q", got, want)
	}
}

func TestANoticeIsNeverTakenBack(t *testing.T) {
	for code, state := range map[int32]wire.TaskState{0: wire.TaskDone, 3: wire.TaskStopped} {
		for name, later := range map[string]time.Duration{"called off": 0, "put off": 3 * time.Hour} {
			t.Run(fmt.Sprint(name, ", code ", code), func(t *testing.T) {
				spec := shell(`trap 'echo USR1' USR1; echo $$; until [ -e saved ]; do sleep 0.05; done; exit ` + fmt.Sprint(code))
				spec.Notice = longNotice
				r := noticeRig(t, spec)
				r.pids(1)
				r.mark(30 * time.Minute)
				r.await("the signal", func() bool { return strings.Contains(r.output(), "USR1") })
				r.mark(later)
				r.awaitNoticeFile(false)
				r.touch("saved")
				r.expectEnd(state, code)
				r.expectYielded(wire.ForCurtailment)
			})
		}
	}
}

func TestOnlyAnErrorStandsOnceTheDeadlineOfANoticeHasPassed(t *testing.T) {
	h := herald{requeuing: stop{wire.ForCurtailment, 100, 200}}
	failed := result{State: wire.TaskFailed, ExitCode: 3}
	if got := h.withNotice(failed, 201); got != failed {
		t.Errorf("an error is reported as %+v", got)
	}
	if got := h.withNotice(result{State: wire.TaskDone}, 201); got.Yielded != wire.ForCurtailment {
		t.Errorf("an exit with 0 is reported as %+v", got)
	}
}

// The supervisor cannot collect a process that another traces, so the stop finds the command still exiting.
func TestASaveThatEndsJustAsTheStopComesIsNoSuccess(t *testing.T) {
	spec := shell(`echo $$; sleep 600 & echo $!; until [ -e saved ]; do read -r _ </dev/null; done 2>/dev/null`)
	spec.Notice = longNotice
	r := noticeRig(t, spec)
	ids := r.pids(2)
	r.mark(30 * time.Minute)
	r.awaitNoticeFile(true)
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	must(t, unix.PtraceSeize(ids[0]))
	r.touch("saved")
	r.await("the exit", func() bool { return inState(ids[0], "Z") })
	r.task.Stop = true
	r.assign()
	r.await("the stop to end the worker", func() bool { return !running(ids[1]) })
	_, err := unix.Wait4(ids[0], nil, unix.WALL, nil)
	must(t, err)
	r.await("the end", func() bool { return len(r.Ended(nil)) > 0 })
	r.expectYielded(wire.ForCurtailment)
}

// This command exits between the writing of the file and SIGTERM.
func TestAnExitAtTheSightOfTheFileIsNoSuccess(t *testing.T) {
	r := noticeRig(t, shell(`echo $$; until [ -e "$SPLAY_NOTICE" ]; do :; done`))
	r.pids(1)
	r.task.Cause = wire.ForPreemption
	r.task.Stop = true
	r.assign()
	r.await("the end", func() bool { return len(r.Ended(nil)) > 0 })
	if got := r.Ended(nil)[0].State; got != wire.TaskStopped {
		t.Errorf("it has ended as %v", got)
	}
}

func TestANoticeWaitsForItsHandler(t *testing.T) {
	spec := listening(longNotice, time.Second, 0)
	spec.Command[2] = `echo $$; until [ -e imported ]; do sleep 0.05; done; ` + listener
	r := noticeRig(t, spec)
	r.pids(1)
	r.mark(30 * time.Minute)
	r.awaitNoticeFile(true)
	r.touch("imported")
	r.expectHeard("USR1 shed")
}

func TestAStopThatOvertakesAnotherBringsASecondSignal(t *testing.T) {
	for _, cause := range []wire.StopCause{wire.ForPreemption, wire.ForRequeue, wire.ForCurtailment} {
		t.Run(cause.String(), func(t *testing.T) {
			r := noticeRig(t, listening(longNotice, time.Hour, 0))
			defer r.kill()
			r.pids(1)
			r.mark(30 * time.Minute)
			r.expectHeard("USR1 shed")
			r.task.Cause = cause
			r.task.Stop = true
			r.assign()
			r.expectHeard("USR1 shed", "USR1 "+cause.String())
		})
	}
}

func TestAScriptWithATrapOnExitIsSignalledOnlyIfItHasATrapForThat(t *testing.T) {
	for name, c := range map[string]struct {
		trap, log string
	}{
		"it has none": {``, "TERM\nsplay: SIGUSR1 was not sent"},
		"it has one":  {`trap 'echo saved; exit 0' USR1;`, "saved\n"},
	} {
		t.Run(name, func(t *testing.T) {
			script := `trap : EXIT; trap 'echo TERM; exit 0' TERM;` + c.trap + `echo $$; sleep 600 & wait`
			r := noticeRig(t, Spec{Command: []string{"bash", "-c", script}, Grace: time.Hour, Notice: longNotice})
			defer r.kill()
			r.pids(1)
			r.task.Cause = wire.ForPreemption
			r.task.Stop = true
			r.assign()
			r.await("the script's answer", func() bool { return strings.Contains(r.output(), c.log) })
		})
	}
}

func TestASignalByHandReachesATaskThatIsStopping(t *testing.T) {
	const trainer = `trap 'echo TERM' TERM; trap 'echo USR2; exit' USR2; echo $$; while :; do sleep 0.05; done`
	for name, script := range map[string]string{"the command": trainer, "its orphan": `sh -c "$0" & wait`} {
		t.Run(name, func(t *testing.T) {
			r := noticeRig(t, Spec{Command: []string{"sh", "-c", script, trainer}, Grace: time.Hour})
			defer r.kill()
			r.pids(1)
			r.task.Stop = true
			r.assign()
			r.await("SIGTERM", func() bool { return strings.Contains(r.output(), "TERM") })
			r.task.Signals = r.task.Signals.With(usr2)
			r.assign()
			r.await("the signal", func() bool { return strings.Contains(r.output(), "USR2") })
		})
	}
}

func TestASignalByHandArrivesHoweverManyFollowIt(t *testing.T) {
	const winch = 28 // which the listener ignores
	r := noticeRig(t, listening(Notice{}, time.Second, 0))
	r.pids(1)
	r.task.Signals = r.task.Signals.With(usr2)
	for range 3 * wire.KeptSignals {
		r.task.OlderSignals = r.task.OlderSignals.With(r.task.Signals)
		r.task.Signals = r.task.Signals.With(winch)
	}
	r.assign()
	r.expectHeard("USR2")
}

func TestAJobsOwnRequeueBringsNoSecondSignal(t *testing.T) {
	r := noticeRig(t, listening(longNotice, 2*time.Second, 0))
	r.pids(1)
	r.mark(30 * time.Minute)
	r.expectHeard("USR1 shed")
	r.task.Cause = wire.ForRequeue
	r.task.OwnRequeue = true
	r.task.Stop = true
	r.assign()
	r.expectEnd(wire.TaskStopped, 0)
	if heard := strings.Count(r.output(), "USR1"); heard != 1 {
		t.Errorf("it has had %d signals:\n%s", heard, r.output())
	}
}

func TestARestoredClusterIsToldThatARequeuedTaskWasStopped(t *testing.T) {
	r := noticeRig(t, shell("true"))
	r.expectEnd(wire.TaskDone, 0)
	asInTheBackup := r.task
	r.task.Cause = wire.ForRequeue
	r.task.Stop = true
	r.assign()
	r.expectEnd(wire.TaskDone, 0)
	r.Run(nil)
	r.Close()
	r.open()
	r.task = asInTheBackup
	r.assign()
	r.expectEnd(wire.TaskStopped, 0)
}

func TestASignalGetsPastAShellAndToAScriptThatHasATrap(t *testing.T) {
	const waits = `echo $$; while :; do sleep 0.05; done`
	for name, c := range map[string]struct {
		signal unix.Signal
		script string
	}{
		"SIGINT, which a shell catches unasked": {unix.SIGINT, `bash -c 'trap "echo saved; exit" INT; ` + waits + `'; :`},
		"beside a program that drops it":        {unix.SIGUSR1, `trap : EXIT; trap 'echo saved; exit' USR1; sh -c 'trap : USR1; ` + waits + `' & wait`},
	} {
		t.Run(name, func(t *testing.T) {
			notice := Notice{Signal: site.Signal(c.signal), Span: time.Hour}
			r := noticeRig(t, Spec{Command: []string{"bash", "-c", c.script}, Grace: time.Hour, Notice: notice})
			defer r.kill()
			r.pids(1)
			r.task.Cause = wire.ForPreemption
			r.task.Stop = true
			r.assign()
			r.expectSoon("saved")
		})
	}
}

func (r *rig) expectSoon(text string) {
	r.t.Helper()
	r.await(text, func() bool { return strings.Contains(r.output(), text) })
}

// A program that spawns children all the time is often seen with every signal blocked, and dies of one that is sent then.
func TestAProgramThatBlocksEverySignalHasNotAskedForAny(t *testing.T) {
	for mask, asks := range map[string]bool{"--block-signal": false, "--block-signal=USR1": true} {
		program := exec.CommandContext(t.Context(), "env", mask, "sleep", "600")
		must(t, program.Start())
		t.Cleanup(func() { _ = program.Wait() })
		for programOf(program.Process.Pid) != "sleep" {
			time.Sleep(pollEvery)
		}
		if handles(program.Process.Pid, unix.SIGUSR1) != asks {
			t.Errorf("with %s, it is signalled: %v", mask, !asks)
		}
	}
}
