package runner

import (
	"os/exec"
	"syscall"
	"testing"
	"time"

	"splay/internal/power/wire"
	"splay/test/openbug"
)

func TestAStopReachesAGroupThatWasMadeMeanwhileButNotAHandlers(t *testing.T) {
	if latestID() == 0 {
		t.Skip("this kernel does not say which process id it gave out last")
	}
	start := func() *exec.Cmd {
		cmd := exec.Command("sleep", "60")
		cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
		must(t, cmd.Start())
		return cmd
	}
	listed, missed := start(), start()
	var handlers *exec.Cmd
	signalGroups([]int{listed.Process.Pid}, func() []int {
		handlers = start()
		return []int{listed.Process.Pid, missed.Process.Pid, handlers.Process.Pid}
	}, syscall.SIGTERM)
	for cmd, want := range map[*exec.Cmd]syscall.Signal{listed: syscall.SIGTERM, missed: syscall.SIGTERM, handlers: syscall.SIGKILL} {
		must(t, cmd.Process.Kill()) // The first fatal signal is the one that ends it.
		_ = cmd.Wait()
		if status, _ := cmd.ProcessState.Sys().(syscall.WaitStatus); status.Signal() != want {
			t.Errorf("process %d: %v, want %v", cmd.Process.Pid, cmd.ProcessState, want)
		}
	}
}

func TestAStopReachesAGroupThatIsMadeAtThatInstant(t *testing.T) {
	spec := shell(`echo $$; for i in $(seq 50); do setsid sh -c 'until [ -e stopped ]; do sleep 0.2; done; sleep 2; : >missed' & done; sleep 600`)
	spec.Grace = 70 * time.Second
	r := newRig(t, spec)
	command := r.pids(1)[0]
	r.task.Stop = true
	r.assign()
	r.await("the signal", func() bool { return !running(command) })
	r.touch("stopped")
	r.expectEnd(wire.TaskStopped, 128+int32(syscall.SIGTERM))
	openbug.Expect(t, "a stop misses a group that is made at that instant", r.touched("missed"), "a process got no SIGTERM")
}
