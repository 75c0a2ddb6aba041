package telemetry

import (
	"cmp"
	"slices"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/level"
	"splay/internal/power/wire"
)

// mostSteps is how many steps of caps are handed to the next leader one by one. They share a datagram with the feeders' advice.
const mostSteps = 512

// caps lists the caps as wire.CapStep numbers them.
func (l *Limits) caps() []site.Watts {
	caps := append(make([]site.Watts, 0, 1+len(l.Feeders)), l.Cap)
	for _, f := range l.Feeders {
		caps = append(caps, f.Cap)
	}
	return caps
}

// capSteps returns the cuts of the caps since the last sample, which may be a recent leader's.
func (s *Site) capSteps(at site.Time, limits *Limits) (steps []wire.CapStep) {
	if n := len(s.earlier); len(s.history) == 0 && (n == 0 || at.Sub(s.earlier[n-1].At) > SwingWindow) {
		return nil
	}
	change := func(which int, next, need site.Watts) {
		if which >= len(s.caps) {
			return
		}
		from, to := min(cmp.Or(s.caps[which], need), need), min(cmp.Or(next, need), need)
		if to < from { // the draw rises to a raised cap by the budget
			steps = append(steps, wire.CapStep{Cap: which, Low: to, High: from})
		}
	}
	var all site.Watts
	for id, f := range limits.Feeders {
		need := level.Need(f.Floors, s.Feeder(site.FeederID(id)).want)
		all += need
		change(id+1, f.Cap, need)
	}
	change(0, limits.Cap, all)
	return steps
}

// capRange is how far some steps of one cap can have moved the draw: their sum, up to the highest cap less the lowest.
type capRange struct{ sum, low, high site.Watts }

func (r capRange) watts() site.Watts { return min(r.sum, r.high-r.low) }

// capRanges has a range for each cap that has moved.
type capRanges map[int]capRange

// add takes a step, and returns how much further the caps can then have moved the draw.
func (ranges capRanges) add(step wire.CapStep) site.Watts {
	old, known := ranges[step.Cap]
	if !known {
		old.low, old.high = step.Low, step.Low
	}
	next := capRange{old.sum + step.High - step.Low, min(old.low, step.Low), max(old.high, step.High)}
	ranges[step.Cap] = next
	return next.watts() - old.watts()
}

// capMoves are a sample's changes of the caps, as in wire.Second.
type capMoves struct {
	steps []wire.CapStep
	moved site.Watts
}

// widening returns the steps of each sample that widen the ranges of the samples after it, since no others add to any
// later allowance. The samples around a return of power have ranges of their own, because the swing leaves them out.
func widening(samples []Sample) []capMoves {
	moves, all, aroundReturn, kept := make([]capMoves, len(samples)), capRanges{}, capRanges{}, 0
	var returned *Sample
	for i := range slices.Backward(samples) {
		s, m, ranges := &samples[i], &moves[i], all
		if s.Returning {
			returned = s
		}
		if returned != nil && returned.At.Sub(s.At) <= leaseTakes+2*time.Second {
			ranges = aroundReturn
		}
		m.moved = s.capsMoved
		for _, step := range s.capSteps {
			if further := ranges.add(step); further > 0 && kept < mostSteps {
				m.steps, kept = append(m.steps, step), kept+1
			} else {
				m.moved += further
			}
		}
	}
	return moves
}
