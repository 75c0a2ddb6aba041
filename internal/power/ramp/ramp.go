// Package ramp paces the starts and stops of jobs by the swing budget, and gives
// each feeder its part of that budget.
//
// The feeders hold the draw inside the budget with limits, so a job may start as
// soon as it and all the others can run at a useful level under the top of the band.
// Speed is concave in watts, so the site then does more work at once; and U grows
// with every start, so the ramp is over sooner.
package ramp

import (
	"cmp"
	"math"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/level"
	"splay/internal/power/wire"
)

const (
	// spaceBudget is the least time over which jobs that swing by one budget in all are started.
	// While the draw is within a budget of the minute's highest, few jobs are new, and spaceSteady is enough.
	spaceBudget, spaceSteady = 2400 * time.Millisecond, 1850 * time.Millisecond
	// admissible is the part of the budget that a minute's starts may take. The rest is
	// for the jobs' wobble. Jobs that hardly swing may take only gentleBurst of it at once.
	admissible, gentleBurst = 0.7, 0.2
	// besideFloors is the part that is kept for the other feeders while one's jobs are near their floors.
	besideFloors = 0.28
	// dilutedEntry is the lowest mean draw, as a part of peak, at which jobs are admitted.
	dilutedEntry = 0.45
	// entryDepth is how far under peak that draw is for jobs that swing from floor to peak.
	entryDepth = 0.6
	// borrowed is the part of its peak that the newest job may lack of that draw.
	borrowed = 0.15
	// sealedUse is the part of 3 U that a corridor takes. The rest is for the error in U.
	sealedUse = 0.93
	// staleAfter is the age at which telemetry no longer shows what room there is.
	staleAfter = 10 * time.Second
)

// Governor runs on every controller, so that a new leader knows the running jobs.
// Only the leader's gets telemetry and is asked anything.
type Governor struct {
	jobs map[site.JobID]size
	sum  size

	feeders  feeders
	stopping stopping
	descent  descent
	spaced   site.Time // when the starts so far will have had their time
	respaced site.Time // the same for the restarts
	started  site.Time // when a job last did
	paced    site.Time // when one was last kept back for want of room or time

	weights  []float64    // by which the feeders last shared the budget
	accounts []account    // of each feeder, from when it was last heard
	placed   []site.Watts // as in SetPlaced

	policy Policy
	// waiting is the accelerators that the queued jobs ask for, and peak is that of the last to get a job.
	waiting int
	peak    site.Watts
}

// Policy is what the operator has set.
type Policy struct {
	Budget site.Watts // for the swing; 0 is 3 U
	// Ballast and Ready are as in level.Steering.
	Ballast, Ready bool
}

// Job is what the governor knows of a running job.
type Job struct {
	ID           site.JobID
	Accelerators int
	Hardware     *site.Hardware // of its first node
}

// size is jobs' summed peak and idle draw, and the sum of their swings and of
// the squares of those, were each to go from floor to peak.
type size struct{ peak, idle, span, spans float64 }

func sizeOf(job Job) size {
	n, hw := float64(job.Accelerators), job.Hardware
	span := n * float64(hw.Peak-hw.Floor)
	return size{n * float64(hw.Peak), n * float64(hw.Idle), span, span * span}
}

func (s size) plus(t size, sign float64) size {
	return size{s.peak + sign*t.peak, s.idle + sign*t.idle, s.span + sign*t.span, max(s.spans+sign*t.spans, 0)}
}

// New returns a Governor of an empty site.
func New() *Governor { return &Governor{jobs: map[site.JobID]size{}} }

// SetPolicy takes the operator's latest policy.
func (g *Governor) SetPolicy(policy Policy) { g.policy = policy }

// SetWaiting takes the number of accelerators that the queued jobs ask for.
func (g *Governor) SetWaiting(accelerators int) { g.waiting = accelerators }

