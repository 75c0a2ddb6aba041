// Package telemetry is the leader's picture of the site. All of it is late, and
// says how late. It informs people and the slow loops; nothing is throttled on it.
package telemetry

import (
	"slices"
	"time"

	"splay/internal/level"
	"splay/internal/site"
	"splay/internal/wire"
)

const (
	// Interval is how often Sample should be called.
	Interval = 100 * time.Millisecond
	// History is how far back a Picture goes.
	History = 5 * time.Minute
	// SwingWindow is the time over which the swing is taken.
	SwingWindow = level.Window

	// An allocator that has fallen this far behind a feeder's latest word has
	// handed its nodes on, and would be counted twice.
	superseded    = 250 * time.Millisecond
	keepAges      = 4096
	longestBridge = time.Second
)

// Site gathers telemetry.
type Site struct {
	feeders       [][]word // by feeder, the latest from each of its allocators
	lowest        []lowest // by feeder
	history       []Sample
	ages          []time.Duration // a ring
	heard         int
	jobs          map[site.JobID]*job
	started       bool // a job has, since the last sample
	ballastJoules float64
}

type word struct {
	from site.ControllerID
	Feeder
}

// Feeder is the latest word of one feeder.
type Feeder struct {
	At            site.Time // 0 if none has come
	Nodes         int       // that are being served
	Draw, Granted site.Watts
	// Level is the limit of a computing accelerator, as a part of its peak.
	Level float64
	// Lag is that of the loop between the nodes and their allocator.
	Lag time.Duration
	// Line is the most that the feeder is meant to draw, and Expected is what
	// its jobs were predicted to.
	Line, Expected site.Watts
	// Returning, Ballast and Relief are as in level.Summary.
	Returning, Ballast, Relief site.Watts
	load                       load
}

// Sample is the whole site at one instant, as measured by its nodes.
type Sample struct {
	At            site.Time
	Nodes         int // that it covers
	Draw, Granted site.Watts
	Line          site.Watts // the sum of the feeders' lines
	Ballast       site.Watts // the part of Draw that does no work
	// Returning reports that power is coming back, after a start or an outage or under a raised cap.
	Returning bool
	// Cap is the one in force; 0 if none is.
	Cap site.Watts
	// Swing is the highest draw less the lowest in the SwingWindow up to At, among the samples
	// that cover as many nodes. The window begins anew once power has returned.
	// SwingBudget is what the ramp keeps it to, and SwingBound is what is promised of it.
	Swing, SwingBudget, SwingBound site.Watts

	ordered site.Watts // the cap as last ordered
	load    load
	started bool // a job has, since the sample before
}

// Picture is a copy of what a Site knows. Any goroutine may read it.
type Picture struct {
	Feeders []Feeder
	// History has a sample about every Interval, the oldest first.
	History []Sample
	// Swing, SwingBudget and SwingBound are those of the last sample.
	Swing, SwingBudget, SwingBound site.Watts
	// BallastJoules is the energy of ballast in all the time that the Site has heard of.
	BallastJoules float64
	// AgeMedian and AgeP99 are of recent telemetry, on arrival.
	AgeMedian, AgeP99 time.Duration
}

// New returns a Site that has heard nothing.
func New() *Site { return &Site{jobs: map[site.JobID]*job{}} }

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
	}

	for len(s.feeders) <= int(t.Feeder) {
		s.feeders, s.lowest = append(s.feeders, nil), append(s.lowest, lowest{})
	}
	words := s.feeders[t.Feeder]
	if slices.ContainsFunc(words, func(w word) bool { return w.At.Sub(t.At) > superseded || w.from == t.From && w.At > t.At }) {
		return
	}
	for _, w := range words {
		if w.from == t.From {
			// Lost telemetry is bridged for a moment. Nothing is known of a longer silence.
			s.ballastJoules += float64(w.Ballast+t.Level.Ballast) / 2 * min(t.At.Sub(w.At), longestBridge).Seconds()
		}
	}
	words = slices.DeleteFunc(words, func(w word) bool { return w.from == t.From || t.At.Sub(w.At) > superseded })
	s.feeders[t.Feeder] = append(words, word{t.From, Feeder{
		t.At, t.Nodes, t.Draw, t.Granted, t.Level.Level, t.Level.Lag, t.Level.Line, t.Level.Expected, t.Level.Returning, t.Level.Ballast, t.Level.Relief,
		load{t.Level.Running, t.Level.Squares, t.Level.Spans, t.Level.StartSquares},
	}})
	s.lowest[t.Feeder].add(t.At, s.Feeder(t.Feeder).Level)
}

// Feeder sums up what a feeder's allocators last said.
func (s *Site) Feeder(id site.FeederID) Feeder {
	var sum Feeder
	if int(id) >= len(s.feeders) {
		return sum
	}
	most := -1
	for _, w := range s.feeders[id] {
		if w.Nodes > most {
			most, sum.At, sum.Level, sum.Lag = w.Nodes, w.At, w.Level, w.Lag
		}
		sum.Nodes += w.Nodes
		sum.Draw += w.Draw
		sum.Granted += w.Granted
		sum.Line += w.Line
		sum.Expected += w.Expected
		sum.Returning += w.Returning
		sum.Ballast += w.Ballast
		sum.Relief += w.Relief
		sum.load = sum.load.plus(w.load)
	}
	return sum
}

// AllocateLag returns the longest of the feeders' lags.
func (s *Site) AllocateLag() (lag time.Duration) {
	for id := range s.feeders {
		lag = max(lag, s.Feeder(site.FeederID(id)).Lag)
	}
	return lag
}

// Sample adds the feeders' latest words to the history. It does not if nothing
// is new, or if the words do not add up to the nodes that are alive, as while
// nodes start or change allocators.
func (s *Site) Sample(feeders []site.FeederID, alive int, limits Limits) (Sample, bool) {
	sample := Sample{Cap: limits.CapInForce, ordered: limits.Cap, started: s.started}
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
		sample.Line += f.Line
		sample.Ballast += f.Ballast
		returning, sample.load = returning+f.Returning, sample.load.plus(f.load)
	}
	sample.Returning = returning > sample.load.peak/10
	// The feeders speak at different moments, so their sum is of the mean one.
	sample.At = latest
	for _, id := range feeders {
		sample.At = sample.At.Add(-min(latest.Sub(s.Feeder(id).At), Interval) / time.Duration(len(feeders)))
	}
	if latest == 0 || !alike(sample.Nodes, alive) || len(s.history) > 0 && sample.At <= s.history[len(s.history)-1].At {
		return Sample{}, false
	}
	for len(s.history) > 0 && sample.At.Sub(s.history[0].At) > History {
		s.history = s.history[1:]
	}
	s.history, s.started = append(s.history, sample), false
	last := &s.history[len(s.history)-1]
	last.Swing, last.SwingBudget, last.SwingBound = swing(s.history, limits.Swing)
	return *last, true
}

// Picture returns what is known now.
func (s *Site) Picture() Picture {
	p := Picture{History: slices.Clip(s.history), BallastJoules: s.ballastJoules} // samples are never overwritten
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
