package state

import (
	"fmt"
	"slices"

	"splay/internal/base/site"
)

// Preemption stops an attempt to make room for a job of a higher priority, or for one that reclaims what was borrowed.
type Preemption struct {
	_       struct{} `cbor:",toarray"`
	Job     site.JobID
	Attempt uint32
	For     site.JobID
}

// Nomination is the room that a queued job has preempted others for. The admitter keeps
// that room for it, so it is stored: a victim must not start there again under the next leader.
type Nomination struct {
	Pieces []Piece `cbor:"1,keyasint,omitempty"`
	// By is the latest that its victims end.
	By site.Time `cbor:"2,keyasint,omitempty" clock:"moves"`
	// Baselines are what the jobs needed before its victims had gone: see [Baseline]. The applier sets them.
	Baselines []Baseline `cbor:"1620,keyasint,omitempty" since:"5"`
}

// Nominate goes with the Preemptions for a job. It is skipped unless one of those takes effect.
type Nominate struct {
	Job  site.JobID `cbor:"1,keyasint"`
	Room Nomination `cbor:"2,keyasint"`
	// TakesBaselines has the applier set the room's Baselines.
	TakesBaselines bool `cbor:"1620,keyasint,omitempty" since:"5,optional"`
}

// preemptAll carries out a command's preemptions, and stores the room that they are for.
func (s *State) preemptAll(c *Command) {
	baselines := map[site.JobID][]Baseline{} // first, since a victim that had yet to begin is gone at once
	for _, nominate := range c.Nominations {
		if job := s.Job(nominate.Job); job != nil && nominate.TakesBaselines {
			baselines[job.ID] = s.preemptionBaselines(job, nominate.Room.Pieces)
		}
	}
	served := map[site.JobID]bool{}
	for _, preemption := range c.Preemptions {
		if s.preempt(c.At, preemption) {
			served[preemption.For] = true
		}
	}
	for _, nominate := range c.Nominations {
		if served[nominate.Job] {
			job := s.Job(nominate.Job)
			next := *job
			nominate.Room.Baselines = baselines[job.ID]
			next.Nominated = &nominate.Room
			s.putJob(job, &next)
		}
	}
}

const preemptedFor = "preempted for job %d"

// PreemptedFor returns the job that this one is stopping to make room for, or 0.
// It reads the event's text, which is all that format 2 stores. Format 3 has [Job.Nominated].
func (j *Job) PreemptedFor() (urgent site.JobID) {
	if j.State == Stopping && j.Preempted && len(j.Events) > 0 {
		_, _ = fmt.Sscanf(j.Events[len(j.Events)-1].Text, preemptedFor, &urgent) // it stays 0 for any other reason
	}
	return urgent
}

func (s *State) preempt(at site.Time, c Preemption) (stopped bool) {
	job, urgent := s.Job(c.Job), s.Job(c.For)
	if job == nil || job.State != Running || job.AttemptNumber != c.Attempt || !job.Preemptible ||
		urgent == nil || urgent.State != Queued || !s.mayDisplace(urgent, job) || s.head.QueueHeld {
		return false
	}
	s.requeue(at, job, s.whyPreempted(job, urgent))
	return true
}

// requeue stops a running job through no fault of its own, so that it is queued again.
func (s *State) requeue(at site.Time, job *Job, reason string) {
	next := *job
	next.Preempted = true
	next.Preemptions++
	s.order(at, &next, byPreemption, Queued, reason)
	s.settle(at, job, &next)
}

// Abandon gives up on an attempt because one of its nodes has been silent too long. The attempt is
// only stopped. Its task there counts as running until the node is fenced or the task has timed itself out.
type Abandon struct {
	_       struct{} `cbor:",toarray"`
	Job     site.JobID
	Attempt uint32
	Node    site.NodeID
}

func (s *State) abandon(at site.Time, c Abandon) {
	node := s.Node(c.Node)
	if node == nil || !node.Holds(c.Job, c.Attempt) || s.Job(c.Job).Adopted() {
		return
	}
	if s.version >= V4 {
		tasks := slices.Clone(node.Assignment.Tasks)
		tasks[node.find(c.Job, c.Attempt)].GivenUp = true
		s.assign(node, tasks)
	}
	s.dismiss(c.Job)
	job := s.Job(c.Job)
	next := *job
	next.Abandoned = true
	if job.State == Running {
		s.changes.Losses = append(s.changes.Losses, Loss{job, node.ID, at})
		next.noteLoss(node.ID)
		s.lose(at, &next, fmt.Sprintf("node %s fell silent", node.Name))
	} else if !job.Preempted && !job.Abandoned {
		next.Interrupted = true // it was stopping for a cause that stands
	}
	s.settle(at, job, &next)
}

// GivenUp reports whether a node's task in a job gets no more word that it is wanted, and so times itself out.
// The tasks of the nodes that are heard are only told to stop, and have their grace period. Before V4 all were given up together.
func (s *State) GivenUp(node *Node, job *Job) bool {
	if s.version < V4 {
		return job.Abandoned
	}
	i := node.find(job.ID, job.AttemptNumber)
	return i < 0 || node.Assignment.Tasks[i].GivenUp
}

// LatestEnd returns the latest that a placed job will have ended, or false if it runs with no time limit.
func (j *Job) LatestEnd() (site.Time, bool) {
	told := j.Since()
	if j.State == Running {
		told = j.CountedFrom().Add(j.WarnAfter())
	}
	return told.Add(j.GracePeriod()), j.State == Stopping || j.TimeLimit > 0
}
