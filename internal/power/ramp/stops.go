package ramp

import (
	"time"

	"splay/internal/base/site"
)

// Jobs that are cancelled together stop by one swing budget in stopBudget, or faster if they
// would otherwise take longer than stopAll. So the draw never falls in one step,
// and waiting jobs take their places before a dip opens that only the ramp could close.
const (
	stopBudget = 3 * time.Second
	stopAll    = 10 * time.Second
)

// ahead is how much of a pace may be used at once: a little over the leader's tick.
const ahead = 150 * time.Millisecond

// stopping is the pace of the latest run of stops.
type stopping struct {
	rate float64   // watts a second
	next site.Time // when those so far will have had their time
}

// Stops returns how many of the cancelled jobs, from the first on, may stop now,
// and counts them as doing so.
func (g *Governor) Stops(now site.Time, jobs []site.JobID) int {
	budget := g.widestBudget()
	if len(jobs) == 0 || g.unpaced(g.sum, budget) {
		return len(jobs)
	}
	s := &g.stopping
	if s.next < now.Add(-time.Second) || s.next > now.Add(stopAll) { // or the clock was set back
		*s = stopping{}
	}
	fall := func(job site.JobID) float64 { return g.jobs[job].peak - g.jobs[job].idle }
	var all float64
	for _, job := range jobs {
		all += fall(job)
	}
	s.rate = max(s.rate, budget/stopBudget.Seconds(), all/stopAll.Seconds())
	s.next = max(s.next, now.Add(-ahead))
	for i, job := range jobs {
		if s.next > now && fall(job) > 0 {
			return i
		}
		s.next = s.next.Add(time.Duration(fall(job) / s.rate * float64(time.Second)))
	}
	return len(jobs)
}
