package runner

import (
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

// leaveProcessIDs keeps the account of this process, and of all that it starts, from taking the last quarter of the
// processes and threads that the machine or the agent's own limit allows. It needs no cgroup. The limit is
// a soft one, so it holds a job that leaks, and a script that raises it goes on working.
func leaveProcessIDs() error {
	var limit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NPROC, &limit); err != nil {
		return err
	}
	ids, _ := os.ReadFile("/proc/sys/kernel/pid_max") // a container may hide them
	threads, _ := os.ReadFile("/proc/sys/kernel/threads-max")
	for _, most := range slices.Concat(numbers(ids), numbers(threads)) {
		limit.Cur = min(limit.Cur, uint64(most))
	}
	limit.Cur -= limit.Cur / 4
	return unix.Setrlimit(unix.RLIMIT_NPROC, &limit)
}
