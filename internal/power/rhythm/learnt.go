package rhythm

import (
	"math"

	"splay/internal/base/site"
)

// Learnt says what the job's own cycles have added to what is assumed of any job.
type Learnt struct {
	// Steeper is the slope of its speed curve, as a multiple of the assumed one.
	Steeper float64
	// Sure is the part of the assumed slope's variance that is gone, from 0 to 1.
	Sure float64
}

// Aim tells the estimator the task's usual limit, probes aside, and describes the speed curve's slope there.
func (e *Estimator) Aim(limit site.Watts) Learnt {
	w := &e.witness().work
	view := view{e.appetite(), math.Round(float64(limit)/float64(e.hw.Peak)*priorSteps) / priorSteps}
	if view != w.view {
		w.average(view)
	}
	if view != e.assumed.view {
		unlearnt := workload{}
		unlearnt.average(view)
		e.assumed = assumed{view, unlearnt.slope}
	}
	prior := e.assumed.slope
	if prior.mean < leastSlope {
		return Learnt{Steeper: 1}
	}
	return Learnt{w.slope.mean / prior.mean, max(1-w.slope.variance/prior.variance, 0)}
}

const (
	// priorSteps is the number of steps into which a view divides the peak.
	priorSteps = 40
	// leastSlope is the slope under which a job has all that it needs.
	leastSlope = 0.02
)

// A view is what the candidates are averaged for: a job's appetite, and the x
// at which its slope is wanted. If that is 0, it is where the work was measured.
type view struct {
	appetite appetite
	aim      float64
}

// assumed is the slope of a job that has shown nothing but its appetite.
type assumed struct {
	view  view
	slope slope
}
