package telemetry

import (
	"time"

	"splay/internal/base/site"
	"splay/internal/power/wire"
)

// A gang moves at the pace of its slowest task, so a job has lost as much time as the task that has lost most.
// Each reading that puts its task further ahead of all the others is passed on, under that reading's causes:
//
//	rank 0 has lost   2 s    2 s    5 s
//	rank 1 has lost   1 s    3 s    3 s
//	the job is told   2 s   +1 s   +2 s

// mostBehind is how far behind the slowest any task is taken to be. What it could have gained earlier it spent in waiting,
// and cannot set against a later loss of its own. It is not 0, since the tasks' readings come at different times.
const mostBehind = 3 * time.Second

// slowdown adds up what the tasks of one attempt have lost.
type slowdown struct {
	tasks []taskLoss // by rank
	// most is the loss of its slowest task. It begins at what earlier leaders wrote for the attempt.
	most time.Duration
	owed site.Slowdown // not yet taken
}

type taskLoss struct {
	boot  uint64
	count wire.Lost // its meter's highest
	total time.Duration
}

// CountLoss takes a reading of one task's meter, in any order and any number of times. bound is what holds its feeder down.
func (s *Site) CountLoss(m wire.Meter, bound Bound) {
	j := s.jobs[m.Job]
	if j == nil || m.Attempt != j.bill.attempt || int(m.Rank) >= len(j.slowdown.tasks) {
		return
	}
	gang, task := &j.slowdown, &j.slowdown.tasks[m.Rank]
	if m.Boot < task.boot {
		return
	}
	// A first reading covers all of the attempt, and so all that is stored. Any other covers only its own few seconds.
	if task.boot != 0 {
		task.total = max(task.total, gang.most-mostBehind)
	}
	if m.Boot > task.boot {
		task.boot, task.count = m.Boot, wire.Lost{}
	}
	more := m.Lost.Since(task.count)
	task.count, task.total = task.count.Plus(more), task.total+more.Total()
	if task.total > gang.most {
		lost := apportion(task.total-gang.most, more, bound)
		lost.Doubt = doubtOf(lost.Total(), m.Lost)
		gang.owed = gang.owed.Plus(lost)
		gang.most = task.total
	}
}

// doubtOf returns the standard deviation of a new loss. Every cause is costed with the task's one speed curve,
// so the loss is as doubtful, for its size, as all that the task's meter has counted under a lease.
func doubtOf(lost time.Duration, meter wire.Lost) time.Duration {
	if meter.Leased == 0 {
		return lost / 2
	}
	return time.Duration(float64(lost) * min(float64(meter.Doubt)/float64(meter.Leased), 1))
}

// apportion puts a loss down to the causes in a reading, which has at least as much. An outage comes first,
// since the first reading after one also holds all that the task lost before, which has been counted.
func apportion(lost time.Duration, reading wire.Lost, bound Bound) site.Slowdown {
	s := site.Slowdown{Outages: min(lost, reading.Unleased)}
	s.Offsets = min(lost-s.Outages, reading.Offsets)
	rest := lost - s.Outages - s.Offsets
	switch bound {
	case Unbound:
		s.Other = rest
	case ByPeaks, BySwing:
		s.Swing = rest
	default:
		s.Caps = rest
	}
	return s
}

// TakeSlowdown returns what a job has lost since it was last called.
func (s *Site) TakeSlowdown(id site.JobID) (lost site.Slowdown) {
	if j := s.jobs[id]; j != nil {
		lost, j.slowdown.owed = j.slowdown.owed, site.Slowdown{}
	}
	return lost
}
