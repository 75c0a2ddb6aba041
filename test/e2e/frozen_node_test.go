//go:build nvml

package e2e

import (
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"splay/internal/daemon/guardd"
	"splay/internal/daemon/pidlock"
	"splay/test/openbug"
)

// freezeNode freezes a busy node's agent, guard and backstop and some more processes, until the node is down.
func (s *cardSite) freezeNode(pids ...int) (thaw func()) {
	s.eventually("the limits are raised", func() bool { return s.limits(0, 500, 700) })
	pids = append(pids, s.agent.cmd.Process.Pid)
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
	thaw = func() {
		for _, pid := range pids {
			_ = syscall.Kill(pid, syscall.SIGCONT) // The agent may have replaced the others by now.
		}
	}
	s.Cleanup(thaw)
	s.shows("nodes", "down")
	return thaw
}

func TestStandInCardsAreFlooredWhenAllOfANodesProcessesFreezeTogether(t *testing.T) {
	s := newCardSite(t)
	s.startAgent()
	defer s.busy()()
	thaw := s.freezeNode()
	if !s.limits(0, 200, 229) {
		t.Error("the node is down, and its cards are above their floor")
	}
	thaw()
	s.eventually("the limits are raised again", func() bool { return s.limits(0, 500, 700) })
}

func TestStandInCardsAreFlooredWhenNoProcessIsLeftToRun(t *testing.T) {
	s := newCardSite(t)
	s.startAgent()
	defer s.busy()()
	s.eventually("the task has a supervisor", func() bool { return len(s.supervisors()) > 0 })
	defer s.freezeNode(s.supervisors()...)()
	openbug.ExpectAtTimes(t, "cards keep their limits when nothing on the node can lower them", !s.limits(0, 200, 229), "the node is down, and its cards are above their floor")
}

func (s *cardSite) supervisors() (pids []int) {
	for pid, line := range s.commandLines() {
		if strings.Contains(line, "supervise") {
			pids = append(pids, pid)
		}
	}
	return pids
}
