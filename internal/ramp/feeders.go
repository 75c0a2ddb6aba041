package ramp

import (
	"cmp"
	"slices"
	"time"

	"splay/internal/lease"
	"splay/internal/site"
	"splay/internal/wire"
)

// feeders holds the latest telemetry from each allocator of each feeder, and its sum.
type feeders struct {
	all   []wire.Telemetry
	sum   wire.Telemetry
	first site.Time // of the first telemetry
	draws history
	// nodes is how many the sum has lately been of, and changed is since when.
	nodes   int
	changed site.Time
	level   float64 // the mean of sum's over levelMemory
}

// levelMemory is several cycles of a job, so that the mean level carries no rhythm.
const levelMemory = 8 * time.Second

// moved is how far behind another allocator's telemetry of the same feeder an
// allocator's may fall before it is taken to serve that feeder no longer.
const moved = 500 * time.Millisecond

// observe takes telemetry in any order. A feeder that is silent counts as it last
// was, since a sum that lacked it would give its part of the budget to the others.
func (f *feeders) observe(t *wire.Telemetry) {
	replaces := func(next, old *wire.Telemetry) bool {
		return old.Feeder == next.Feeder && (old.From == next.From && old.At <= next.At || next.At.Sub(old.At) > moved)
	}
	f.all = slices.DeleteFunc(f.all, func(old wire.Telemetry) bool { return t.At.Sub(old.At).Abs() > staleAfter })
	if slices.ContainsFunc(f.all, func(known wire.Telemetry) bool { return known.At > t.At && replaces(&known, t) }) {
		return
	}
	f.all = slices.DeleteFunc(f.all, func(old wire.Telemetry) bool { return replaces(t, &old) })
	f.first = cmp.Or(f.first, t.At)
	f.all = append(f.all, *t)
	f.all[len(f.all)-1].Reports, f.all[len(f.all)-1].Meters = nil, nil

	if f.sum.Level.Running > 0 {
		f.level = cmp.Or(f.level, f.sum.Level.Offered)
		f.level += (f.sum.Level.Offered - f.level) * min(t.At.Sub(f.sum.At).Abs().Seconds()/levelMemory.Seconds(), 1)
	}
	f.sum = wire.Telemetry{At: t.At}
	// Jobs that were counted twice while their nodes moved would widen every band for a minute.
	var serving [lease.MaxFeeders]*wire.Telemetry
	for i := range f.all {
		one := &f.all[i]
		f.sum.Draw += one.Draw
		f.sum.Nodes += one.Nodes
		if most := &serving[one.Feeder%lease.MaxFeeders]; *most == nil || one.Nodes >= (*most).Nodes {
			*most = one
		}
	}
	for i := range f.all {
		if serving[f.all[i].Feeder%lease.MaxFeeders] != &f.all[i] {
			continue
		}
		one, sum := &f.all[i].Level, &f.sum.Level
		sum.Offered += one.Offered * float64(one.Running)
		sum.Lowest += cmp.Or(one.Lowest, one.Expected)
		sum.Running += one.Running
		sum.Swings += one.Swings
		sum.Squares += one.Squares
		sum.Spans += one.Spans
		sum.StartSquares += one.StartSquares
	}
	f.sum.Level.Offered /= max(float64(f.sum.Level.Running), 1)
	// While nodes move between allocators, some are counted twice or not at all.
	if missing := f.nodes - f.sum.Nodes; max(missing, -missing) > f.nodes/500 {
		f.nodes, f.changed = f.sum.Nodes, t.At
	}
	if t.At.Sub(f.changed).Abs() > 2*moved {
		f.draws.add(t.At, f.sum.Draw)
	}
}

// extremes sums the feeders' own lowest and highest draws. While a feeder's nodes move,
// both allocators report the whole feeder's, so only one of them counts.
func (f *feeders) extremes(feeders int) (lowest, highest site.Watts) {
	for feeder := range feeders {
		own := f.of(site.FeederID(feeder)).Level
		lowest, highest = lowest+cmp.Or(own.Lowest, own.Expected), highest+cmp.Or(own.Highest, own.Expected)
	}
	return lowest, highest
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
