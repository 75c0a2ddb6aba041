package agent

import (
	"math"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/sense"
)

// A faint swing is too small for any one reading to show, so the rhythm finds no exchange. It still gives the site a U over 0.
// It shows in the long run: two readings that are a moment apart are mostly of one phase, while their noise is independent.
// So their covariance c is at most the variance of the job's own draw, and a draw that stays within a range of s has
//
//	c ≤ s² ÷ 4
type faint struct {
	taken mono.Time
	// mean is of the count readings since a write last disturbed them, and last is the latest of those.
	mean, count, last float64
	// covariance and variance are sums over so many pairs of readings.
	covariance, variance, pairs float64
	// swing is [level.Claim.Faint], by the last faintPairs of them.
	swing site.Watts
}

const (
	// faintGap is the time between the two readings of a pair, beside the sensors' average. No sensor holds a reading for so long.
	faintGap = 200 * time.Millisecond
	// A write has disturbed the readings for faintSettles.
	faintSettles = 3 * time.Second
	// The covariance of faintPairs counts from faintErrors of its standard errors.
	faintPairs, faintErrors = 200, 4
	// A swing of over faintUnder of peak needs no such proof.
	faintUnder = 0.05
)

// followFaint takes a sample, unless splay itself may have moved it.
func (a *Agent) followFaint(now mono.Time, t *task, s sense.Sample) {
	f := &t.faint
	if now.Sub(f.taken) < faintGap+a.hw.SensorAverage {
		return
	}
	f.taken = now
	if now.Sub(t.written) < faintSettles || s.Watts < sense.Distinct(s.Least, &a.hw) {
		f.count = 0
		return
	}
	f.add(s.Watts)
}

func (f *faint) add(watts float64) {
	f.count++
	f.mean += (watts - f.mean) / f.count
	if f.count > 1 {
		off := watts - f.mean
		f.pairs++
		f.covariance += off * (f.last - f.mean)
		f.variance += off * off
	}
	f.last = watts
	if f.pairs < faintPairs {
		return
	}
	var swing site.Watts
	if f.covariance > faintErrors*f.variance/math.Sqrt(f.pairs) {
		swing = site.Watts(2 * math.Sqrt(f.covariance/f.pairs))
	}
	*f = faint{taken: f.taken, swing: swing}
}
