package state

import (
	"slices"

	"splay/internal/base/site"
	"splay/internal/power/wire"
)

// A job may come to draw more than was measured of it. That holds all later starts, but others may have started on the difference.
// Those are borrowers, and while the needs pass a cap the newest of them give way. So the jobs that fitted
// at the stated level keep that level whatever any job does. Under a cap that powers 16 accelerators:
//
//	a job of 16 starts, and loads its data for minutes    it comes to need nothing
//	a job of 8 starts                                     it is a borrower
//	the first job begins to compute                       the second gives way, and runs at about its floor
//	the first job ends                                    the second has its power priority back
//
// A protected job never gives way, so it never borrows: it must fit beside what is [State.Claimable].

// GiveWay puts an attempt last in line for watts, or with Undo back in its place.
type GiveWay struct {
	Job     site.JobID `cbor:"1,keyasint"`
	Attempt uint32     `cbor:"2,keyasint"`
	Undo    bool       `cbor:"3,keyasint,omitempty"`
}

// Claimable returns by how much the needs under the site's and each feeder's cap could grow once every borrower
// had given way. It is what the measured jobs have saved, less the borrowers at the stated level, and so may be negative.
func (s *State) Claimable() Load {
	load := Load{}
	if s.total.Saved == 0 {
		return load
	}
	for id := range s.feeders {
		load.Add(site.FeederID(id), s.feeders[id].Saved)
	}
	for job := range s.Jobs(Running) {
		for i := 0; job.Borrows && i < len(job.Placement); i++ {
			piece := job.Placement[i]
			if node := s.Node(piece.Node); node != nil && node.Holds(job.ID, job.AttemptNumber) {
				load.Add(node.Feeder, -site.Watts((piece.Slots&^node.unadmitted()).Count())*s.LeastWatts(&node.Hardware))
			}
		}
	}
	return load
}

// markBorrowers marks the attempts that a command has begun, if they fit only because other jobs have been measured.
func (s *State) markBorrowers() {
	if s.total.Saved == 0 {
		return
	}
	overStated := func(limit Cap) bool {
		saved := s.Under(limit).Saved
		return saved > 0 && s.SpareUnder(limit) < saved+s.Under(limit).Waiting
	}
	onTightFeeder := func(piece Piece) bool {
		node := s.Node(piece.Node)
		return node != nil && overStated(Cap(node.Feeder))
	}
	for _, change := range s.changes.Jobs {
		job := s.Job(change.New.ID)
		began := job.State == Running && !job.Borrows && !job.Protected && (change.Old == nil || change.Old.AttemptNumber != job.AttemptNumber)
		if began && (overStated(WholeSite) || slices.ContainsFunc(job.Placement, onTightFeeder)) {
			next := *job
			next.Borrows = true
			s.jobs.Set(job.ID, &next)
		}
	}
}

func (s *State) giveWay(c GiveWay) {
	job := s.Job(c.Job)
	if job == nil || !job.State.Placed() || job.AttemptNumber != c.Attempt {
		return
	}
	next, priority := *job, int32(-MaxPriority)
	next.GivesWay = !c.Undo
	if c.Undo {
		priority = job.PriorityForWatts()
	}
	s.editTasks(job, func(task *wire.Task) { task.Priority = priority })
	s.putJob(job, &next)
}

// NeedOf returns what a placed job's tasks need.
func (s *State) NeedOf(job *Job) Load {
	load := Load{}
	for _, piece := range job.Placement {
		node := s.Node(piece.Node)
		if node == nil || !node.Holds(job.ID, job.AttemptNumber) {
			continue
		}
		task := &node.Assignment.Tasks[node.find(job.ID, job.AttemptNumber)]
		load.Add(node.Feeder, site.Watts((task.Slots&^task.Unadmitted).Count())*s.TaskNeed(node, task))
	}
	return load
}
