package ramp

import (
	"cmp"
	"slices"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/level"
	"splay/internal/power/wire"
)

const (
	// levelMemory is several cycles of a job, so that the mean level carries no rhythm.
	levelMemory = 8 * time.Second
	// moved is how far behind another allocator's telemetry of the same feeder an
	// allocator's may fall before it is taken to serve that feeder no longer.
	moved = 500 * time.Millisecond
	// sumEvery is how often the feeders are added up. That visits every one, so doing it
	// for each telemetry would cost the square of their number.
	sumEvery = 50 * time.Millisecond
	// A site is steady while its dips have lately been under steadyDip of the budget, and not at all from unsteadyDip.
	steadyDip, unsteadyDip = 0.4, 0.56
	// A dip is remembered as deepestDip at most, which outlasts the cycle of a slow lock.
	deepestDip = 1.4
)

// feeders holds the latest telemetry from each allocator of each feeder, and its sum.
type feeders struct {
	words  [][]wire.Telemetry // by feeder
	latest site.Time          // of the last telemetry to arrive
	first  site.Time          // of the first

	sum   wire.Telemetry
	stale bool // telemetry has arrived since sum was worked out

	sampled site.Time // when the fields below were last moved
	draws   history
	// added is of the sum that draws last took.
	added struct {
		nodes       int
		draw, fixed site.Watts
	}
	dipped float64 // the deepest recent sum of the feeders' dips, as a part of the budget
	// nodes is how many the sum has lately been of, and changed is since when.
	nodes   int
	changed site.Time
	reach   float64 // as in level.Summary, of the whole site
	level   float64 // the mean of the sum's over levelMemory
}

// observe takes telemetry in any order. A feeder that is silent counts as it last
// was, since a sum that lacked it would give its part of the budget to the others.
func (f *feeders) observe(t *wire.Telemetry, limit site.Watts) {
	replaces := func(next, old *wire.Telemetry) bool {
		return old.From == next.From && old.At <= next.At || next.At.Sub(old.At) > moved || old.At.Sub(next.At) > staleAfter
	}
	f.words = append(f.words, make([][]wire.Telemetry, max(int(t.Feeder)+1-len(f.words), 0))...)
	word := *t
	word.Reports, word.Meters = nil, nil
	// An allocator that is taking a feeder over waits to be told the last one's extremes.
	if last := &f.of(t.Feeder).Level; word.Level.Highest == 0 && word.Level.Running > 0 {
		word.Level.Lowest, word.Level.Highest = last.Lowest, last.Highest
	}
	words := slices.DeleteFunc(f.words[t.Feeder], func(old wire.Telemetry) bool { return replaces(t, &old) })
	if f.words[t.Feeder] = words; slices.ContainsFunc(words, func(known wire.Telemetry) bool { return replaces(&known, t) }) {
		return
	}
	f.words[t.Feeder] = append(words, word)
	f.first, f.latest, f.stale = cmp.Or(f.first, t.At), t.At, true
	if elapsed := t.At.Sub(f.sampled).Abs(); elapsed >= sumEvery {
		f.sample(t.At, min(elapsed, levelMemory), t.Level.Apart, limit)
	}
}

// total returns the sum of the feeders' latest telemetry.
func (f *feeders) total() *wire.Telemetry {
	if !f.stale {
		return &f.sum
	}
	f.sum, f.stale = wire.Telemetry{At: f.latest}, false
	sum := &f.sum.Level
	for id := range f.words {
		f.words[id] = slices.DeleteFunc(f.words[id], func(old wire.Telemetry) bool { return f.latest.Sub(old.At).Abs() > staleAfter })
		for i := range f.words[id] {
			f.sum.Draw += f.words[id][i].Draw
			f.sum.Nodes += f.words[id][i].Nodes
		}
		// Jobs that were counted twice while their nodes moved would widen every band for a minute.
		one := &f.of(site.FeederID(id)).Level
		sum.Offered += one.Offered * float64(one.Running)
		sum.Lowest += cmp.Or(one.Lowest, one.Expected)
		sum.Highest += one.Highest
		sum.Ballast += one.Ballast
		sum.Held += one.Held
		sum.Afforded += one.Afforded
		sum.Fixed += one.Fixed
		sum.Deviation += one.Deviation
		sum.Dip += one.Dip
		sum.Returning += one.Returning
		sum.Reach += one.Reach
		sum.Running += one.Running
		sum.Swings += one.Swings
		sum.Squares += one.Squares
		sum.Spans += one.Spans
		sum.StartSquares += one.StartSquares
		sum.Swinging = sum.Swinging || one.Swinging
		sum.PlainlySwinging = sum.PlainlySwinging || one.PlainlySwinging
		sum.Jobs += one.Jobs
		sum.ShownJobs += one.ShownJobs
	}
	sum.Offered /= max(float64(sum.Running), 1)
	return &f.sum
}

// sample adds the present sum to what is remembered. apart is the figure that a feeder was last told.
func (f *feeders) sample(at site.Time, elapsed time.Duration, apart float64, limit site.Watts) {
	sum := f.total()
	if f.sampled = at; sum.Level.Running > 0 {
		f.level = cmp.Or(f.level, sum.Level.Offered)
		f.level += (sum.Level.Offered - f.level) * elapsed.Seconds() / levelMemory.Seconds()
	}
	f.reach = level.Reach(f.reach, float64(sum.Level.Deviation), elapsed.Seconds())
	dip := float64(sum.Level.Dip) / max(level.Budget(limit, sum.Level.Squares), 1)
	f.dipped = level.Reach(f.dipped, min(max(dip, 0), deepestDip), elapsed.Seconds())
	if at.Sub(f.first) < 2*moved { // a new leader goes on from the last one's figure
		f.reach = max(f.reach, (1-apart)*float64(sum.Level.Reach))
	}
	// While nodes move between allocators, some are counted twice or not at all.
	if missing := f.nodes - sum.Nodes; max(missing, -missing) > f.nodes/500 {
		f.nodes, f.changed = sum.Nodes, at
	}
	// Power that is returning is outside the budget, so no start waits for it to be forgotten.
	if 2*sum.Level.Returning > sum.Level.Running && sum.Level.Running > 0 {
		f.draws = history{}
	}
	if at.Sub(f.changed).Abs() > 2*moved {
		// What nodes draw with no job as they come back is no rise that starts must wait for.
		if sum.Nodes > f.added.nodes {
			f.draws.shift(max(min(sum.Draw-f.added.draw, sum.Level.Fixed-f.added.fixed), 0))
		}
		f.draws.add(at, sum.Draw)
		f.added.nodes, f.added.draw, f.added.fixed = sum.Nodes, sum.Draw, sum.Level.Fixed
	}
}

// apart returns the part of the feeders' wobbles that cancels in their sum.
func (f *feeders) apart() float64 {
	if len(f.words) < 2 {
		return 0
	}
	return max(1-f.reach/max(float64(f.total().Level.Reach), 1), 0)
}

// steady returns level.Steering.Steady.
func (f *feeders) steady() float64 {
	return min(max((unsteadyDip-f.dipped)/(unsteadyDip-steadyDip), 0), 1)
}

// of returns the telemetry of the allocator that serves the most of a feeder, or the zero Telemetry.
func (f *feeders) of(feeder site.FeederID) *wire.Telemetry {
	most := &wire.Telemetry{}
	for i := 0; int(feeder) < len(f.words) && i < len(f.words[feeder]); i++ {
		if t := &f.words[feeder][i]; t.Nodes >= most.Nodes {
			most = t
		}
	}
	return most
}
