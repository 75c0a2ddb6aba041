package agentd

import (
	"context"
	"sync"
	"time"

	"splay/internal/base/device"
	"splay/internal/base/session"
	"splay/internal/base/site"
	"splay/internal/base/wait"
	"splay/internal/daemon/nodelog"
	"splay/internal/daemon/runner"
	"splay/internal/power/sense"
)

const (
	// restLookEvery is about how often a sensor has a new reading.
	restLookEvery = 100 * time.Millisecond
	// Work can go unseen between two looks that are restUnwatchedAfter apart.
	restUnwatchedAfter = 2 * time.Second
	// restOfPeak is the part of the range from idle to peak that an accelerator may draw with a program loaded and no work.
	restOfPeak = 0.1
)

// cardRest tells the supervisors of jobs that end when idle whether their accelerators have been at rest. A reading that
// is missing or may be ballast counts as work, and so does any time before the first question, when nobody watched.
type cardRest struct {
	sensors  device.Sensors
	gauges   func() []nodelog.Card
	hardware site.Hardware
	watching sync.Once

	mu     sync.Mutex
	looked time.Time
	worked []time.Time // by slot: when it last may have
}

func newCardRest(sensors device.Sensors, gauges func() []nodelog.Card, hardware site.Hardware) *cardRest {
	return &cardRest{sensors: sensors, gauges: gauges, hardware: hardware, worked: make([]time.Time, hardware.Accelerators)}
}

// answer watches the accelerators from its first call until that call's ctx ends.
func (r *cardRest) answer(ctx context.Context, question runner.CardsQuestion) session.Idleness {
	r.watching.Do(func() {
		go func() {
			for wait.For(ctx, restLookEvery) {
				r.look()
			}
		}()
	})
	cards := r.gauges()
	r.look()
	r.mu.Lock()
	defer r.mu.Unlock()
	for slot := range question.Slots.All {
		if slot >= len(cards) || time.Since(r.worked[slot]) <= question.Span {
			return session.MayWork
		}
		// Small kernels hardly show in the draw.
		if busy := cards[slot].Utilisation; busy != nil && *busy > 0 {
			return session.MayWork
		}
	}
	return session.Idle
}

func (r *cardRest) look() {
	hw := &r.hardware
	idle := float64(hw.Idle)
	restsUpTo := max(sense.Distinct(idle, hw), idle+restOfPeak*float64(hw.Peak-hw.Idle))
	r.mu.Lock()
	defer r.mu.Unlock()
	now := time.Now()
	watched := now.Sub(r.looked) < restUnwatchedAfter
	r.looked = now
	for slot := range r.worked {
		reading := r.sensors.Read(slot)
		rests := reading.Watts > 0 && reading.Watts <= restsUpTo && !reading.Limited
		if !rests || !watched {
			r.worked[slot] = now
		}
	}
}
