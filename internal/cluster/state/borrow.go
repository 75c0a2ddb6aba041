package state

import (
	"cmp"
	"maps"
	"slices"

	"splay/internal/base/site"
	"splay/internal/power/wire"
)

// A job may come to draw more than was measured of it. That holds all later starts, but others may have started on the difference.
// Those are borrowers, and as many of them are then queued again as it takes. So every job that runs keeps the
// least level whatever any job does. Under a cap that powers 16 accelerators:
//
//	a job of 16 starts, and loads its data for minutes    it comes to need nothing
//	a preemptible job of 8 starts                         it is a borrower
//	the first job begins to compute                       the second gives way at once, and is stopped
//	the first job ends                                    the second starts again
//
// Only a job that has agreed to be stopped may borrow. Any other must fit beside what is [State.Claimable].
// A cut stops no job, so after one the borrowers only give way.

// NeedSteps says how finely needs are followed: a measurement is stored anew when its need has moved by 1/NeedSteps of the stated one.
const NeedSteps = 16

// MayBorrow reports whether a job may have watts that measured jobs can want back. One that another scheduler began without asking has only its floor to lose.
func (s *State) MayBorrow(job *Job) bool {
	unasked := job.Adopted() && s.Reservation(job.Gang) == nil
	return !job.Protected && (job.Preemptible || unasked || s.version < V4)
}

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
func (s *State) markBorrowers(silent Load) {
	if s.total.Saved == 0 {
		return
	}
	overStated := func(limit Cap) bool {
		saved := s.Under(limit).Saved
		return saved > 0 && s.SpareUnder(limit)-silent[limit] < saved+s.Under(limit).Waiting
	}
	onTightFeeder := func(piece Piece) bool {
		node := s.Node(piece.Node)
		return node != nil && overStated(Cap(node.Feeder))
	}
	for _, change := range s.changes.Jobs {
		job := s.Job(change.New.ID)
		began := job.State == Running && !job.Borrows && s.MayBorrow(job) && (change.Old == nil || change.Old.AttemptNumber != job.AttemptNumber)
		if began && (overStated(WholeSite) || slices.ContainsFunc(job.Placement, onTightFeeder)) {
			next := *job
			next.Borrows = true
			s.jobs.Set(job.ID, &next)
		}
	}
}

// Shortage returns by how much the needs pass the site's cap and each feeder's, for those that they do. Borrowers that are leaving need nothing.
// silent is as in [Command].
func (s *State) Shortage(silent Load) Load {
	short := Load{WholeSite: silent[WholeSite] - s.Spare()}
	for id := range s.feeders {
		short[Cap(id)] = silent[Cap(id)] - s.FeederSpare(site.FeederID(id))
	}
	// The measurements of many jobs wobble a little, which is no reason to floor one of them.
	slight := func(limit Cap, watts site.Watts) bool { return watts <= s.Under(limit).Saved/NeedSteps/2 }
	maps.DeleteFunc(short, slight)
	if len(short) == 0 {
		return nil
	}
	for job := range s.Jobs(Stopping) {
		if job.GivesWay {
			s.relieve(short, job)
		}
	}
	maps.DeleteFunc(short, slight)
	return short
}

// relieve takes a job's need off a shortage, and reports whether that helps. Otherwise it changes nothing.
func (s *State) relieve(short Load, job *Job) (helps bool) {
	for limit, watts := range s.NeedOf(job) {
		if short[limit] > 0 {
			short[limit] -= watts
			helps = true
		}
	}
	return helps
}

// borrowers returns them in the order in which they give way: the lowest power priority first, and then the newest.
func (s *State) borrowers() []*Job {
	borrowers := slices.DeleteFunc(slices.Collect(s.Jobs(Running)), func(job *Job) bool { return !job.Borrows })
	slices.SortFunc(borrowers, func(a, b *Job) int {
		return cmp.Or(cmp.Compare(a.claimToWatts(), b.claimToWatts()), cmp.Compare(b.Started, a.Started), cmp.Compare(b.ID, a.ID))
	})
	return borrowers
}

// GiveWays returns the orders by which just enough of the borrowers give way for a shortage.
func (s *State) GiveWays(short Load) (orders []GiveWay) {
	short = maps.Clone(short)
	for _, job := range s.borrowers() {
		if helps := s.relieve(short, job); helps != job.GivesWay {
			orders = append(orders, GiveWay{Job: job.ID, Attempt: job.AttemptNumber, Undo: !helps})
		}
	}
	return orders
}

// recallLoans queues borrowers again, under the caps that new measurements have made short. before is the Shortage without those.
func (s *State) recallLoans(at site.Time, silent, before Load) {
	for _, order := range s.recalled(silent, before) {
		s.giveWay(order)
		s.requeue(at, s.Job(order.Job), "preempted for the jobs on whose watts it started, which now draw them")
	}
}

// recalled returns the borrowers that recallLoans queues again.
func (s *State) recalled(silent, before Load) []GiveWay {
	short := s.Shortage(silent)
	maps.DeleteFunc(short, func(limit Cap, _ site.Watts) bool { return before[limit] > 0 })
	if len(short) == 0 || s.head.QueueHeld {
		return nil
	}
	var orders []GiveWay
	for _, job := range s.borrowers() {
		if s.relieve(short, job) && job.Preemptible && !job.Adopted() {
			orders = append(orders, GiveWay{Job: job.ID, Attempt: job.AttemptNumber})
		}
	}
	return orders
}

func (s *State) giveWay(c GiveWay) {
	job := s.Job(c.Job)
	if job == nil || !job.State.Placed() || job.AttemptNumber != c.Attempt {
		return
	}
	next := *job
	next.GivesWay = !c.Undo
	s.editTasks(job, func(task *wire.Task) { task.Priority = next.TaskPriority() })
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
