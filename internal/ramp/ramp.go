// Package ramp paces the growth of the site's draw, so that starting jobs does
// not break the swing promise.
//
// The promise allows a swing of 3 U in any minute. What the jobs' own wobble
// leaves of that is the minute's allowance. Feeders' lines rise by it, and jobs
// are admitted by it. A job may start on watts that the lines already have, and
// wait for more with all the others. Speed is concave in watts, so the site does
// more work at once; and U grows with every start, so the ramp is over sooner.
package ramp

import (
	"math"
	"time"

	"splay/internal/site"
	"splay/internal/wire"
)

// window is the time over which the swing is measured.
const window = time.Minute

// Parts of U.
const (
	safe     = 2.8  // a swing that needs no watching
	usable   = 2.5  // what rise and wobble may come to together
	mostRise = 2.2  // the most of that which goes to the rise
	burst    = 0.25 // how much of the rise may come at once
)

// spaceUnit is the least time over which jobs that swing by one U in all are started.
const spaceUnit = 450 * time.Millisecond

// dilutedEntry is the lowest mean draw, as a part of peak, at which jobs are admitted.
const dilutedEntry = 0.45

// Governor runs on every controller, so that a new leader knows the last
// minute's starts. Only the leader's gets telemetry and is asked anything.
type Governor struct {
	jobs map[site.JobID]size
	sum  size

	loads      history // the lowest sum.peak of each second
	draws      history // the site's lowest draw in each second
	overshoots history // the lines less the draw, where that is negative
	feeders    feeders
	stopping   stopping
	outage     outage
	shared     site.Time // when the starts that shared the lines will have had their time
	spaced     site.Time // the same, of all starts
	newcomer   bool      // the last minute's draw was another leader's to see
	refused    site.Time // when a job last did not fit

	swing   site.Watts // the operator's budget; 0 is 3 U
	ballast bool       // whether power may be burnt to hold the draw up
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

// SetPolicy takes the operator's swing budget, of which 0 means 3 U, and whether ballast is allowed.
func (g *Governor) SetPolicy(swing site.Watts, ballast bool) { g.swing, g.ballast = swing, ballast }

// Started records a job that the replicated state shows running since at.
// Recording one again changes nothing, so the leader may do it as it proposes.
func (g *Governor) Started(at site.Time, job Job) {
	if _, known := g.jobs[job.ID]; known {
		return
	}
	g.jobs[job.ID] = sizeOf(job)
	g.change(at, sizeOf(job), 1)
}

// Ended records that a job no longer runs, or that its proposed start failed.
func (g *Governor) Ended(at site.Time, job site.JobID) {
	if s, known := g.jobs[job]; known {
		delete(g.jobs, job)
		g.change(at, s, -1)
	}
}

func (g *Governor) change(at site.Time, s size, sign float64) {
	g.sum = g.sum.plus(s, sign)
	if sign > 0 && g.loads.past(at) {
		g.loads.raise(at, s.peak)
		return
	}
	g.loads.set(at, g.sum.peak)
}

// TakeOver forgets the telemetry of an earlier term in the lead.
func (g *Governor) TakeOver() {
	g.draws, g.overshoots, g.feeders, g.newcomer = history{}, history{}, feeders{}, true
}

// Observe takes an allocator's telemetry.
func (g *Governor) Observe(t *wire.Telemetry) {
	steady := g.feeders.observe(t)
	switch sum := &g.feeders.sum; {
	case sum.Level.Returning > sum.Level.Running/10:
		// No scheduler can keep the promise through an outage, so it begins anew.
		g.draws, g.newcomer = history{}, false
	case steady:
		draw := float64(min(sum.Draw, sum.Level.Expected))
		if !g.draws.begun {
			g.guessDraws(t.At, draw)
		}
		g.draws.set(t.At, draw)
		g.overshoots.set(t.At, float64(min(sum.Level.Line-sum.Draw, 0)))
	}
}

// guessDraws begins the history of the draw. A new leader assumes the worst of
// the minute that it did not see.
func (g *Governor) guessDraws(at site.Time, draw float64) {
	if !g.newcomer {
		g.draws.fill(at, draw, 0)
		return
	}
	for age, load := range g.loads.back(at) {
		if load == 0 && age < staleAfter { // the site was empty a moment ago
			g.draws.fill(at, min(draw, float64(g.feeders.sum.Level.Fixed)+g.sum.idle), 0)
			return
		}
	}
	g.draws.fill(at, draw, usable*g.startUnit(g.sum))
}

// Fits reports whether the job may start now. If so, it is expected to.
func (g *Governor) Fits(now site.Time, job Job) bool {
	added := sizeOf(job)
	after := g.sum.plus(added, 1)
	unit := g.startUnit(after)
	if free(after, unit) || g.outage.refills(now, added) {
		return true
	}
	// Even jobs that only replace others are not started all at once: they would
	// be in step, and hold steady grants together until their rhythms are known.
	if g.spaced = min(g.spaced, now.Add(window)); g.spaced > now || !g.rises(now, added, after, unit) {
		g.refused = now
		return false
	}
	g.spaced = max(g.spaced, now.Add(-spaceUnit)).Add(time.Duration(added.span / unit * float64(spaceUnit)))
	return true
}

// rises reports whether what a job adds to the draw fits the minute's allowance.
func (g *Governor) rises(now site.Time, added, after size, unit float64) bool {
	allowance := mostRise * unit
	draw := max(g.entry()-after.idle/after.peak, 0.05) // for each watt of peak
	if g.shares(now, added, draw, unit) {
		return true
	}
	lowest := g.sum.peak
	for age, load := range g.loads.back(now) {
		lowest = min(lowest, load)
		if (g.sum.peak-load)*draw > burst*unit+(allowance-burst*unit)*age.Seconds()/window.Seconds() {
			return false
		}
	}
	// A job that is too large for any allowance starts after a minute of calm.
	return lowest == g.sum.peak || (after.peak-lowest)*draw <= allowance && added.peak*draw <= g.room(unit)
}

// free reports whether jobs are so few that they keep the promise even if all
// go from idle to peak at once.
func free(jobs size, unit float64) bool { return jobs.peak-jobs.idle <= safe*unit }

// startUnit returns U for a minute in which a job starts. Nothing is known of
// that job yet, so every swing counts as from floor to peak at least.
func (g *Governor) startUnit(jobs size) float64 {
	if seen := &g.feeders.sum.Level; seen.Spans > 0 {
		return math.Sqrt(jobs.spans * seen.StartSquares / seen.Spans)
	}
	return math.Sqrt(jobs.spans)
}

// room returns how much higher the lines may be before they are further above
// the last minute's lowest draw than the promise allows, seeing how far the draw
// has been passing them.
func (g *Governor) room(unit float64) float64 {
	risen := 0.0
	for _, draw := range g.draws.back(g.feeders.sum.At) {
		risen = max(risen, float64(g.feeders.sum.Level.Line)-draw)
	}
	over := 0.0
	for _, under := range g.overshoots.back(g.feeders.sum.At) {
		over = max(over, -under)
	}
	return usable*unit - risen - min(over, unit/2)
}

// entry returns the mean draw, as a part of peak, at which jobs are admitted.
// Once the starts are over only the swings that were seen count towards U, so
// jobs that hardly swing could never catch up, and must start at full draw.
func (g *Governor) entry() float64 {
	seen := &g.feeders.sum.Level
	if seen.Spans == 0 {
		return 1
	}
	const gentle, wide = 0.2, 0.5
	width := (math.Sqrt(seen.Squares/seen.Spans) - gentle) / (wide - gentle)
	return 1 + (dilutedEntry-1)*min(max(width, 0), 1)
}

// Unit returns U, the root of the running jobs' summed squared swings, as far
// as their nodes have seen them. The promise is a swing under three times it.
func (g *Governor) Unit() site.Watts {
	return site.Watts(math.Sqrt(max(g.feeders.sum.Level.Squares, 0)))
}
