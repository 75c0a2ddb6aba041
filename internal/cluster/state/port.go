package state

import (
	"cmp"
	"slices"

	"splay/internal/power/wire"
)

// MasterPort returns the port on which the job's latest attempt meets.
func (j *Job) MasterPort() uint16 { return cmp.Or(j.Port, wire.MasterPort(j.ID, j.AttemptNumber)) }

// choosePort sets [Job.Port] in the unstored copy of a job whose attempt begins.
func (s *State) choosePort(job *Job) {
	var taken []uint16
	for _, task := range s.Node(job.Placement[0].Node).Assignment.Tasks {
		if task.Rank == 0 && task.Job != job.ID {
			taken = append(taken, s.Job(task.Job).MasterPort())
		}
	}
	job.Port = 0
	for other := job.AttemptNumber + 1; slices.Contains(taken, job.MasterPort()); other++ {
		job.Port = wire.MasterPort(job.ID, other)
	}
}
