package level

import (
	"cmp"
	"math"
)

// An undershoot is how far the draw has lately gone under the bottom that the feeder was filling to. The fill goes by
// the jobs' exchanges, so it misses the dips between micro-batches, and the first moments of an edge that comes early.
// The band's margin is enough for those on most feeders. Where it is not, they show here before they fall together:
//
//   - Unless the feeder is coarse, the band is narrowed, and its top is lowered, which costs little speed
//     and saves much of the ballast that the narrowing would burn.
//   - A band that is climbing is filled higher by as much instead. It rises only as its lows do, so dips that went as
//     far under the fill as the fill is over the band's bottom would hold it where it is for ever.
type undershoot struct {
	watts float64
	// settled follows watts slowly, and not while the draw is under the bottom. A lower limit acts sooner
	// than ballast does, so a top that fell in the middle of a dip would deepen it, and then fall again.
	settled float64
	// asked is the last round's bottom, which is −∞ if it was not held.
	asked float64
}

const (
	// An undershoot is remembered as deepestUndershoot of the feeder's budget at most.
	deepestUndershoot = 0.4
	// The band narrows by narrowingGain times the part by which it passes usualUndershoot, up to mostNarrowing.
	usualUndershoot, narrowingGain, mostNarrowing = 0.05, 2, 0.15
	// The highest that the top may be falls by narrowedReach times that.
	narrowedReach = 2
)

// follow takes the bottom of this round's window. The onset of a stall is left to the readiness,
// except on a coarse feeder, where a few jobs that rest together raise the alarm in most cycles.
func (u *undershoot) follow(r *round, bottom, alarm float64) {
	u.watts *= 1 - weight(r.elapsed, Window.Seconds())
	if alarm < troubled || r.coarseness() == 1 {
		under := min(u.asked, bottom) - r.measured
		u.watts = max(u.watts, min(under, deepestUndershoot*r.width))
	}
	if r.measured >= bottom {
		u.settled = mix(u.settled, u.watts, weight(r.elapsed, wobbleMemoryS))
	}
	u.asked = bottom
}

// narrowing returns the part of the budget that the band gives up. The undershoots of K feeders add up to only √K times one.
func (u *undershoot) narrowing(r *round) float64 {
	part := u.settled / max(r.width, 1) * math.Sqrt(cmp.Or(r.Part, 1))
	return clamp(narrowingGain*(part-usualUndershoot), 0, mostNarrowing)
}
