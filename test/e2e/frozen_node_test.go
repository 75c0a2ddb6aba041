//go:build nvml

package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"

	"splay/internal/daemon/guardd"
	"splay/internal/daemon/pidlock"
	"splay/test/openbug"
)

// holdStopped keeps a stopped process from being resumed, as a frozen cgroup would. It does so by tracing its threads.
func holdStopped(t testing.TB, pid int) (release func()) {
	held, released := make(chan error), make(chan struct{})
	go func() {
		runtime.LockOSThread() // The thread ends with this goroutine, and so lets them go.
		threads, err := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
		for _, thread := range threads {
			err = errors.Join(err, syscall.PtraceAttach(must(strconv.Atoi(thread.Name()))))
		}
		held <- err
		<-released
	}()
	release = sync.OnceFunc(func() {
		_ = syscall.Kill(pid, syscall.SIGKILL) // Tracing leaves it more stops to take, and its guard starts another.
		close(released)
	})
	if t.Cleanup(release); <-held != nil {
		t.Skip("this user may not trace its processes")
	}
	return release
}

// freezeNode stops a busy node's agent, guard and backstop and some more processes, until the node is down.
// If it does so firmly, no signal resumes the backstop.
func (s *cardSite) freezeNode(firmly bool, pids ...int) (thaw func()) {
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
	release := func() {}
	thaw = func() {
		release()
		for _, pid := range pids {
			_ = syscall.Kill(pid, syscall.SIGCONT) // The agent may have replaced the others by now.
		}
	}
	s.Cleanup(thaw)
	if firmly {
		release = holdStopped(s, must(pidlock.Holder(filepath.Join(s.dir, "n1", "backstop.lock"))))
	}
	s.shows("nodes", "down")
	return thaw
}

func TestStandInCardsAreFlooredWhenAllOfANodesProcessesFreezeTogether(t *testing.T) {
	s := newCardSite(t)
	s.startAgent()
	defer s.busy()()
	thaw := s.freezeNode(true)
	if !s.limits(0, 200, 229) {
		t.Error("the node is down, and its cards are above their floor")
	}
	thaw()
	s.eventually("the limits are raised again", func() bool { return s.limits(0, 500, 700) })
}

// flooredWithAllFrozen freezes a busy node's supervisors too.
func flooredWithAllFrozen(t *testing.T, firmly bool) bool {
	s := newCardSite(t)
	s.startAgent()
	defer s.busy()()
	s.eventually("the task has a supervisor", func() bool { return len(s.supervisors()) > 0 })
	defer s.freezeNode(firmly, s.supervisors()...)()
	return s.limits(0, 200, 229)
}

func TestStandInCardsAreFlooredWhenNoProcessIsLeftToRun(t *testing.T) {
	if !flooredWithAllFrozen(t, false) {
		t.Error("the node is down, and its cards are above their floor")
	}
}

func TestStandInCardsAreFlooredWhenNoProcessCanBeResumed(t *testing.T) {
	openbug.ExpectAtTimes(t, "cards keep their limits when nothing on the node can lower them", !flooredWithAllFrozen(t, true), "the node is down, and its cards are above their floor")
}

func (s *cardSite) supervisors() (pids []int) {
	for pid, line := range s.commandLines() {
		if strings.Contains(line, "supervise") {
			pids = append(pids, pid)
		}
	}
	return pids
}
