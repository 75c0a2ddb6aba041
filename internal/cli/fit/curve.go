package fit

import (
	"math"

	"splay/internal/lab/scenario"
)

// The speed curves of jobs that memory bounds, and that compute does. The simulator's default lies between.
var (
	memoryBound  = scenario.Curve{{0, 0}, {0.3, 0.6}, {0.5, 0.92}, {0.6, 0.97}, {0.7, 0.99}, {1, 1}}
	computeBound = scenario.Curve{{0, 0}, {0.3, 0.25}, {0.5, 0.58}, {0.6, 0.69}, {0.7, 0.78}, {0.8, 0.86}, {1, 1}}
	defaultCurve = scenario.Defaults().Accelerator.SpeedCurve
)

// A job that no trial has timed may have any steepness between these. At flattest it loses
// nothing on 70% of its watts, and at steepest its speed is nearly in proportion to them.
const flattest, steepest = -1.2, 1.6

// speedAt returns a job's speed on a ratio of its watts. That follows the default curve
// at a steepness of 0, memoryBound at −1 and computeBound at 1, and is linear in the steepness on each side.
func speedAt(steepness, ratio float64) float64 {
	toward := computeBound
	if steepness < 0 {
		toward = memoryBound
	}
	speed := defaultCurve.Speed(ratio)
	return min(speed+math.Abs(steepness)*(toward.Speed(ratio)-speed), 1)
}

// timing is what one trial shows of a job: on this ratio of its watts, its steepness is from flat to steep.
type timing struct{ ratio, flat, steep float64 }

// drift is how fast the steepness may change with the ratio, since a true curve has a shape of its own.
const drift = 1.5

// bounds returns the steepnesses that a job's timings leave possible at a ratio.
//
// Each timing allows its own span, widened by drift × the distance from its ratio, and the job is within all of them.
// So a trial says most about limits near its own. Timings that contradict each other leave all that lies between them.
func bounds(timings []timing, ratio float64) (flat, steep float64) {
	flat, steep = flattest, steepest
	for _, t := range timings {
		doubt := drift * math.Abs(ratio-t.ratio)
		flat, steep = max(flat, t.flat-doubt), min(steep, t.steep+doubt)
	}
	return min(flat, steep), max(flat, steep)
}

// curve returns this end's choice among the curves that a job's timings allow.
func (e end) curve(timings []timing) scenario.Curve {
	const steps = 20
	curve := scenario.Curve{{0, 0}}
	for step := 1; step <= steps; step++ {
		ratio := float64(step) / steps
		flat, steep := bounds(timings, ratio)
		speed := speedAt(flat+e.steepness*(steep-flat), ratio)
		curve = append(curve, [2]float64{ratio, max(speed, curve[step-1][1])})
	}
	return curve
}