// Waiting returns about the summed peak of the queued jobs.
func (g *Governor) Waiting() site.Watts { return site.Watts(g.waiting) * g.peak }

// Started records a job that the replicated state shows running since at.
// Recording one again changes nothing, so the leader may do it as it proposes.
func (g *Governor) Started(at site.Time, job Job) {
	if _, known := g.jobs[job.ID]; !known && job.Accelerators > 0 {
		g.descent.started(at, len(g.jobs) == 0)
		g.jobs[job.ID] = sizeOf(job)
		g.sum, g.started = g.sum.plus(sizeOf(job), 1), max(g.started, at)
		g.peak = job.Hardware.Peak
	}
}

// Ended records that a job no longer runs, or that its proposed start failed.
func (g *Governor) Ended(at site.Time, job site.JobID) {
	if s, known := g.jobs[job]; known {
		delete(g.jobs, job)
		g.sum = g.sum.plus(s, -1)
		if len(g.jobs) == 0 {
			g.descent.emptied(at)
		}
	}
}

// TakeOver forgets the telemetry of an earlier term in the lead.
func (g *Governor) TakeOver() { g.feeders, g.weights, g.accounts = feeders{}, nil, nil }

// Observe takes an allocator's telemetry.
func (g *Governor) Observe(t *wire.Telemetry) { g.feeders.observe(t, g.policy.Budget) }

// Fits reports whether the job may start now. If so, it is expected to.
func (g *Governor) Fits(now site.Time, job Job) bool {
	// A controller that restarted from a snapshot of an empty site has seen no job start.
	g.peak = cmp.Or(g.peak, job.Hardware.Peak)
	added := sizeOf(job)
	after := g.sum.plus(added, 1)
	budget := g.startBudget(after)
	if g.awaitsBallast(now, job, budget) {
		return false
	}
	if g.unpaced(after, budget) {
		return true
	}
	if g.started > now || g.spaced > now.Add(level.Window) { // the clock was set back
		g.started, g.spaced = min(g.started, now), now
	}
	// A job that is too large for any room starts after a minute in which nothing did.
	if g.spaced > now || !g.hasRoom(now, after, added, budget) && now.Sub(g.started) < level.Window {
		g.paced = now
		return false
	}
	// Even jobs that only replace others are not started all at once: they would be in step.
	g.spaced = max(g.spaced, now.Add(-ahead)).Add(time.Duration(min(added.span/budget, 1) * float64(g.spacing(after, budget))))
	return true
}

// spacing returns the time over which jobs that swing by one budget are started, if they are to make up jobs.
func (g *Governor) spacing(jobs size, budget float64) time.Duration {
	dip := max(g.feeders.total().Level.Running-site.Watts(jobs.peak), 0) // of jobs that have ended, which the draw does not show yet
	for id := range g.feeders.words {
		s := &g.feeders.of(site.FeederID(id)).Level
		dip += s.Highest - s.Expected
	}
	if float64(dip) < budget {
		return spaceSteady
	}
	return spaceBudget
}

