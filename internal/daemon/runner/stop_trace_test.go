package runner

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"strings"
	"testing"
	"time"

	"splay/internal/base/wait"
)

// stopAndExpectOneSignal stops a task whose wrapper may never end, and waits for its trainer's last line. The task is killed afterwards.
func (r *rig) stopAndExpectOneSignal(line string) {
	r.t.Helper()
	r.task.Stop = true
	r.assign()
	defer func() {
		r.task.Kill = true
		r.assign()
	}()
	r.await("the save", func() bool { return strings.Contains(r.output(), line) || strings.Contains(r.output(), "quit") })
	r.expectOutput(line)
}

// attachDebugger has another process trace the trainer until the test ends.
func (r *rig) attachDebugger(program string) {
	r.t.Helper()
	debugger := exec.Command(program, "debug", strconv.Itoa(r.pids(1)[0]))
	attached, err := debugger.StdoutPipe()
	must(r.t, err)
	must(r.t, debugger.Start())
	r.t.Cleanup(func() {
		_ = debugger.Process.Kill()
		_ = debugger.Wait()
	})
	_, _ = io.ReadAll(attached)
}

// debugProcess is a command that traces a process, closes its output once it has attached, and passes on its signals.
func debugProcess(ctx context.Context) error {
	pid, err := strconv.Atoi(os.Args[2])
	if err != nil {
		return fmt.Errorf("read the process's id: %w", err)
	}
	runtime.LockOSThread()
	var traced tracee
	traced.seize(pid)
	os.Stdout.Close()
	for wait.For(ctx, time.Millisecond) {
		traced.seize(pid)
		for _, thread := range traced.threads {
			traced.termed = false // or it would drop a second SIGTERM, which the tests must see
			traced.resume(pid, thread)
		}
	}
	return nil
}

// A process has one tracer, so the kernel refuses the supervisor here just as it does where ptrace is forbidden.
func TestATrainerThatCannotBeTracedGetsTheSignalThatItsWrapperKeeps(t *testing.T) {
	const script = `trap 'stopped=yes' TERM; $0 train & while :; do sleep 0.01; done`
	program := reachableCopy(t)
	r := newRig(t, Spec{Command: []string{"bash", "-c", script, program}, Grace: time.Hour})
	r.attachDebugger(program)
	r.stopAndExpectOneSignal("saved\n")
}

func TestATrainerGetsTheSignalThatALauncherOfItsOwnExecutableIgnores(t *testing.T) {
	const trainer = `trap 'echo saving; exit' TERM; echo $$; while :; do sleep 0.1; done`
	const script = `exec -a launcher bash -c 'trap "" TERM; env --default-signal bash -c "$0"; :' "$0"`
	r := newRig(t, Spec{Command: []string{"bash", "-c", script, trainer}, Grace: time.Hour})
	r.pids(1)
	r.stopAndExpectOneSignal("saving\n")
}

// underAPatientLauncher is a job whose launcher is no shell, passes SIGTERM on, and waits for a trainer of some arguments.
func underAPatientLauncher(trainer ...string) Spec {
	const script = `exec -a launcher bash -c 'trap "kill \$!" TERM; "$@" & wait $!; wait $!; echo "code $?"' launcher "$@"`
	return Spec{Command: append([]string{"bash", "-c", script, "bash"}, trainer...), Grace: time.Hour}
}

// Many programs end by restoring the signal's default action and sending it to themselves, so that their parent sees the cause.
func TestATracedTrainerCanEndByItsOwnSIGTERM(t *testing.T) {
	const trainer = `trap 'echo saved; trap - TERM; kill $$' TERM; echo $$; while :; do sleep 0.1; done`
	r := newRig(t, underAPatientLauncher("bash", "-c", trainer))
	r.stopAndExpectSaved()
	r.expectOutput("code 143\n")
}

// A runtime or a profiler may signal a program all the time. At one poll for each signal, this save would take over a minute.
func TestATracedTrainerDoesNotWaitForAPollAtEachSignal(t *testing.T) {
	const trainer = `trap 'for ((i = 0; i < 13000; i++)); do kill -WINCH $$; done; echo saved; exit' TERM; echo $$; while :; do sleep 0.1; done`
	newRig(t, underAPatientLauncher("bash", "-c", trainer)).stopAndExpectSaved()
}
