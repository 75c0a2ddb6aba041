package state

import (
	"time"

	"splay/internal/base/site"
)

// An MPI job runs its command on rank 0 alone. Its other tasks only wait, as places in which that command starts processes.
// The invariant: once the command has exited with 0, the other tasks are stopped. Nothing that befalls them after that exit changes
// the outcome, whenever it is heard. What befell them before it does, since the command may have taken a lost worker for a finished one.

// MinIdle is the shortest [Spec.Idle].
const MinIdle = time.Second

func (s *Spec) checkMPI() *Refusal {
	switch {
	case s.MPI && len(s.Command) == 0:
		return refuse(Invalid, "mpi: needs a command")
	case s.Idle != 0 && !s.MPI:
		return refuse(Invalid, "idle: needs mpi, since only rank 0 is watched")
	case s.Idle != 0 && s.Idle < MinIdle:
		return refuse(Invalid, "idle: %v is under %v", s.Idle, MinIdle)
	}
	return nil
}

// launcherSucceeded is the reason of an MPI job whose waiting tasks are stopped because its command has exited with 0.
const launcherSucceeded = "its command has succeeded"

// launchesOn reports whether the job is an MPI job whose command runs on the node.
func (j *Job) launchesOn(node site.NodeID) bool { return j.MPI && j.Placement[0].Node == node }

// launcherStands reports whether an MPI job's command has exited with 0 while all of its other tasks were still there.
// A launcher that has lost a worker may exit with 0 within milliseconds, so an end that close to its own counts as before it.
// That doubt does not arise for the tasks that were stopped because the command had ended.
func (j *Job) launcherStands() bool {
	facts := &j.Facts
	launcher := facts.end(endLauncher)
	if launcher == nil || facts.end(endLostUndated) != nil {
		return false
	}
	for _, kind := range []EndKind{endFailed, endOverran, endLost, endUnfit, endCutShort} {
		end := facts.end(kind)
		if end == nil {
			continue
		}
		datedEarly := end.Margin > 0 // by the last count of its running time
		stoppedForLauncher := kind == endCutShort && j.firstOrder().cause == 0
		slack := peerSlack
		if datedEarly || stoppedForLauncher {
			slack = 0
		}
		if end.At < launcher.latest().Add(slack) {
			return false
		}
	}
	return true
}
