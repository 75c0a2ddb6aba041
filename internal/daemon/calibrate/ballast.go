package calibrate

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"splay/internal/base/site"
)

// tryBallast returns nil if a least draw holds, is bounded by the limit, and can be cleared,
// each as soon as a limit acts.
func (b *Bench) tryBallast(way Way, report *Report, idle []response) (err error) {
	hw := &b.Hardware
	least := (hw.Floor + hw.Peak) / 2
	if err := b.await(ballastWithin, "it is still busy", func(r response) bool { return !b.busy(r) }); err != nil {
		return err
	}
	defer func() {
		var cleared error
		for i := range hw.Accelerators {
			cleared = errors.Join(cleared, way.SetLeast(i, 0), way.SetLimit(i, hw.Peak))
		}
		if err == nil {
			err = errors.Join(cleared, b.await(ballastWithin, "it goes on burning", func(r response) bool { return !b.busy(r) }))
		}
	}()
	// A filler's failure to load shows only in a later call, so there are two.
	for range 2 {
		if _, err := b.step(way.SetLeast, least, hold); err != nil {
			return err
		}
	}
	holds := func(r response) bool { return near(r.level(), float64(least), ballastError*float64(least)) }
	if err := b.await(ballastWithin, fmt.Sprintf("it does not hold %v", least), holds); err != nil {
		return err
	}
	// The sensor shows a change only at its next refresh. A raise may be slower than a lowering.
	down := report.Hardware.Actuation + report.Refresh
	up := max(down, report.Up.Longest+report.Refresh)
	burning, resting := float64(least), slices.MaxFunc(idle, func(a, b response) int { return cmp.Compare(a.level(), b.level()) })
	if !way.Steered {
		if _, err := b.timedStep("to stop burning", way.SetLeast, 0, burning, resting.level(), down); err != nil {
			return err
		}
		if _, err := b.timedStep("to burn", way.SetLeast, least, resting.level(), burning, up); err != nil {
			return err
		}
	}
	floored, err := b.timedStep("to obey a lower limit while it burns", way.SetLimit, hw.Floor, burning, float64(hw.Floor), down)
	for i, r := range floored {
		// A level is the median of only a few readings, so some of their noise is left in it.
		if r.level() > (1+report.Hardware.Overshoot+report.Hardware.SensorNoise)*float64(hw.Floor) {
			return fmt.Errorf("accelerator %d burns %.0f W under a limit of %v", i, r.level(), hw.Floor)
		}
	}
	return err
}

// timedStep is a step that should take the draw from one level to another within a time.
// It returns the responses even if it does not.
func (b *Bench) timedStep(what string, write func(int, site.Watts) error, watts site.Watts, from, to float64, within time.Duration) ([]response, error) {
	cards, err := b.step(write, watts, hold)
	for i := range cards {
		if cards[i].short(from, to, within) {
			return cards, fmt.Errorf("accelerator %d takes over %d ms %s", i, within.Milliseconds(), what)
		}
	}
	return cards, err
}
