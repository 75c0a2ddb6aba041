package telemetry

import (
	"slices"

	"splay/internal/base/site"
	"splay/internal/power/level"
)

const (
	// The measured draw wanders even where no job swings. Sensors' noise is allowed for by
	// a least U, in which each job swings by noiseShare of the way from floor to peak;
	// nodes that come and go are allowed for by a least bound of driftShare of the draw.
	noiseShare = 0.05
	driftShare = 0.01
)

// Limits are what the operator has set. Each is 0 if there is none.
type Limits struct {
	Cap, CapInForce site.Watts
	Swing           site.Watts // in place of 3 U
}

// load is what the running jobs add up to.
type load struct {
	peak site.Watts
	// squares, spans and startSquares are as in level.Summary.
	squares, spans, startSquares float64
}

func (a load) plus(b load) load {
	return load{a.peak + b.peak, a.squares + b.squares, a.spans + b.spans, a.startSquares + b.startSquares}
}

// swing returns the swing in the window that ends with the last sample, its budget, and its bound:
//
//	bound = budget + the deepest fall in the jobs' peak + the change in the cap
//
// The budget is the ramp's, with U at its highest in the window.
// If a job started in the window, every job counts as swinging from floor to peak at least.
// The other two terms are swing that no scheduler can prevent.
func swing(history []Sample, limit site.Watts) (swing, budget, bound site.Watts) {
	last := history[len(history)-1]
	low, high, leastCap, mostCap := last.Draw, last.Draw, last.ordered, last.ordered
	var squares, startSquares, noise float64
	var fall site.Watts
	leastPeak, started := last.load.peak, false
	for _, s := range slices.Backward(history) {
		if last.At.Sub(s.At) > SwingWindow || s.Returning && !last.Returning {
			break
		}
		if started = started || s.started; !alike(s.Nodes, last.Nodes) {
			continue
		}
		low, high = min(low, s.Draw), max(high, s.Draw)
		leastCap, mostCap = min(leastCap, s.ordered), max(mostCap, s.ordered, s.Cap)
		squares, startSquares = max(squares, s.load.squares), max(startSquares, s.load.startSquares)
		noise = max(noise, noiseShare*noiseShare*s.load.spans)
		leastPeak = min(leastPeak, s.load.peak)
		fall = max(fall, s.load.peak-leastPeak)
	}
	if started {
		squares = max(squares, startSquares)
	}
	budget = site.Watts(level.Budget(limit, squares))
	if bound = budget; limit == 0 {
		bound = max(budget, site.Watts(level.Budget(0, noise)), site.Watts(driftShare*float64(high)))
	}
	return high - low, budget, bound + fall + mostCap - leastCap
}
