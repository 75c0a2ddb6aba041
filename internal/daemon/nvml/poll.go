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
	// staleAfter is the age at which a reading counts as none.
	staleAfter = 300 * time.Millisecond
)

// polled holds each card's latest reading.
type polled []atomic.Pointer[timedReading]

type timedReading struct {
	device.Reading
	asked time.Time
}

// Poll reads each card on a goroutine of its own until ctx ends, and returns
// sensors that answer at once with the latest. A card that hangs reads as NaN.
func Poll(ctx context.Context, node Node) device.Sensors {
	latest := make(polled, node.Count())
	for i := range latest {
		go func() {
			for tick := time.Tick(pollEvery); ctx.Err() == nil; <-tick {
				asked := time.Now()
				latest[i].Store(&timedReading{node.Read(i), asked})
			}
		}()
	}
	return latest
}

func (p polled) Read(accelerator int) device.Reading {
	if latest := p[accelerator].Load(); latest != nil && time.Since(latest.asked) < staleAfter {
		return latest.Reading
	}
	return device.Reading{Watts: math.NaN()}
}
