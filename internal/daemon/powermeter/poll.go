package powermeter

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"splay/internal/base/device"
	"splay/internal/base/mono"
	"splay/internal/base/wait"
)

const (
	// A meter that fails is asked again after retryAfter. A BMC may lock an account whose password is often wrong, so that takes deniedFor.
	retryAfter = time.Second
	deniedFor  = time.Minute
	// warnEvery is how often a meter's failures are logged.
	warnEvery = 10 * time.Minute
)

// Poll asks a meter again and again until ctx ends, and dates its answers by now.
func Poll(ctx context.Context, read Reader, spec device.MeterSpec, now func() mono.Time) *device.Meter {
	var latest atomic.Pointer[device.MeterReading]
	latest.Store(new(device.MeterReading))
	go func() {
		var warned time.Time
		for ctx.Err() == nil {
			asked := now()
			watts, err := read(ctx)
			if err == nil {
				latest.Store(&device.MeterReading{Watts: watts, Asked: asked, Answered: now()})
			} else if ctx.Err() == nil && time.Since(warned) >= warnEvery {
				warned = time.Now()
				slog.Warn("the node's meter cannot be read, so the node is charged its whole stated base", "error", err)
			}
			wait.For(ctx, asked.Add(pause(spec, err)).Sub(now()))
		}
	}()
	return &device.Meter{MeterSpec: spec, Latest: func(mono.Time) device.MeterReading { return *latest.Load() }}
}

// pause returns the time from a poll that ended in err to the next.
func pause(spec device.MeterSpec, err error) time.Duration {
	switch {
	case errors.Is(err, errDenied):
		return deniedFor
	case err != nil:
		return max(retryAfter, spec.PollEvery())
	}
	return spec.PollEvery()
}
