package rhythm

import "math"

// The exchange is taken to be the low under which most energy could be handed back, which favours a deep one. But a job
// may dip more deeply while it computes than while it exchanges, and the swing's budget must not count on that depth:
//
//	2,000 W        ██████████          ██████████
//	1,650 W                  ██████              ██████    the exchange
//	1,200 W    ████                ████                    a dip that opens the compute phase
//
// So the swing goes by any shallower low that looks as much like an exchange. The draw comes down to it, it is not much
// briefer, and it comes no more than once in a cycle. A forward pass is no such low: the draw comes up to it, or it recurs.

const (
	// rivalLength is the least that a rival lasts, as a part of the exchange, and rivalApart
	// the least time from one to the next, as a part of the cycle.
	rivalLength, rivalApart = 0.4, 0.7
	// leastStretch is the fewest samples at one draw that are more than the passage between two others.
	leastStretch = 3
)

// rival is a low that is shallower than the one which is taken for the exchange, and may be the true one.
type rival struct {
	before float64 // the draw of the last stretch, which is a time in which the draw does not jump
	forced bool    // a limit or ballast may have made the stretch under way

	draw  float64
	began float64 // when it last did
	seen  int     // how often in a row it has looked like an exchange
	kept  float64 // when it was last seen, or could not have been
}

// observe takes a reading of the stretch under way.
func (v *rival) observe(r reading, l *levels) {
	v.forced = v.forced || r.watts > (l.ownUnder-2*r.noise)*l.reach*r.lowest || r.watts < r.least*(1+leastSwing)
	if l.reach*r.lowest < l.distinct(v.draw) || r.least*(1+leastSwing) > v.draw {
		v.kept = r.at
	}
}

// end takes a stretch that is over.
func (v *rival) end(level plateau, from, until float64, l *levels, c *cycle) {
	before, forced := v.before, v.forced
	if v.forced = false; level.samples < leastStretch {
		return
	}
	v.before = level.mean
	same := math.Abs(level.mean-v.draw) < l.hysteresis()*v.draw
	between := l.rest > 0 && level.mean > l.distinct(l.rest) && level.mean < l.high()*(1-l.hysteresis())
	long := c.rests.exchange.samples > 0 && until-from > max(rivalLength*c.rests.exchange.mean, longestDip)
	if forced || !between || !long {
		return
	}
	switch {
	case before < level.mean || same && from-v.began < rivalApart*(c.length+c.rests.exchange.mean):
		if same {
			v.seen = 0
		}
	case same:
		v.seen++
	case level.mean > v.draw || v.level(until, c) == 0:
		v.draw, v.seen, same = level.mean, 1, true
	}
	if same {
		v.draw += (level.mean - v.draw) / 4
		v.began, v.kept = from, until
	}
}

// level returns the rival's draw, or 0 if there is none at t.
func (v *rival) level(t float64, c *cycle) float64 {
	if v.seen < 2 || t-v.kept > max(levelMemory, 2*c.period()) {
		return 0
	}
	return v.draw
}
