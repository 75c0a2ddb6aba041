// Package filler gives an accelerator a least draw in software. It runs a useless
// kernel for part of every few milliseconds, and sets that part by the card's
// own sensor. While the card draws enough without it, it launches nothing.
package filler

import (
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
)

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
}

// Start returns a filler that burns nothing yet, and lasts as long as the process.
// It opens the kernel and uses it on a thread of its own. watts reads the card's
// sensor, and gives NaN if it fails.
func Start(open func() (Kernel, error), watts func() float64, peakWatts float64) *Filler {
	f := &Filler{wake: make(chan struct{}, 1)}
	go func() {
		runtime.LockOSThread() // CUDA keeps its context by thread
		kernel, err := open()
		if err == nil {
			err = f.run(kernel, watts, peakWatts)
			kernel.Close()
		}
		f.err.Store(&err)
	}()
	return f
}

// Set changes the least draw, without waiting. Unless that is 0, it returns the
// error that has ended the filler, if one has.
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

func (f *Filler) run(kernel Kernel, watts func() float64, peakWatts float64) error {
	for {
		<-f.wake
		for duty := 0.0; f.least.Load() > 0; {
			if duty = correct(duty, float64(f.least.Load()), watts(), peakWatts); duty == 0 {
				time.Sleep(watch)
			} else if err := f.burn(kernel, duty); err != nil {
				return err
			}
		}
	}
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
