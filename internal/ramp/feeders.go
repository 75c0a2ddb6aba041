package ramp

import (
	"cmp"
	"slices"
	"time"

	"splay/internal/site"
	"splay/internal/wire"
)

// feeders holds the latest telemetry from each allocator of each feeder, and its sum.
type feeders struct {
	all   []wire.Telemetry
	sum   wire.Telemetry
	level float64 // the mean of sum's over levelMemory
	// nodes is how many the sum has lately been of, and changed is since when.
	nodes   int
	changed site.Time
}

// levelMemory is several cycles of a job, so that the mean level carries no rhythm.
const levelMemory = 8 * time.Second

// moved is how far behind the others an allocator's telemetry may fall before
// it is taken to serve that feeder no longer.
const moved = 500 * time.Millisecond

// observe takes telemetry, and reports whether the sum can be trusted: while
// nodes move between allocators, some are counted twice or not at all.
func (f *feeders) observe(t *wire.Telemetry) bool {
	f.all = slices.DeleteFunc(f.all, func(old wire.Telemetry) bool {
		return old.From == t.From && old.Feeder == t.Feeder || t.At.Sub(old.At).Abs() > moved
	})
	f.all = append(f.all, *t)
	f.all[len(f.all)-1].Reports, f.all[len(f.all)-1].Meters = nil, nil

	if f.sum.Level.Running > 0 {
		f.level = cmp.Or(f.level, f.sum.Level.Level)
		f.level += (f.sum.Level.Level - f.level) * min(t.At.Sub(f.sum.At).Abs().Seconds()/levelMemory.Seconds(), 1)
	}
	f.sum = wire.Telemetry{At: t.At}
	for i := range f.all {
		one, sum := &f.all[i], &f.sum
		sum.Nodes += one.Nodes
		sum.Draw += one.Draw
		sum.Level.Level += one.Level.Level * float64(one.Level.Running)
		sum.Level.Line += one.Level.Line
		sum.Level.Expected += one.Level.Expected
		sum.Level.Fixed += one.Level.Fixed
		sum.Level.Returning += one.Level.Returning
		sum.Level.Running += one.Level.Running
		sum.Level.Swings += one.Level.Swings
		sum.Level.Squares += one.Level.Squares
		sum.Level.Spans += one.Level.Spans
		sum.Level.StartSquares += one.Level.StartSquares
	}
	f.sum.Level.Level /= max(float64(f.sum.Level.Running), 1)
	if missing := f.nodes - f.sum.Nodes; max(missing, -missing) > f.nodes/500 {
		f.nodes, f.changed = f.sum.Nodes, t.At
	}
	return t.At.Sub(f.changed).Abs() > 2*moved
}

// part returns the feeder's part of the running accelerators, or an even part
// of count feeders if none runs.
func (f *feeders) part(feeder site.FeederID, count int) float64 {
	if f.sum.Level.Running == 0 {
		return 1 / float64(count)
	}
	var running site.Watts
	for i := range f.all {
		if f.all[i].Feeder == feeder {
			running += f.all[i].Level.Running
		}
	}
	return float64(running) / float64(f.sum.Level.Running)
}
