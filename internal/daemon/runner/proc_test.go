package runner

import (
	"os/exec"
	"syscall"
	"testing"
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
