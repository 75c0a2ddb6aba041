package runner

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"splay/internal/power/wire"
)

// train is a command that saves on SIGTERM or SIGUSR1, which takes a while and needs its loader and its output. A second
// signal makes it quit. It keeps its handler, so nothing shows that it has had the first.
func train(context.Context) error {
	signals := make(chan os.Signal, 2)
	signal.Notify(signals, syscall.SIGTERM, syscall.SIGUSR1)
	loader := exec.Command("sleep", "600")
	loader.SysProcAttr = &syscall.SysProcAttr{Setpgid: os.Getenv("LOADER_APART") != ""}
	if err := loader.Start(); err != nil {
		return err
	}
	fmt.Println(os.Getpid())
	<-signals
	fmt.Println("saving")
	select {
	case again := <-signals:
		return fmt.Errorf("quit on a second signal: %v", again)
	case <-time.After(2 * shellPatience):
	}
	if !running(loader.Process.Pid) {
		return fmt.Errorf("the loader has died")
	}
	fmt.Println("saved")
	return nil
}

// launchLikeTorchrun runs a worker in a session of its own, and passes SIGTERM on to the worker's whole group.
func launchLikeTorchrun(ctx context.Context) error {
	worker := exec.Command(os.Args[2], os.Args[3:]...)
	worker.Env = append(os.Environ(), workerVariable+"=none")
	worker.Stdout, worker.Stderr = os.Stdout, os.Stderr
	worker.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if err := worker.Start(); err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { _ = syscall.Kill(-worker.Process.Pid, syscall.SIGTERM) })
	err := worker.Wait()
	if os.Getenv("AT_BARRIER") != "" { // It has seen its worker exit before it had the signal.
		time.Sleep(time.Hour)
	}
	return err
}

// reachableCopy returns a copy of this program that any account can run.
func reachableCopy(t *testing.T) string {
	t.Helper()
	self, err := os.Executable()
	must(t, err)
	program := filepath.Join(t.TempDir(), "program")
	must(t, os.Chmod(filepath.Dir(filepath.Dir(program)), 0o755))
	must(t, exec.Command("cp", self, program).Run())
	return program
}

// stopAndExpectSaved stops a task that has a grace of an hour, which must save and end long before that.
func (r *rig) stopAndExpectSaved() {
	r.t.Helper()
	r.pids(1)
	r.task.Stop = true
	r.assign()
	defer func() { // A task that has failed the test must not hold it for the hour.
		r.task.Kill = true
		r.assign()
	}()
	r.await("the end", func() bool { return len(r.Ended(nil)) > 0 })
	r.expectOutput("saved\n")
}

func TestATrainerSavesHoweverItIsWrapped(t *testing.T) {
	t.Parallel()
	program := reachableCopy(t)
	for name, script := range map[string]string{
		"no wrapper":                                `exec $0 train`,
		"a shell that dies at once":                 `$0 train; echo more`,
		"two such shells":                           `sh -c "$0 train; echo more"; echo more`,
		"a pipe":                                    `$0 train 2>&1 | tee log | cat`,
		"a trap on exit":                            `trap 'echo tidy' EXIT; $0 train`,
		"a trap behind the foreground":              `trap 'echo tidy' TERM; $0 train; echo more`,
		"two such traps":                            `trap 'echo tidy' TERM; bash -c "trap 'echo tidy' TERM; $0 train; :"; :`,
		"a trap behind a pipe":                      `trap 'echo tidy' TERM; $0 train | cat`,
		"a trap behind another group":               `trap 'echo tidy' TERM; setsid $0 train; :`,
		"a shell that ignores the signal":           `trap '' TERM; (trap - TERM; exec $0 train); :`,
		"a trap that passes on and waits":           `trap 'kill $!; wait' TERM; $0 train & wait`,
		"a trap that passes on and exits":           `trap 'date; kill $!' TERM; $0 train & wait`,
		"a trap that passes on late":                `trap 'sleep 1; kill $!; wait' TERM; $0 train & wait`,
		"a trap that sends another signal":          `trap 'kill -USR1 $!; wait' TERM; $0 train & wait`,
		"a trap that only waits":                    `trap 'wait' TERM; $0 train & wait`,
		"a trap that only exits":                    `trap 'exit' TERM; $0 train & wait`,
		"a trap behind a polling loop":              `trap 'kill $!; wait; exit' TERM; $0 train & while :; do sleep 30; done`,
		"a trap that leaves a file":                 `trap ': >stop; wait' TERM; (echo $$; until [ -e stop ]; do sleep 0.1; done; sleep 1; echo saved) & wait`,
		"a trap that needs a daemon":                `trap 'sleep 1; kill -0 $(cat daemon) && echo saved' TERM; (sleep 600 & echo $! >daemon); sleep 600 & echo $$; wait`,
		"a trap that waits for a subshell":          `trap 'wait' TERM; ($0 train; echo more) & wait`,
		"a trap that reaches past a subshell":       `trap 'kill $(cat pid); wait' TERM; (sh -c "echo \$\$ >pid; exec $0 train"; :) & wait`,
		"a trap that outlives a script":             `trap 'echo tidy' TERM; sh -c "$0 train; :" | cat`,
		"a trap behind a substitution":              `exec 3>&1; trap 'echo tidy' TERM; loss=$($0 train 4>&1 >&3; :)`,
		"a launcher that outlives a script":         `mkfifo out; trap 'kill $!; cat <&3' TERM; sh -c "$0 train 4>out; :" & exec 3<out; wait`,
		"timeout":                                   `exec timeout 600 $0 train`,
		"timeout in a script":                       `timeout 600 $0 train; :`,
		"torchrun":                                  `exec $0 torchrun $0 train`,
		"torchrun behind a trap":                    `trap 'kill $!; wait' TERM; $0 torchrun $0 train & wait`,
		"torchrun at its exit barrier":              `AT_BARRIER=1 $0 torchrun $0 train; :`,
		"torchrun of a script whose loader is safe": `LOADER_APART=1 $0 torchrun sh -c "$0 train; :"; :`,
		"torchrun of a script":                      `$0 torchrun sh -c "$0 train; :"; :`,
	} {
		for _, shell := range []string{"sh", "bash"} {
			t.Run(shell+"/"+name, func(t *testing.T) {
				newRig(t, Spec{Command: []string{shell, "-c", script, program}, Grace: time.Hour}).stopAndExpectSaved()
			})
		}
	}
}

