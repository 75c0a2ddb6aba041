package runner

import (
	"context"
	"os/exec"
	"slices"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/wait"
	"splay/internal/daemon/clock"
	"splay/internal/daemon/pidlock"
)

// A card keeps its limit when the processes in charge of it all die or freeze. But a task runs only while its supervisor does,
// so wherever one of splay's tasks can draw on such a limit, there is a supervisor to have it lowered.

// attendEvery is the time between a supervisor's looks at those processes.
const attendEvery = 100 * time.Millisecond

// Attendance says how a supervisor finds that nothing is in charge of the node's limits, and what it then does.
type Attendance struct {
	// Locks are the paths of the locks that those processes hold.
	Locks []string
	// Timed are those of them whose holders show when they are due to lower the limits.
	Timed []string
	// Floor is the command that lowers the limits, and Env is its environment.
	Floor, Env []string
}

// watch begins to attend, unless a is nil.
func (a *Attendance) watch() (stop func()) {
	ctx, stop := context.WithCancel(context.Background())
	if a != nil {
		go a.attend(ctx)
	}
	return stop
}

// attend runs the command each time that the locks have lost all their holders, or those are late, until ctx ends.
func (a *Attendance) attend(ctx context.Context) {
	for was := true; wait.For(ctx, attendEvery); {
		attended := slices.ContainsFunc(a.Locks, mayBeHeld) && !a.Late()
		if was && !attended && a.floor() != nil {
			continue
		}
		was = attended
	}
}

// Late reports whether some process was due to lower the limits, and all that are left to do so have missed their times.
func (a *Attendance) Late() bool {
	now, latest := clock.Now(), mono.Time(0)
	for _, lock := range a.Timed {
		due, _ := pidlock.Due(lock) // one that cannot be read is never due
		latest = max(latest, due)
	}
	return latest != 0 && latest < now
}

func mayBeHeld(lock string) bool {
	pid, err := pidlock.Holder(lock)
	return pid != 0 || err != nil
}

// floor starts the command. The supervisor reaps all its children in one place.
func (a *Attendance) floor() error {
	cmd := &exec.Cmd{Path: a.Floor[0], Args: a.Floor, Env: a.Env}
	if err := cmd.Start(); err != nil {
		return err
	}
	return cmd.Process.Release()
}
