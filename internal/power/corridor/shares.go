package corridor

import (
	"math"
	"slices"

	"splay/internal/base/site"
)

// A sealed site's least draws rest on the allocations, and those follow the feeders' shares. So the shares cannot follow the jobs'
// draws from second to second. They follow the accelerators that have a job, by weights that the leader moves one clearance at a time.
//
// Every accelerator of a feeder, idle or not, has the same part of its range as its allocation. A busy one can have
// more, but that takes up the corridor's width. So for its jobs to compute at some level, a feeder needs the part
//
//	max(level × Busy ÷ Range, level − Width ÷ Busy)
//
// The weights aim at the highest level that all the feeders can have together.

const (
	// The weights stay as they are until some feeder would gain worthMoving of its share.
	worthMoving = 0.05
	// They have arrived once none would gain arrived of it.
	arrived = 0.005
)

// Lendable returns the watts of loans that a corridor which stands still has the width for, beside some overshoot.
func Lendable(bounds []Bound, overshoot site.Watts) site.Watts {
	const lendableWidth = 0.9
	return max(part(lendableWidth, Narrowest(bounds))-overshoot, 1)
}

// FeederUse is what a sealed feeder's share is for, in watts above the floors and beside the protected jobs.
type FeederUse struct {
	// Range is what all its accelerators could use, and Busy what those with a job could. Most is what its own cap allows.
	Range, Busy, Most float64
	// Least is what its jobs were admitted on, and Bound is its part of the narrowest bound.
	Least, Bound float64
	// Unused is what its silent nodes' allocations hold beyond their jobs' needs. The share must have that beside Least.
	Unused float64
	// Weight is its present one, from 0 to 1.
	Weight float64
}

// partAt returns the part of its range that the feeder needs at a height. That runs through the levels
// up to 1, and then through the parts that even the idle feeders can have.
func (f *FeederUse) partAt(height float64) float64 {
	level, part := min(height, 1), height-1
	if f.Busy > 0 {
		part = max(part, level*f.Busy/max(f.Range, f.Busy), level-busyWidth*f.Bound/f.Busy)
		part = max(part, (min(level*f.Busy, f.Least)+f.Unused)/max(f.Range, f.Busy))
	}
	return max(part, 0)
}

// fill returns each feeder's part at the highest height, up to top, that some watts are enough for.
func fill(feeders []FeederUse, watts, top float64, partAt func(f *FeederUse, height float64) float64) []float64 {
	const steps = 1 << 30
	parts := make([]float64, len(feeders))
	fits := func(step int) bool {
		sum := 0.0
		for i := range feeders {
			f := &feeders[i]
			parts[i] = min(partAt(f, top*float64(step)/steps), f.Most/max(f.Range, 1))
			sum += parts[i] * f.Range
		}
		return sum <= watts
	}
	fits(highest(0, steps, fits))
	return parts
}

// Reweigh returns the next weights of feeders that share some watts, or nil if they are to stay. No feeder's part
// falls by more than the clearance. moving says that the last call returned some.
func Reweigh(feeders []FeederUse, watts, clearance float64, moving bool) []float64 {
	var weighted float64
	for _, f := range feeders {
		weighted += f.Weight * f.Range
	}
	has := fill(feeders, watts, max(watts/max(weighted, 1), 1), func(f *FeederUse, height float64) float64 { return f.Weight * height })
	goal := fill(feeders, watts, 2, (*FeederUse).partAt)

	way, due := 1.0, false
	for i, f := range feeders {
		gain := (goal[i] - has[i]) * f.Range
		urged := moving || has[i]*f.Range < f.Least+f.Unused
		due = due || gain > worthMoving*goal[i]*f.Range || urged && gain > arrived*goal[i]*f.Range
		if has[i]-goal[i] > clearance && f.Range > 0 {
			way = min(way, (has[i]-min(has[i], 1)+clearance)/(has[i]-goal[i]))
		}
	}
	if !due {
		return nil
	}
	weights := make([]float64, len(feeders))
	for i := range weights {
		weights[i] = has[i] + way*(goal[i]-has[i])
	}
	top := math.Max(slices.Max(weights), math.SmallestNonzeroFloat64)
	for i := range weights {
		weights[i] /= top
	}
	return weights
}
