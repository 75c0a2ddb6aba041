package state

import (
	"cmp"

	"splay/internal/base/site"
	"splay/internal/power/wire"
)

// This file is frozen. It has format 5's rules for a task that exits with 0, by which old logs replay, and by which an attempt
// ends that had such a task, on notice or as an MPI job's command, before format 6. They patch what the [Facts] come to.

// countAsDone returns a task's report as it is to be entered.
func (j *Job) countAsDone(status wire.TaskStatus) wire.TaskStatus {
	if j.LauncherDone {
		status.State = wire.TaskDone
		status.ExitCode = 0
		status.Yielded = 0
	}
	return status
}

// doneFormat5 enters in a job's unstored copy that its task on a node has exited with 0.
func (s *State) doneFormat5(at site.Time, job *Job, node site.NodeID, status wire.TaskStatus) {
	job.Yielded = cmp.Or(job.Yielded, status.Yielded)
	if !job.launchesOn(node) {
		return
	}
	job.LauncherDone = true
	if job.State == Running && job.Tasks > 0 {
		s.order(at, job, 0, Done, launcherSucceeded)
	}
}

// requeueYielded queues a job again whose tasks are all done, if one of them had had notice of a stop that would have queued it again.
func (j *Job) requeueYielded() {
	if j.Yielded == 0 || j.Next != 0 && j.Next != Done {
		return
	}
	o := (&TaskEnd{Notice: j.Yielded}).onNotice()
	j.Next = Queued
	j.Interrupted = true
	j.EndedBy = o.cause
	j.Reason = o.reason
	if o.cause == byPreemption {
		j.Preempted = true
		j.Preemptions++
	}
}
