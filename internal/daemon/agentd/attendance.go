package agentd

import (
	"os"
	"path/filepath"

	"splay/internal/daemon/guardd"
	"splay/internal/daemon/runner"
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