// hasRoom reports whether the jobs could all draw the entry level, or what they do
// now if that is less, within a budget of the last minute's lowest draw.
func (g *Governor) hasRoom(now site.Time, jobs, added size, budget float64) bool {
	seen, entry := g.feeders.total(), g.entry()
	if g.feeders.first == 0 || now.Sub(seen.At).Abs() > staleAfter {
		return false
	}
	// Telemetry does not show the latest starts yet.
	need := max(jobs.peak-float64(seen.Level.Running), 0) * max(entry-jobs.idle/jobs.peak, 0.05)
	// The newest job may take some of its room from the others. On a small site, its rise is much of a minute's budget.
	need -= added.peak * min(entry-dilutedEntry, borrowed)
	var low, high bool
	for id := range g.feeders.words {
		s := &g.feeders.of(site.FeederID(id)).Level
		need += min(float64(s.Expected), float64(s.Fixed)+entry*float64(s.Running))
		low = low || s.Running > 0 && s.Level < dilutedEntry
		high = high || s.Level >= dilutedEntry
	}
	// A band cannot hold new jobs under their floors, so their feeder takes more than its part while the others use all of theirs.
	if low && high {
		need += besideFloors * budget
	}
	// Jobs that have hardly shown a swing start a few at a time. A minute with no start has the budget
	// of their swings alone, and the last jobs' own rise to full draw would break that.
	burst := admissible
	if g.policy.Budget == 0 {
		const gentle, wide = 0.2, 0.5
		shown := math.Sqrt(seen.Level.Squares / max(seen.Level.StartSquares, 1))
		burst = gentleBurst + (admissible-gentleBurst)*min(max((shown-gentle)/(wide-gentle), 0), 1)
	}
	for age, lowest := range g.feeders.draws.lows(seen.At) {
		if need > float64(lowest)+budget*(burst+(admissible-burst)*age.Seconds()/level.Window.Seconds()) && age > now.Sub(g.started) {
			return false
		}
	}
	return need <= float64(seen.Level.Lowest)+admissible*budget
}

// free reports whether jobs are so few that they keep the budget even if all go
// from idle to peak at once.
func free(jobs size, budget float64) bool { return jobs.peak-jobs.idle <= 0.93*budget }

// unpaced reports whether jobs may start and stop all at once. They may not if the
// budget is being spent on the fall from jobs that have gone.
func (g *Governor) unpaced(jobs size, budget float64) bool {
	seen := &g.feeders.total().Level
	return free(jobs, budget) && (g.policy.Budget == 0 && seen.Ballast == 0 || float64(seen.Highest-seen.Fixed) <= budget)
}

// startBudget returns the budget for a minute in which a job starts. Nothing is
// known of that job yet, so it is taken to be like the others.
func (g *Governor) startBudget(jobs size) float64 {
	squares := jobs.spans
	if seen := &g.feeders.total().Level; seen.Spans > 0 {
		squares *= seen.StartSquares / seen.Spans
	}
	return level.Budget(g.policy.Budget, squares)
}

// widestBudget returns the budget if every job swung from floor to peak at least.
func (g *Governor) widestBudget() float64 {
	return level.Budget(g.policy.Budget, max(g.sum.spans, g.feeders.total().Level.Squares))
}

// entry returns the mean draw, as a part of peak, at which jobs are admitted.
// A limit under the exchange's draw would hide the swing that the budget goes by,
// so jobs that hardly swing must start at full draw.
func (g *Governor) entry() float64 {
	seen := &g.feeders.total().Level
	if g.policy.Budget > 0 {
		return dilutedEntry
	}
	return max(1-entryDepth*math.Sqrt(seen.Squares/max(seen.Spans, 1)), dilutedEntry)
}

// Budget returns the most by which the site's draw may swing in a minute: the
// operator's figure, or 3 U as far as the nodes have seen the jobs' swings.
func (g *Governor) Budget() site.Watts {
	return site.Watts(level.Budget(g.policy.Budget, g.feeders.total().Level.Squares))
}

// DefaultBound returns the width in a minute by which a corridor keeps the default budget. It is 0 if the
// operator has set a budget, if no job runs, or if neither the jobs nor the ballast in the place of ended ones could pass it.
func (g *Governor) DefaultBound() site.Watts {
	budget, seen := g.startBudget(g.sum), &g.feeders.total().Level
	harmless := free(g.sum, budget) && float64(seen.Highest-seen.Fixed) <= budget
	if g.policy.Budget > 0 || len(g.jobs) == 0 || harmless {
		return 0
	}
	return site.Watts(sealedUse * budget)
}

// Unit returns U, the root of the running jobs' summed squared swings, as far
// as their nodes have seen them.
func (g *Governor) Unit() site.Watts {
	return site.Watts(site.Unit(g.feeders.total().Level.Squares))
}
