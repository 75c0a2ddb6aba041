package telemetry

import (
	"splay/internal/base/site"
	"splay/internal/power/wire"
)

// bill adds up the meters of one attempt at a job, one for each of its nodes.
type bill struct {
	attempt uint32
	meters  []reading // the highest heard, by rank
	// written is what earlier leaders stored for the job, less what has since been
	// set against the first reading of a meter.
	written int64
	owed    int64 // joules not yet taken
	closed  int64 // joules of meters that have stopped, not yet taken
}

type reading struct {
	heard  bool
	boot   uint64
	joules int64
	closed int64 // the part of joules that has gone to bill.closed
}

// close takes it that a meter will not show its count again.
func (b *bill) close(r *reading) {
	b.closed += r.joules - r.closed
	r.closed = r.joules
}

// Meter takes a reading of one task's meter, in any order and any number of times.
func (s *Site) Meter(m wire.Meter) {
	b := s.late.bills[attemptOf{m.Job, m.Attempt}]
	if j := s.jobs[m.Job]; j != nil && m.Attempt == j.bill.attempt {
		b = &j.bill
	}
	if b == nil || int(m.Rank) >= len(b.meters) {
		return
	}
	last := &b.meters[m.Rank]
	switch {
	case !last.heard:
		// Nobody knows which nodes the stored energy came from, but the sum is the same.
		last.joules = min(m.Joules, b.written)
		b.written -= last.joules
	case m.Boot < last.boot:
		return
	case m.Boot > last.boot:
		b.close(last)
		*last = reading{}
	}
	b.owed += max(m.Joules-last.joules, 0)
	*last = reading{heard: true, boot: m.Boot, joules: max(m.Joules, last.joules), closed: last.closed}
}

// CloseMeter takes the end of a task, after its last reading.
func (s *Site) CloseMeter(id site.JobID, rank int) {
	if j := s.jobs[id]; j != nil && rank >= 0 && rank < len(j.bill.meters) {
		j.bill.close(&j.bill.meters[rank])
	}
}

// TakeClosed returns the count of a job's meters that have stopped since it was last called.
func (s *Site) TakeClosed(id site.JobID) (joules int64) {
	if j := s.jobs[id]; j != nil {
		joules, j.bill.closed = j.bill.closed, 0
	}
	return joules
}

// Joules returns the energy that a job has used since it was last taken.
func (s *Site) Joules(id site.JobID) int64 {
	if j := s.jobs[id]; j != nil {
		return j.bill.owed
	}
	return 0
}

// TakeJoules is Joules, and starts the count afresh.
func (s *Site) TakeJoules(id site.JobID) int64 {
	joules := s.Joules(id)
	if joules != 0 {
		s.jobs[id].bill.owed = 0
	}
	return joules
}
