// Package telemetry is the leader's picture of the site. All of it is late, and
// says how late. It informs people and the slow loops; nothing is throttled on it.
package telemetry

import (
	"cmp"
	"slices"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/level"
	"splay/internal/power/wire"
)

const (
	// Interval is how often Sample should be called.
	Interval = 100 * time.Millisecond
	// History is how far back a Picture goes.
	History = 5 * time.Minute
	// SwingWindow is the time over which the swing is taken.
	SwingWindow = level.Window

	keepAges      = 4096
	longestBridge = time.Second
)

// Site gathers telemetry.
type Site struct {
	feeders       []feeder
	history       []Sample
	earlier       []Sample        // stand for the last leader's history
	allowed       Allowances      // of the last sample
	caps          []site.Watts    // as in wire.Second
	unheardSince  site.Time       // as in Picture
	ages          []time.Duration // a ring
	heard         int
	jobs          map[site.JobID]*job
	late          lateBills
	started       bool       // a job has, since the last sample
	turnover      site.Watts // as in Sample, since then
	ballastJoules float64
}

// Sample is the whole site at one instant, as measured by its nodes, or by its store's meter.
type Sample struct {
	At            site.Time
	Nodes         int // that it covers
	Draw, Granted site.Watts
	Load          site.Watts // the nodes' own draw, which is Draw unless a store's meter is heard
	Line          site.Watts // the sum of the feeders' lines
	Ballast       site.Watts // the part of Draw that does no work
	// Unused is the part of Draw and Line that the nodes' own meters show them not to draw. It is known
	// only as a mean over many seconds, so the swing goes by baseMoved instead, which is the sum of the feeders'.
	Unused    site.Watts
	baseMoved site.Watts
	metered   bool // Draw is by a store's meter, which sees the nodes' bases too
	// Returning reports that a simulated site is rising from its floors at its start.
	Returning bool
	// Cap is the one in force; 0 if none is.
	Cap site.Watts
	// Swing is the highest draw less the lowest in the SwingWindow up to At, less the peak of any nodes that
	// only the higher sample covers, since they may have drawn that much unheard.
	// SwingBudget is what is promised of it, and SwingBound is that with the allowances.
	Swing, SwingBudget, SwingBound site.Watts

	replaced  site.Watts     // as in Limits
	budget    site.Watts     // at this instant
	threeU    bool           // the operator has set no budget
	nodePeak  site.Watts     // as in Limits
	capSteps  []wire.CapStep // since the sample before
	capsMoved site.Watts     // as in wire.Second, in an earlier leader's sample
	ended     site.Watts     // the draw of the jobs that have, since the sample before
	turnover  site.Watts     // the change in level.Summary.Turnover since then
	load      load
	started   bool    // a job has, since the sample before
	joules    float64 // drawn over the cap up to At, less what has since been left unused under it
	stress    stress
}

// Picture is a copy of what a Site knows. Any goroutine may read it.
type Picture struct {
	Feeders []Feeder
	// History has a sample about every Interval, the oldest first.
	History []Sample
	// Swing, SwingBudget and SwingBound are those of the last sample.
	Swing, SwingBudget, SwingBound site.Watts
	// PartlyHeard says that the swing may have been more, because not all nodes were heard throughout its window.
	PartlyHeard bool
	// Allowed is what SwingBound adds to SwingBudget.
	Allowed Allowances
	// UnheardSince is since when a feeder whose nodes are alive has sent no telemetry at all; 0 if none is such.
	UnheardSince site.Time
	// BallastJoules is the energy of ballast in all the time that the Site has heard of.
	BallastJoules float64
	// AgeMedian and AgeP99 are of recent telemetry, on arrival.
	AgeMedian, AgeP99 time.Duration

	earlier []Sample // as in Site
}

// New returns a Site that has heard nothing.
func New() *Site {
	return &Site{jobs: map[site.JobID]*job{}, late: lateBills{bills: map[attemptOf]*bill{}}}
}

// Record takes one allocator's telemetry, in any order.
func (s *Site) Record(now site.Time, t *wire.Telemetry) {
	if len(s.ages) < keepAges {
		s.ages = append(s.ages, 0)
	}
	s.ages[s.heard%keepAges] = max(0, now.Sub(t.At))
	s.heard++
	for i := range t.Reports {
		s.report(&t.Reports[i])
	}
	for _, m := range t.Meters {
		s.Meter(m)
		s.keepCount(t.At, m)
	}

	for len(s.feeders) <= int(t.Feeder) {
		s.feeders = append(s.feeders, feeder{})
	}
	joules, turnover := s.feeders[t.Feeder].record(t)
	s.ballastJoules += joules
	s.turnover += turnover
}

// Feeder sums up what a feeder's allocators last said.
func (s *Site) Feeder(id site.FeederID) Feeder {
	if int(id) >= len(s.feeders) {
		return Feeder{}
	}
	return s.feeders[id].sum()
}

// AllocateLag returns the longest of the feeders' lags.
func (s *Site) AllocateLag() (lag time.Duration) {
	for id := range s.feeders {
		lag = max(lag, s.Feeder(site.FeederID(id)).Lag)
	}
	return lag
}

