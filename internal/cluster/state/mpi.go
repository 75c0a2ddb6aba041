package state

import (
	"time"

	"splay/internal/base/site"
	"splay/internal/power/wire"
)

// An MPI job runs its command on rank 0 alone. Its other tasks only wait, as places in which that command starts processes.
// The invariant: once the command has succeeded, the other tasks are stopped, and nothing that they report changes the outcome.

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

// countAsDone returns a task's report as it is to be entered.
func (j *Job) countAsDone(status wire.TaskStatus) wire.TaskStatus {
	if j.LauncherDone {
		status.State = wire.TaskDone
		status.ExitCode = 0
		status.Yielded = 0
	}
	return status
}

// followLauncher stops the unstored copy of an MPI job, if the task that is done on a node was its rank 0.
func (s *State) followLauncher(at site.Time, job *Job, node site.NodeID) {
	if !job.MPI || job.Placement[0].Node != node {
		return
	}
	job.LauncherDone = true
	if job.State == Running && job.Tasks > 0 {
		s.order(at, job, 0, Done, "its command has succeeded")
	}
}