func TestATrainerGetsOneSignalFromAWrapperThatHidesWhatItDoes(t *testing.T) {
	t.Parallel()
	program := reachableCopy(t)
	for name, script := range map[string]string{
		"a trap that only notes the signal":   `trap 'stopped=yes' TERM; $0 train & while :; do sleep 0.01; done`,
		"a launcher that ignores it":          `exec env --ignore-signal=TERM xargs env --default-signal $0 train`,
		"a launcher that passes on and exits": `exec -a launcher bash -c 'trap "kill \$!; sleep 0.5" TERM; $0 train & wait' $0`,
		"a trap that passes on much later":    `trap 'sleep 3; kill $!; wait' TERM; $0 train & wait`,
		"job control":                         `set -m; trap 'kill $!; sleep 0.5' TERM; $0 train & wait`,
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, Spec{Command: []string{"bash", "-c", script, program}, Grace: time.Hour})
			r.pids(1)
			r.task.Stop = true
			r.assign()
			defer func() { // Some of these wrappers never end.
				r.task.Kill = true
				r.assign()
			}()
			r.await("the save", func() bool { return strings.Contains(r.output(), "saved\n") || strings.Contains(r.output(), "quit") })
			r.expectOutput("saved\n")
		})
	}
}

// The launcher is no shell, so only the worker's dropped handler shows that it has had the signal.
func TestAWorkerWhoseLauncherPassesOnAndExitsGetsNoSecondSIGTERM(t *testing.T) {
	perl, err := exec.LookPath("perl")
	if err != nil {
		t.Skip(err)
	}
	const script = `$| = 1; if ($worker = fork) { $SIG{TERM} = sub { kill TERM, $worker; select undef, undef, undef, 0.5; exit }; sleep 600 }
		$SIG{TERM} = sub { $SIG{TERM} = "DEFAULT" }; select undef, undef, undef, 0.2; print "$$\n"; sleep 600; sleep 2; print "saved\n"`
	newRig(t, Spec{Command: []string{perl, "-e", script}, Grace: time.Hour}).stopAndExpectSaved()
}

func TestATrainerSavesAtItsTimeLimit(t *testing.T) {
	r := newRig(t, Spec{Command: []string{reachableCopy(t), "train"}, StopAfter: 3 * time.Second, Grace: time.Minute})
	r.expectEnd(wire.TaskOverran, 0)
	r.expectOutput("saved\n")
}

func TestAnAgentThatRestartsDuringTheGraceRepeatsNoSignal(t *testing.T) {
	r := newRig(t, Spec{Command: []string{reachableCopy(t), "train"}, Grace: time.Minute})
	r.pids(1)
	r.task.Stop = true
	r.assign()
	r.await("the signal", func() bool { return strings.Contains(r.output(), "saving") })
	r.Close()
	r.open()
	r.assign()
	r.expectEnd(wire.TaskStopped, 0)
	r.expectOutput("saved\n")
}

func TestTorchrunIsGivenTheGrace(t *testing.T) {
	spec := shell("echo $TORCH_ELASTIC_SHUTDOWN_TIMEOUT")
	spec.Grace = 119500 * time.Millisecond
	r := newRig(t, spec)
	r.expectEnd(wire.TaskDone, 0)
	r.expectOutput("120\n")
}
