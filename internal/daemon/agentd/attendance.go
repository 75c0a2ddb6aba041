package agentd

import (
	"os"
	"path/filepath"
	"time"

	"splay/internal/daemon/guardd"
	"splay/internal/daemon/pidlock"
	"splay/internal/daemon/runner"
)

const (
	// seenWithin outlasts a few of a supervisor's looks. One that has not seen the new agent would not notice its death either.
	seenWithin = 300 * time.Millisecond
	// guardedWithin is how long a new agent has to start its guard.
	guardedWithin = 2 * time.Second
)

// attendance has the supervisors do what the agent's unit does, on a node that may have none.
func attendance(dir string) (*runner.Attendance, error) {
	dir, err := filepath.Abs(dir)
	return &runner.Attendance{
		Locks: append(guardd.Locks(dir), governorLock(dir)),
		Timed: guardd.Locks(dir),
		Floor: []string{"/proc/self/exe", "floor", "--unless-allocated", "--data-dir", dir},
		Env:   os.Environ(),
	}, err
}

// TakenOver reports whether an agent and its guard are in charge of the node's limits. It waits for a new agent's guard.
//
// A supervisor that finds no agent starts `splay floor`, and the next agent may have started by the time that runs.
// That agent has then removed the file which shows that the limits are within the node's allocation.
func TakenOver(dir string) bool {
	attending, err := attendance(dir)
	for began := time.Now(); err == nil; time.Sleep(5 * time.Millisecond) {
		waited := time.Since(began)
		if agent, _ := pidlock.Holder(governorLock(dir)); agent == 0 || attending.Late() {
			break
		}
		if guard, _ := guardd.PID(dir); guard != 0 && waited >= seenWithin {
			return true
		}
		if waited >= guardedWithin {
			break
		}
	}
	return false
}
