// Package filler gives an accelerator a least draw in software. It runs a useless
// kernel for part of every few milliseconds, and sets that part by the card's
// own sensor. While the card draws enough without it, it launches nothing.
//
// It has a CUDA context on the card only while it has a least draw to keep, and for a moment after. A context
// takes some of the card's memory, and makes the driver list the process among the card's users.
package filler

import (
	"context"
	"math"
	"runtime"
	"sync/atomic"
	"time"
)

const (
	// cycle is one burst and the pause after it. It is well under the 25 ms that a
	// card's sensor averages, and bounds how long a job's kernel waits behind one.
	cycle = 5 * time.Millisecond
	// settle is how long a change takes to show in the sensor. Correcting sooner
	// would correct the same error twice.
	settle = 200 * time.Millisecond
	// watch is the time between readings while nothing is burnt.
	watch = 25 * time.Millisecond
	// leastDuty is the smallest part of a cycle that is worth a launch.
	leastDuty = 0.01
	// resumed is the multiple of the least draw at which the job is taken to be
	// computing again, so that the burning stops at once.
	resumed = 1.2
	// linger is how long the context outlasts a least draw. Opening one is slow, and a job
	// whose cycle takes up to 6 s may have its least draw for only a part of each.
	linger = 7 * time.Second
	// retryAfter is the time from a kernel's failure until it is loaded again. A job may have filled the card's memory.
	retryAfter = 5 * time.Second
)

// Card is a card that a kernel can be loaded onto.
type Card interface {
	// Prepare does what it can of Open beforehand, short of a context.
	Prepare()
	// Open loads the kernel, which belongs to the calling thread.
	Open() (Kernel, error)
}

// Kernel keeps one card busy.
type Kernel interface {
	// Burn returns when the card has been busy for d.
	Burn(d time.Duration) error
	Close()
}

// Filler holds one card at a least draw.
type Filler struct {
	least atomic.Int64 // in watts
	err   atomic.Pointer[error]
	wake  chan struct{}

	card      Card
	watts     func() float64
	peakWatts float64
}

// Start returns a filler that burns nothing yet, and lasts as long as the process.
// It opens the kernel and uses it on a thread of its own. watts reads the card's
// sensor, and gives NaN if it fails.
func Start(card Card, watts func() float64, peakWatts float64) *Filler {
	f := &Filler{wake: make(chan struct{}, 1), card: card, watts: watts, peakWatts: peakWatts}
	go func() {
		runtime.LockOSThread() // CUDA keeps its context by thread
		card.Prepare()
		f.serve(nil)
	}()
	return f
}

// Set changes the least draw, without waiting. Unless that is 0, it returns the
// kernel's latest error, if it has not been loaded since.
func (f *Filler) Set(watts int64) error {
	f.least.Store(watts)
	select {
	case f.wake <- struct{}{}:
	default:
	}
	if err := f.err.Load(); err != nil && watts > 0 {
		return *err
	}
	return nil
}

// serve keeps each least draw until done is closed.
func (f *Filler) serve(done <-chan struct{}) {
	for f.await(done) {
		if err := f.run(); err != nil {
			f.err.Store(&err)
			time.Sleep(retryAfter)
		}
	}
}

// await waits for a least draw, and reports false if done comes first.
func (f *Filler) await(done <-chan struct{}) bool {
	for f.least.Load() == 0 {
		select {
		case <-f.wake:
		case <-done:
			return false
		}
	}
	return true
}

// run opens a context, and keeps it until there has been no least draw for linger.
func (f *Filler) run() error {
	kernel, err := f.card.Open()
	if err != nil {
		return err
	}
	defer kernel.Close()
	f.err.Store(nil)
	for wanted := true; wanted; {
		for duty := 0.0; f.least.Load() > 0; {
			duty = correct(duty, float64(f.least.Load()), f.watts(), f.peakWatts)
			if duty == 0 {
				time.Sleep(watch)
			} else if err := f.burn(kernel, duty); err != nil {
				return err
			}
		}
		lingering, cancel := context.WithTimeout(context.Background(), linger)
		wanted = f.await(lingering.Done())
		cancel()
	}
	return nil
}

// correct returns the next part of the time to burn for:
//
//	duty′ = duty + (least − watts) / peak
//
// The kernel adds less than peak at a duty of 1, so this never overshoots.
func correct(duty, least, watts, peak float64) float64 {
	duty += (least - watts) / peak
	if math.IsNaN(watts) || watts > resumed*least || duty < leastDuty {
		return 0
	}
	return min(duty, 1)
}

// burn burns at one duty until the sensor shows it, or the least draw is cleared.
func (f *Filler) burn(kernel Kernel, duty float64) error {
	begun := time.Now()
	for next := begun; time.Since(begun) < settle && f.least.Load() > 0; time.Sleep(time.Until(next)) {
		if err := kernel.Burn(time.Duration(duty * float64(cycle))); err != nil {
			return err
		}
		next = next.Add(cycle)
	}
	return nil
}
