package rhythm

import (
	"math"
	"testing"
)

// compute teaches w a phase that ran for so long at x.
func compute(w *workload, x, seconds, need float64) {
	var e effort
	e.add(x, seconds)
	w.learn(&e, 1e-6, false, appetite{need, 1})
}

func TestOneMisreadPhaseDoesNotSettleTheCurve(t *testing.T) {
	w := newWorkload()
	for range 30 {
		compute(&w, 0.8, 1, 1)
	}
	compute(&w, 0.45, 1, 1) // as if a limit made no difference
	if speed := w.rate.at(0.45) / w.rate.at(0.8); w.strayed || speed > 0.945 {
		t.Errorf("strayed %v, and the speed there is now %.3f", w.strayed, speed)
	}
}

func TestAFirstPhaseThatWasOffIsOutweighed(t *testing.T) {
	w := newWorkload()
	compute(&w, 0.8, 0.82, 1)
	for range 10 {
		compute(&w, 0.8, 1, 1)
	}
	if length := 1 / w.rate.at(0.8); math.Abs(length-1) > 0.025 {
		t.Errorf("phases of 1 s are predicted to take %.3f", length)
	}
}

func TestAJobThatNeedsLittleIsExpectedToLoseLittle(t *testing.T) {
	speed := func(need float64) float64 {
		w := newWorkload()
		compute(&w, 0.6, 1, need)
		return w.rate.at(0.5) / w.rate.at(0.6)
	}
	if modest, hungry := speed(0.6), speed(1); modest < hungry+0.02 {
		t.Errorf("from 0.6 to 0.5 of peak, one that needs 0.6 keeps %.3f of its speed, and one that needs all %.3f", modest, hungry)
	}
}
