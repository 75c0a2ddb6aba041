package telemetry

import (
	"cmp"
	"slices"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/level"
)

// capStep is a change of one cap between two samples, as far as the jobs can tell.
type capStep struct {
	which     int // 0 for the site's, or a feeder's id plus 1
	low, high site.Watts
}

// capSteps returns the changes of the caps since the last sample.
func (s *Site) capSteps(limits *Limits) (steps []capStep) {
	change := func(which int, old, next, need site.Watts) {
		if old, next = min(cmp.Or(old, need), need), min(cmp.Or(next, need), need); old != next {
			steps = append(steps, capStep{which, min(old, next), max(old, next)})
		}
	}
	var all site.Watts
	for id, f := range limits.Feeders {
		need := level.Need(f.Floors, s.Feeder(site.FeederID(id)).want)
		if all += need; id < len(s.limits.Feeders) {
			change(id+1, s.limits.Feeders[id].Cap, f.Cap, need)
		}
	}
	if len(s.history) > 0 {
		change(0, s.limits.Cap, limits.Cap, all)
	}
	return steps
}

// capRange is how far some steps of one cap can have moved the draw: their sum, up to the highest cap less the lowest.
type capRange struct{ sum, low, high site.Watts }

func (r capRange) watts() site.Watts { return min(r.sum, r.high-r.low) }

// capRanges has a range for each cap that has moved.
type capRanges map[int]capRange

// add takes a sample's steps, and returns how much further the caps can then have moved the draw.
func (ranges capRanges) add(s *Sample) site.Watts {
	further := s.capsMoved
	for _, step := range s.capSteps {
		old, known := ranges[step.which]
		if !known {
			old.low, old.high = step.low, step.low
		}
		next := capRange{old.sum + step.high - step.low, min(old.low, step.low), max(old.high, step.high)}
		ranges[step.which], further = next, further+next.watts()-old.watts()
	}
	return further
}

// capsMovedBy returns what each sample adds to the ranges of the samples after it, so that the sum from any sample on is
// the allowance from then on. The samples around a return of power have ranges of their own, since the swing leaves them out.
func capsMovedBy(samples []Sample) []site.Watts {
	moved, ranges, aroundReturn := make([]site.Watts, len(samples)), capRanges{}, capRanges{}
	var returned *Sample
	for i := range slices.Backward(samples) {
		s := &samples[i]
		if s.Returning {
			returned = s
		}
		if returned != nil && returned.At.Sub(s.At) <= leaseTakes+2*time.Second {
			moved[i] = aroundReturn.add(s)
		} else {
			moved[i] = ranges.add(s)
		}
	}
	return moved
}
