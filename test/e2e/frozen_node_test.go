//go:build nvml

package e2e

import (
	"path/filepath"
	"syscall"
	"testing"

	"splay/internal/daemon/guardd"
	"splay/internal/daemon/pidlock"
	"splay/test/openbug"
)

func TestStandInCardsAreFlooredWhenAllOfANodesProcessesFreezeTogether(t *testing.T) {
	s := newCardSite(t)
	s.startAgent()
	defer s.busy()()
	s.eventually("the limits are raised", func() bool { return s.limits(0, 500, 700) })
	pids := []int{s.agent.cmd.Process.Pid}
	for _, lock := range guardd.Locks(filepath.Join(s.dir, "n1")) {
		var pid int
		s.eventually("a process holds "+lock, func() bool {
			pid = must(pidlock.Holder(lock))
			return pid != 0
		})
		pids = append(pids, pid)
	}
	for _, pid := range pids {
		check(syscall.Kill(pid, syscall.SIGSTOP))
	}
	defer func() {
		for _, pid := range pids {
			_ = syscall.Kill(pid, syscall.SIGCONT) // The agent may have replaced the others by now.
		}
	}()
	s.shows("nodes", "down")
	openbug.ExpectAtTimes(t, "cards keep their limits when nothing on the node can lower them", !s.limits(0, 200, 229), "the node is down, and its cards are above their floor")
}
