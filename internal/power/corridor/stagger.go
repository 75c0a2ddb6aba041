package corridor

import (
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
)

// Giants that rest together have nobody to lend to. Those of unlike cycles drift apart by themselves, but twins may stay in step
// for hours. So the later of two twins yields: it goes on lending into its compute phase, which slows it and speeds the other.
// Each feeder sees the same edges, and so chooses the same job.

const (
	// Jobs are twins if their cycles differ by under 1/twinDivisor, which is the most speed that keeping them apart can cost.
	twinDivisor = 50
	// Rests that overlap by under 1/overlapDivisor of one are left alone.
	overlapDivisor = 8
	// Rests that end within sameEnd end together, and the younger job yields.
	sameEnd = 150 * time.Millisecond
	// A job yields for yieldTimes the overlap, since it still runs meanwhile, and for at most 1/yieldDivisor of its cycle.
	yieldTimes, yieldDivisor = 2, 4
)

// stagger lengthens the loans of the jobs that are to yield.
func (p *planner) stagger(now mono.Time) {
	for id, b := range p.beats {
		if j := p.jobs[id]; j.from != 0 && j.from <= now && now < j.until {
			b.yields = j.until.Add(min(yieldTimes*p.overlap(id), b.cycle/yieldDivisor))
		}
	}
	for id, b := range p.beats {
		j := p.jobs[id]
		if j.from == 0 || now >= b.yields || b.yields == j.until {
			continue
		}
		j.from, j.until = min(j.from, now.Add(-renewal)), b.yields
		if b.yields.Sub(now) > handOver/2 {
			j.turn = resting
		}
	}
}

// overlap returns the most by which a job's rest overlaps that of a twin which is ahead of it and can borrow. It is 0 if the twins' rests do not all fit in a cycle.
func (p *planner) overlap(id site.JobID) (overlap time.Duration) {
	j, cycle := p.jobs[id], p.beats[id].cycle
	rest := j.until.Sub(j.from)
	rests := rest
	for otherID, b := range p.beats {
		other := p.jobs[otherID]
		if other == j || other.from == 0 || other.short == 0 || (b.cycle-cycle).Abs() >= cycle/twinDivisor {
			continue
		}
		rests += other.until.Sub(other.from)
		behind := j.until.Sub(other.until)
		behind -= behind.Round(cycle)
		if behind > sameEnd || behind >= -sameEnd && id > otherID {
			overlap = max(overlap, rest-behind)
		}
	}
	if rests > cycle || overlap < rest/overlapDivisor {
		return 0
	}
	return overlap
}
