//go:build nvml

package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"splay/internal/daemon/guardd"
	"splay/internal/daemon/pidlock"
)

// keepers returns the process ids of the node's guard and backstop, once the backstop has opened the driver.
func (s *cardSite) keepers() (guard, backstop int) {
	dir := filepath.Join(s.dir, "n1")
	s.eventually("the guard has a backstop", func() bool {
		guard, backstop = must(guardd.PID(dir)), must(pidlock.Holder(filepath.Join(dir, "backstop.lock")))
		mapped, _ := os.ReadFile(fmt.Sprintf("/proc/%d/maps", backstop))
		return strings.Contains(string(mapped), "libnvidia-ml")
	})
	return guard, backstop
}

// A process that asks for a thread aborts if a job has taken every process id.
func TestFlooringSlowStandInCardsTakesNoNewThread(t *testing.T) {
	s := newCardSite(t)
	s.startAgent()
	defer s.busy()()
	s.eventually("the limits are raised", func() bool { return s.limits(0, 500, 700) })
	guard, backstop := s.keepers()
	threads := func() map[string]int {
		counts := map[string]int{}
		for name, pid := range map[string]int{"agent": s.agent.cmd.Process.Pid, "guard": guard, "backstop": backstop} {
			listed, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
			counts[name] = len(listed)
		}
		return counts
	}
	hang := func(flag uint32) {
		for i := range s.Cards {
			s.Cards[i].Hung.Store(flag)
		}
	}
	before := threads()

	// The guard's calls block, and then those of the two that stand in for it.
	hang(1)
	_ = s.controller.cmd.Process.Signal(syscall.SIGSTOP)
	defer func() { _ = s.controller.cmd.Process.Signal(syscall.SIGCONT) }()
	time.Sleep(200 * time.Millisecond)
	check(syscall.Kill(guard, syscall.SIGSTOP))
	time.Sleep(500 * time.Millisecond)
	_ = syscall.Kill(guard, syscall.SIGCONT) // on a busy machine, the agent may have ended it
	hang(0)
	s.eventually("the cards are floored", func() bool { return s.limits(0, 229, 229) })
	for name, count := range threads() {
		if count > before[name] {
			t.Errorf("the %s went from %d threads to %d", name, before[name], count)
		}
	}
}

func TestTheKeepersOfStandInCardsNeedNoDiskForTheirCode(t *testing.T) {
	if err := syscall.Mlockall(syscall.MCL_CURRENT | unix.MCL_ONFAULT); err != nil {
		t.Skipf("this account may not lock its memory: %v", err)
	}
	check(syscall.Munlockall())
	s := newCardSite(t)
	s.startAgent()
	guard, backstop := s.keepers()
	// The first mapping of a file that holds code is the program's own.
	code := regexp.MustCompile(`(?s) r-xp .*?\nSize: +(\d+) kB.*?\nRss: +(\d+) kB.*?\nVmFlags:([^\n]*)`)
	for _, pid := range []int{guard, backstop} {
		s.eventually("all of the code is in memory and locked", func() bool {
			found := code.FindStringSubmatch(string(must(os.ReadFile(fmt.Sprintf("/proc/%d/smaps", pid)))))
			return found[1] == found[2] && strings.Contains(found[3], " lo ")
		})
	}
}
