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
	draws history
	level float64 // the mean of sum's over levelMemory
}

// levelMemory is several cycles of a job, so that the mean level carries no rhythm.
const levelMemory = 8 * time.Second

// moved is how far behind the others an allocator's telemetry may fall before
// it is taken to serve that feeder no longer.
const moved = 500 * time.Millisecond

func (f *feeders) observe(t *wire.Telemetry) {
	f.all = slices.DeleteFunc(f.all, func(old wire.Telemetry) bool {
		return old.From == t.From && old.Feeder == t.Feeder || t.At.Sub(old.At).Abs() > moved
	})
	f.all = append(f.all, *t)
	f.all[len(f.all)-1].Reports, f.all[len(f.all)-1].Meters = nil, nil

	if f.sum.Level.Running > 0 {
		f.level = cmp.Or(f.level, f.sum.Level.Offered)
		f.level += (f.sum.Level.Offered - f.level) * min(t.At.Sub(f.sum.At).Abs().Seconds()/levelMemory.Seconds(), 1)
	}
	f.sum = wire.Telemetry{At: t.At}
	for i := range f.all {
		one, sum := &f.all[i].Level, &f.sum.Level
		sum.Offered += one.Offered * float64(one.Running)
		f.sum.Draw += f.all[i].Draw
		sum.Highest += cmp.Or(one.Highest, one.Expected)
		sum.Lowest += cmp.Or(one.Lowest, one.Expected)
		sum.Running += one.Running
		sum.Swings += one.Swings
		sum.Squares += one.Squares
		sum.Spans += one.Spans
		sum.StartSquares += one.StartSquares
	}
	f.sum.Level.Offered /= max(float64(f.sum.Level.Running), 1)
	f.draws.add(t.At, f.sum.Draw)
}

// of returns the telemetry of the allocator that serves the most of a feeder.
func (f *feeders) of(feeder site.FeederID) (most wire.Telemetry) {
	for i := range f.all {
		if t := &f.all[i]; t.Feeder == feeder && t.Nodes >= most.Nodes {
			most = *t
		}
	}
	return most
}
