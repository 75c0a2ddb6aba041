package telemetry

import (
	"splay/internal/base/site"
	"splay/internal/power/wire"
)

// Usage is energy, and the time that it was measured over, in milliseconds summed over the accelerators.
type Usage struct {
	Joules, MeasuredMS int64
	// EstimatedJoules is the part of Joules that was used beside ballast, which no sensor tells from a job's own draw.
	EstimatedJoules int64
}

// bill adds up the meters of one attempt at a job, one for each of its nodes.
type bill struct {
	attempt          uint32
	meters           []reading // the highest heard, by rank
	joules, measured total
	estimated        int64 // the part of joules.owed that is as in Usage
}

// total adds up one figure of an attempt's meters.
type total struct {
	// written is what earlier leaders stored for the job, less what has since been
	// set against the first reading of a meter.
	written int64
	owed    int64 // not yet taken
	closed  int64 // of meters that have stopped, not yet taken
}

type reading struct {
	heard            bool
	boot             uint64
	joules, measured register
	ballast          int64 // as in wire.Meter
}

// register is one figure of one meter.
type register struct {
	count  int64
	closed int64 // the part of count that has gone to total.closed
}

// open sets a meter's first reading against what is stored. Nobody knows which nodes that came from, but the sum is the same.
func (t *total) open(r *register, count int64) {
	r.count = min(count, t.written)
	t.written -= r.count
}

func (t *total) advance(r *register, count int64) {
	t.owed += max(count-r.count, 0)
	r.count = max(count, r.count)
}

func (t *total) close(r *register) {
	t.closed += r.count - r.closed
	r.closed = r.count
}

// close takes it that a meter will not show its count again.
func (b *bill) close(r *reading) {
	b.joules.close(&r.joules)
	b.measured.close(&r.measured)
}

// take returns what the meters have shown since it was last called, and the counts of those that have stopped.
func (b *bill) take() (used, closed Usage) {
	used, closed = Usage{b.joules.owed, b.measured.owed, b.estimated}, Usage{Joules: b.joules.closed, MeasuredMS: b.measured.closed}
	b.estimated = 0
	b.joules.owed, b.measured.owed, b.joules.closed, b.measured.closed = 0, 0, 0, 0
	return used, closed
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
		b.joules.open(&last.joules, m.Joules)
		b.measured.open(&last.measured, m.MeasuredMS)
	case m.Boot < last.boot:
		return
	case m.Boot > last.boot:
		b.close(last)
		*last = reading{}
	}
	last.heard, last.boot = true, m.Boot
	if m.BallastJoules > last.ballast {
		last.ballast = m.BallastJoules
		b.estimated += max(m.Joules-last.joules.count, 0)
	}
	b.joules.advance(&last.joules, m.Joules)
	b.measured.advance(&last.measured, m.MeasuredMS)
}

// CloseMeter takes the end of a task, after its last reading.
func (s *Site) CloseMeter(id site.JobID, rank int) {
	if j := s.jobs[id]; j != nil && rank >= 0 && rank < len(j.bill.meters) {
		j.bill.close(&j.bill.meters[rank])
	}
}

// Joules returns the energy that a job has used since it was last taken.
func (s *Site) Joules(id site.JobID) int64 {
	if j := s.jobs[id]; j != nil {
		return j.bill.joules.owed
	}
	return 0
}

// EstimatedJoules returns the part of [Site.Joules] that was used beside ballast.
func (s *Site) EstimatedJoules(id site.JobID) int64 {
	if j := s.jobs[id]; j != nil {
		return j.bill.estimated
	}
	return 0
}

// Take returns what a job has used since it was last called, and the counts of its meters that have stopped since then.
func (s *Site) Take(id site.JobID) (used, closed Usage) {
	if j := s.jobs[id]; j != nil {
		return j.bill.take()
	}
	return Usage{}, Usage{}
}
