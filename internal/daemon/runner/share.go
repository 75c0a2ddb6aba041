package runner

import (
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

// processIDsForTasks returns three quarters of the processes and threads that the machine, or a lower limit, allows.
// The rest are left for the daemons.
func processIDsForTasks(limit uint64) uint64 {
	ids, _ := os.ReadFile("/proc/sys/kernel/pid_max") // a container may hide them
	threads, _ := os.ReadFile("/proc/sys/kernel/threads-max")
	for _, most := range slices.Concat(numbers(ids), numbers(threads)) {
		limit = min(limit, uint64(most))
	}
	return limit - limit/4
}

// shareOfProcessIDs returns the part of them that is for a task with so many accelerators.
func (c *Config) shareOfProcessIDs(accelerators int) uint64 {
	if accelerators >= c.Accelerators {
		return c.processIDs
	}
	return c.processIDs * uint64(max(accelerators, 1)) / uint64(c.Accelerators)
}

// leaveProcessIDs holds the account of this process, and of all that it starts, to [processIDsForTasks]. It needs no
// cgroup. The limit is a soft one, so it holds a job that leaks, and a script that raises it goes on working.
func leaveProcessIDs() error {
	var limit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NPROC, &limit); err != nil {
		return err
	}
	limit.Cur = processIDsForTasks(limit.Cur)
	return unix.Setrlimit(unix.RLIMIT_NPROC, &limit)
}
