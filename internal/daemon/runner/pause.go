package runner

import (
	"bytes"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// pausePatience is how long processes may take to stop on a crowded machine.
const pausePatience = 5 * time.Second

// whileStopped calls do while SIGSTOP keeps all of this process's descendants from running.
//
// A shell with job control, or sudo, acts on a child that it finds stopped. So parents are stopped before
// their children and continued after them, and find nothing. A stopped process cannot fork, so the search ends.
func whileStopped(do func()) {
	var stopped []int
	signalled, patience := map[int]bool{}, time.Now().Add(pausePatience)
	// A process that sleeps with SIGSTOP pending will run no more of its program.
	await := func(pid int) {
		for signalled[pid] && inState(pid, "R") && time.Now().Before(patience) {
			time.Sleep(time.Millisecond)
		}
	}
	stop := func(pids []int) (found bool) {
		for _, pid := range pids {
			if _, known := signalled[pid]; known {
				continue
			}
			found = true
			await(parentOf(pid))
			signalled[pid] = !inState(pid, "Tt") && unix.Kill(pid, unix.SIGSTOP) == nil // what its user has stopped stays so
			if signalled[pid] {
				stopped = append(stopped, pid)
			}
		}
		for _, pid := range pids {
			await(pid)
		}
		return found
	}
	stop(offspring(os.Getpid()))
	for stop(descendants(os.Getpid())) && time.Now().Before(patience) {
		continue
	}
	do()
	for _, pid := range slices.Backward(stopped) {
		_ = unix.Kill(pid, unix.SIGCONT) // it may have been killed
	}
}

func inState(pid int, states string) bool {
	fields := status(pid)
	return len(fields) > 0 && bytes.ContainsAny(fields[0], states)
}