// Expect takes the feeders whose nodes are alive.
func (s *Site) Expect(now site.Time, feeders []site.FeederID) {
	if slices.ContainsFunc(feeders, func(id site.FeederID) bool { return s.Feeder(id).At == 0 }) {
		s.unheardSince = cmp.Or(s.unheardSince, now)
	} else {
		s.unheardSince = 0
	}
}

// Sample adds the feeders' latest words to the history. It does not if nothing
// is new, or if the words do not add up to the nodes that are alive, as while
// nodes start or change allocators.
func (s *Site) Sample(feeders []site.FeederID, alive int, limits Limits) (Sample, bool) {
	sample := Sample{Cap: limits.CapInForce, replaced: limits.Replaced, nodePeak: limits.NodePeak, started: s.started, turnover: s.turnover}
	var latest site.Time
	var returning site.Watts
	for _, id := range feeders {
		f := s.Feeder(id)
		if f.Draw == 0 {
			return Sample{}, false
		}
		latest = max(latest, f.At)
		sample.Nodes += f.Nodes
		sample.Draw += f.Draw
		sample.Granted += f.Granted
		sample.baseMoved += f.baseMoved
		sample.Unused += f.Unused
		sample.Line += f.Line
		sample.Ballast += f.Ballast
		returning, sample.load = returning+f.Returning, sample.load.plus(f.load)
	}
	sample.Load = sample.Draw
	if limits.Feed.Watts > 0 {
		sample.Draw, sample.Unused, sample.metered = limits.Feed.Watts, 0, true
	}
	sample.Returning = returning > sample.load.peak/10
	// The feeders speak at different moments, so their sum is of the mean one.
	sample.At = latest
	for _, id := range feeders {
		sample.At = sample.At.Add(-min(latest.Sub(s.Feeder(id).At), Interval) / time.Duration(len(feeders)))
	}
	if latest == 0 || limits.Feed.Hidden || !alike(sample.Nodes, alive) || len(s.history) > 0 && sample.At <= s.history[len(s.history)-1].At {
		return Sample{}, false
	}
	for len(s.history) > 0 && sample.At.Sub(s.history[0].At) > History {
		s.history = s.history[1:]
	}
	sample.capSteps = s.capSteps(sample.At, &limits)
	if before := s.latest(); before != nil {
		sample.joules, sample.ended = sample.joulesSince(before), sample.load.endedSince(before.load)
	}
	if sample.load.swings() {
		sample.replaced = allReplaced
	}
	sample.budget, sample.threeU = site.Watts(level.Budget(limits.Swing, sample.load.squares)), limits.Swing == 0
	sample.stress = stressAfter(s.history, &sample)
	s.history, s.started, s.caps = append(s.history, sample), false, limits.caps()
	s.turnover = 0
	last := &s.history[len(s.history)-1]
	last.Swing, last.SwingBudget, s.allowed = swing(s.window(), limits.Swing)
	if limits.Swing == 0 {
		s.allowed.Ended += lastBallast(lastOf(s.window(), SwingWindow), limits.LastBudget)
	}
	last.SwingBound = last.SwingBudget + s.allowed.sum()
	return *last, true
}

// latest returns the last sample, or else a recent leader's last, or nil.
func (s *Site) latest() *Sample {
	before := s.history
	if len(before) == 0 {
		before = s.earlier
	}
	if len(before) == 0 {
		return nil
	}
	return &before[len(before)-1]
}

// joulesSince carries the energy over the cap on to a new sample from the one before.
func (s *Sample) joulesSince(last *Sample) float64 {
	if s.Cap == 0 {
		return 0
	}
	return Debt(last.joules, s.Draw-s.Unused-s.Cap, s.At.Sub(last.At), longestBridge)
}

// peakOf returns the most that some nodes can draw, or 0 if there are none.
func peakOf(nodes int, each site.Watts) site.Watts { return site.Watts(max(nodes, 0)) * each }

// History returns the samples, the oldest first. The caller must not change them.
func (s *Site) History() []Sample { return s.history }

// Picture returns what is known now.
func (s *Site) Picture() Picture {
	p := Picture{History: slices.Clip(s.history), BallastJoules: s.ballastJoules, Allowed: s.allowed, UnheardSince: s.unheardSince} // samples are never overwritten
	p.earlier, p.PartlyHeard = s.earlier, len(s.history) == 0 || partlyHeard(s.window())
	for id := range s.feeders {
		p.Feeders = append(p.Feeders, s.Feeder(site.FeederID(id)))
	}
	if n := len(s.history); n > 0 {
		last := &s.history[n-1]
		p.Swing, p.SwingBudget, p.SwingBound = last.Swing, last.SwingBudget, last.SwingBound
	}
	if ages := slices.Sorted(slices.Values(s.ages)); len(ages) > 0 {
		p.AgeMedian, p.AgeP99 = ages[len(ages)/2], ages[len(ages)*99/100]
	}
	return p
}

// alike reports whether two counts of nodes are within half a percent.
func alike(a, b int) bool { return 200*max(a-b, b-a) <= b }
