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

func needRealTime(t *testing.T) {
	allowed := make(chan error)
	go func() {
		runtime.LockOSThread() // so that the thread ends here
		allowed <- unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_RR, Priority: 3, Flags: unix.SCHED_FLAG_RESET_ON_FORK}, 0)
	}()
	if err := <-allowed; err != nil {
		t.Skip("nothing may run in real time here:", err)
	}
}

func TestTheGuardOfStandInCardsRunsInRealTimeAndJobsDoNot(t *testing.T) {
	needRealTime(t)
	s := newCardSite(t)
	s.startAgent()
	dir := filepath.Join(s.dir, "n1")
	s.run("submit --gpus 1 -- sleep 300")
	s.eventually("the guard is in real time, and the backstop ahead of it", func() bool {
		return scheduledAs(must(guardd.PID(dir)), 1) && scheduledAs(must(pidlock.Holder(filepath.Join(dir, "backstop.lock"))), 2)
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

func TestAnAllocatorRunsInRealTime(t *testing.T) {
	needRealTime(t)
	sh := newShell(t)
	addresses, _ := sh.prepareControllers()
	sh.write("allocator.yaml", fmt.Sprintf(`{id: 101, credentials: splay, listen: "127.0.0.1:%d", controllers: {1: %q}}`, freePort(t), addresses[0]))
	allocator := sh.start("allocator --config allocator.yaml")
	sh.eventually("all its threads are in real time", func() bool { return scheduledAs(allocator.cmd.Process.Pid, 1) })
}
