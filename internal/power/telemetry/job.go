package telemetry

import (
	"math"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/wire"
)

type job struct {
	report   wire.Report
	phases   Phases
	draws    []reportedDraw // the oldest first
	bill     bill
	slowdown slowdown
	counts   []counts // by rank
	// tracked is when the Site began to listen for it, and metered is the time of the latest of its counts.
	tracked, metered site.Time
}

// Attempt is one attempt at a job, as a leader first meets it.
type Attempt struct {
	Job    site.JobID
	Number uint32
	Nodes  int
	// Written is what is stored of the counts of its running tasks' meters.
	Written Usage
	// Slowed is what is stored of the time that it has lost.
	Slowed time.Duration
	// Ended are the ranks whose tasks have ended, and have been billed in full.
	Ended []int
}

// Track makes the Site keep a job's reports and count its energy.
func (s *Site) Track(now site.Time, a Attempt) {
	s.started = true
	s.jobs[a.Job] = &job{
		phases: Phases{first: stepOf(now), end: stepOf(now)},
		bill:   bill{attempt: a.Number, meters: make([]reading, a.Nodes), joules: total{written: a.Written.Joules}, measured: total{written: a.Written.MeasuredMS}},
		counts: make([]counts, a.Nodes), tracked: now,
		slowdown: slowdown{tasks: make([]taskLoss, a.Nodes), most: a.Slowed},
	}
	for _, rank := range a.Ended {
		s.jobs[a.Job].bill.meters[rank] = reading{heard: true, boot: math.MaxUint64} // so that any reading is too old
	}
}

// End undoes Track, and returns the usage not yet taken.
func (s *Site) End(id site.JobID) Usage {
	used, _ := s.Take(id)
	delete(s.jobs, id)
	return used
}

func (s *Site) report(r *wire.Report) {
	j := s.jobs[r.Job]
	if j == nil || r.At <= j.report.At {
		return
	}
	j.report = *r
	j.keepDraw(r)
	j.phases.add(r.At, r.Trail)
}

// Report returns a job's latest report, if it has made one.
func (s *Site) Report(id site.JobID) (wire.Report, bool) {
	j := s.jobs[id]
	if j == nil {
		return wire.Report{}, false
	}
	return j.report, j.report.At != 0
}
