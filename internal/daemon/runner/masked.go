package runner

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// maskPatience is how long a stop waits for processes that block every signal, as some do for good.
const maskPatience = time.Second

// whileUnmasked calls do while the task is frozen, at an instant when none of its processes is about to fork with every
// signal blocked, as shells and C libraries do. A signal would wait for that process, and its child would get none.
// A task that has expired is not waited for.
func (g cgroup) whileUnmasked(expired <-chan struct{}, do func()) {
	patience := time.After(maskPatience)
	// One that sleeps with its signals blocked has them so for good.
	forGood := slices.DeleteFunc(offspring(os.Getpid()), func(pid int) bool { return !masked(pid) || !inState(pid, "STt") })
	mayFork := func(pid int) bool { return masked(pid) && !slices.Contains(forGood, pid) }
	for done, late := false, false; ; {
		g.whileFrozen(func() {
			if done = late || !slices.ContainsFunc(offspring(os.Getpid()), mayFork); done {
				do()
			}
		})
		if done {
			return
		}
		select {
		case <-time.After(time.Millisecond):
		case <-patience:
			late = true
		case <-expired:
			late = true
		}
	}
}

// masked reports whether a process blocks every signal and can go on to fork. One that waits in vfork has forked
// already, and its child may only run another program.
func masked(pid int) bool {
	const blockedField, everySignal = 29, 0x7ffbfeff // the first 31, but for SIGKILL and SIGSTOP
	return statNumber(status(pid), blockedField) == everySignal && !inState(pid, "DZ") && !inState(parentOf(pid), "D") && !awaitsSignal(pid)
}

// awaitsSignal reports whether a process is in sigwait. It then shows every signal as blocked only while it is frozen.
func awaitsSignal(pid int) bool {
	return bytes.HasPrefix(procFile(pid, "syscall"), fmt.Append(nil, unix.SYS_RT_SIGTIMEDWAIT, " "))
}
