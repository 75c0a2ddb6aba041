package nvml

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"splay/internal/base/device"
)

const (
	// pollEvery is a quarter of the time between a card's new readings.
	pollEvery = 25 * time.Millisecond
	// countEvery is how often a card is asked for its count of energy.
	countEvery = 250 * time.Millisecond
	// staleAfter is the age at which a reading counts as none.
	staleAfter = 300 * time.Millisecond
)

// Polled holds each card's latest reading and count of energy.
type Polled []struct {
	reading atomic.Pointer[timedReading]
	count   atomic.Pointer[timedCount]
}

type timedCount struct {
	millijoules int64
	asked       time.Time
}

type timedReading struct {
	device.Reading
	asked time.Time
}

// Poll reads each card on a goroutine of its own until ctx ends, and returns
// sensors that answer at once with the latest. A card that hangs reads as NaN.
func Poll(ctx context.Context, node Node) Polled {
	latest := make(Polled, node.Count())
	for i := range latest {
		go func() {
			for tick := time.Tick(pollEvery); ctx.Err() == nil; <-tick {
				asked := time.Now()
				latest[i].reading.Store(&timedReading{node.Read(i), asked})
				if last := latest[i].count.Load(); last == nil || asked.Sub(last.asked) >= countEvery {
					latest[i].count.Store(&timedCount{node.Millijoules(i), asked})
				}
			}
		}()
	}
	return latest
}

// Read implements [device.Sensors].
func (p Polled) Read(accelerator int) device.Reading {
	if latest := p[accelerator].reading.Load(); latest != nil && time.Since(latest.asked) < staleAfter {
		return latest.Reading
	}
	return device.Reading{Watts: math.NaN()}
}

// Millijoules implements [device.Counters].
func (p Polled) Millijoules(accelerator int) int64 {
	if latest := p[accelerator].count.Load(); latest != nil && time.Since(latest.asked) < device.CounterAge {
		return latest.millijoules
	}
	return 0
}
