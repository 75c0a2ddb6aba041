package rhythm

import (
	"math"

	"splay/internal/base/site"
)

// An appetite is what is known of the x from which a job's speed curve is flat. It is at
// least x, which the job has been seen to draw, and no more than that with the certainty sure.
// It shapes only the prior. The need, which bounds the limit, takes firmer proof.
type appetite struct{ x, sure float64 }

// doubt returns the log-likelihood that a curve loses by being flat from natural on.
//
//	z = (natural − x − appetiteBias) / appetiteError
//	doubt = z²/2, but at most sure × mostAppetiteDoubt where z > 0
func (a appetite) doubt(natural float64) float64 {
	z := (natural - a.x - appetiteBias) / appetiteError
	if z < 0 {
		return z * z / 2
	}
	return min(z*z/2, a.sure*mostAppetiteDoubt)
}

// summit is the highest draw that a task has ever shown.
type summit struct {
	plateau
	// free is for how long the task has worked with room above that, since a limit last held it there.
	free float64
}

// take takes a reading of the task at work, which belongs to a level. A gang's member may
// be held by another's limit, and is known to have room only when all are given their peak.
func (s *summit) take(r reading, level plateau, l *levels) {
	s.follow(r.watts, r.noise)
	switch {
	case l.floor == 0 && nearLimit*l.reach*r.limit > s.mean || r.limit > 0.97*l.peak:
		s.free += r.seconds
	case level.samples > 3 && level.mean > 0.96*max(s.mean, l.reach*r.highest):
		s.free = 0
	}
}

// appetite is rounded, so that the prior is seldom worked out again.
func (e *Estimator) appetite() appetite {
	l := &e.levels
	x, sure := l.summit.mean/l.reach/float64(e.hw.Peak), min(l.summit.free/sureAppetiteS, 1)
	if l.need > 0 && e.nodes == 1 {
		x, sure = e.need(), 1
	}
	return appetite{math.Round(min(x, 1)*priorSteps) / priorSteps, math.Round(sure*4) / 4}
}

// Appetite is the limit from which the task is expected to gain nothing.
func (e *Estimator) Appetite() site.Watts {
	a := e.appetite()
	return site.Watts((a.x + (1-a.x)*(1-a.sure)/2) * float64(e.hw.Peak))
}
