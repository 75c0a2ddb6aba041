package rhythm

import (
	"time"

	"splay/internal/base/mono"
)

// A Trail has TrailSteps steps of TrailStep each, which is longer than the time between reports.
const (
	TrailStep  = 50 * time.Millisecond
	TrailSteps = 64
)

// Trail is a job's latest phases as they were seen, steady or not. Bit i is set
// if it was computing i steps ago. It is for people to look at.
type Trail uint64

type trail struct {
	bits Trail
	step int64 // that bit 0 stands for
}

// reach extends the trail to a time, in seconds, with one phase.
func (t *trail) reach(until float64, p phase) {
	steps := max(0, int64(until/TrailStep.Seconds())-t.step)
	t.bits, t.step = t.bits<<steps, t.step+steps
	if p == computing {
		t.bits |= 1<<steps - 1
	}
}

// Trail returns the phases up to now, taking the one last seen to have gone on.
func (e *Estimator) Trail(now mono.Time) Trail {
	c := e.witness()
	t := c.trail
	t.reach(e.seconds(now), c.phase)
	return t.bits
}
