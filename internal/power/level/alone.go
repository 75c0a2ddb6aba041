package level

import (
	"math"

	"splay/internal/base/site"
)

// Each of K feeders has 1/K of the swing budget, but 1/√K of the wobble and of every slow drift. So on a
// site of many feeders a band is narrower than what its feeder does by chance, and to hold its bottom would
// burn ballast against dips that cancel in the site's sum. There the bottom is at most
//
//	the feeder's mean − Steady × aloneDepth × its own U
//
// which no earlier high can lift. The leader lowers Steady when the dips do not cancel. A stall is common
// to all feeders, so its alarm brings the band's bottom back without waiting for the leader.
type alone struct {
	// mean is of the jobs' draw with no ballast. It falls with running, their summed peak, but
	// does not rise with it, since the band may leave new jobs only the watts of the old ones.
	mean, running float64
	seconds       float64 // for which it has been taken
	// dip is how far that draw is under its mean now, in watts.
	dip float64
}

// many goes from 0 to 1 as the site comes to have so many feeders that their bands are too narrow.
func (r *round) many() float64 {
	return clamp((r.budget/max(r.width, 1)-fewFeeders)/(manyFeeders-fewFeeders), 0, 1)
}

// common returns the part of its surprises for which a feeder keeps room under a top that is holding its jobs
// down. Those of K feeders add up to only √K times as much, and room for all would leave the band none to rise by.
func (r *round) common(holding float64) float64 {
	return mix(1, math.Sqrt(r.Part), r.many()*r.Steady*holding)
}

// chanceDip returns how deep the feeder's draw may dip with no sign that the site's does.
func (r *round) chanceDip() float64 { return r.Steady * aloneDepth * site.Unit(r.localSquares) }

// lower returns the bottom to hold in place of the band's. The mean starts again while the band holds none.
func (a *alone) lower(r *round, bottom, alarm float64, held bool) float64 {
	if a.seconds += r.elapsed; !held {
		a.seconds = 0
	}
	natural := r.measured - r.ballast - r.fixed
	a.mean, a.running = a.mean*min(r.running/max(a.running, 1), 1), r.running
	a.mean += (natural - a.mean) * weight(r.elapsed, min(a.seconds/2, aloneMemoryS)) * mix(1, 1-alarm, min(a.seconds, 1))
	a.dip = a.mean - natural
	return mix(bottom, min(bottom, r.fixed+r.idleBallast+a.mean-r.chanceDip()), r.many()*(1-alarm))
}
