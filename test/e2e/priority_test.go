//go:build nvml

package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"splay/internal/daemon/guardd"
	"splay/internal/daemon/pidlock"
)

// scheduledAs reports whether every thread of a process has a real-time priority, which may be none.
func scheduledAs(pid int, priority uint32) bool {
	threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
	for _, thread := range threads {
		if attr, err := unix.SchedGetAttr(must(strconv.Atoi(thread.Name())), 0); err == nil && attr.Priority != priority {
			return false
		}
	}
	return len(threads) > 0
}

func TestTheDaemonsOfStandInCardsRunInRealTimeAndJobsDoNot(t *testing.T) {
	allowed := make(chan error)
	go func() {
		runtime.LockOSThread() // so that the thread ends here
		allowed <- unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_RR, Priority: 3, Flags: unix.SCHED_FLAG_RESET_ON_FORK}, 0)
	}()
	if err := <-allowed; err != nil {
		t.Skip("nothing may run in real time here:", err)
	}
	s := newCardSite(t)
	s.startAgent()
	dir := filepath.Join(s.dir, "n1")
	s.run("submit --gpus 1 -- sleep 300")
	s.eventually("the agent, the guard and the backstop are in real time, each ahead of the last", func() bool {
		return scheduledAs(s.agent.cmd.Process.Pid, 1) && scheduledAs(must(guardd.PID(dir)), 2) &&
			scheduledAs(must(pidlock.Holder(filepath.Join(dir, "backstop.lock"))), 3)
	})
	s.eventually("the task's warden, supervisor and command are not", func() bool {
		ordinary := 0
		for pid, line := range s.commandLines() {
			if (strings.Contains(line, "task-warden") || strings.Contains(line, "supervise") || strings.HasPrefix(line, "sleep")) && scheduledAs(pid, 0) {
				ordinary++
			}
		}
		return ordinary == 3 && strings.Contains(strings.Join(s.processes(), "\n"), "sleep 300")
	})
	s.run("cancel 1")
	s.try("wait 1")
}
