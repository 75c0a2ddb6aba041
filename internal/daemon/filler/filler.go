// Package filler gives an accelerator a least draw in software. It runs a useless
// kernel for part of every few milliseconds, and sets that part by the card's
// own sensor. While the card draws enough without it, it launches nothing.
//
// Kernels of two processes never run together: the card gives them turns of about 2 ms. So whatever
// the filler burns beside a job's kernels takes that job's time, and the filler burns only on a card that
// nobody else wants. The sensor cannot tell that, since it shows the mean of both. The kernel can, because
// its clock jumps while another process has a turn, and it then ends. That fills an idle card, a
// checkpoint and a wait for data, but no exchange, which is a kernel too. See journal/filler-gives-way.md.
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
	// cycle is one burst and the pause after it. It is well under the 25 ms that a card's sensor averages.
	cycle = 5 * time.Millisecond
	// launch is how long the kernel stays on the card, through its pauses too. It must outlast a few
	// turns of every process on the card, or a launch that gave the card back would not be seen to end early.
	launch = 8 * cycle
	// probeEvery is the time between tries on a card that a job wanted. Each try takes one turn from the job.
	probeEvery = 200 * time.Millisecond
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
	// Burn keeps the card busy for a part of each cycle of one launch. It returns
	// early if another process has had a turn on the card.
	Burn(duty float64) error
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

	// yielded says that the last launch gave the card back. It belongs to the kernel's thread.
	yielded bool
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
	for needed := true; needed; {
		if err := f.hold(kernel); err != nil {
			return err
		}
		lingering, cancel := context.WithTimeout(context.Background(), linger)
		needed = f.await(lingering.Done())
		cancel()
	}
	return nil
}

// hold keeps the card at the least draw until that is cleared.
func (f *Filler) hold(kernel Kernel) error {
	duty := 0.0
	for f.least.Load() > 0 {
		if f.yielded {
			duty = 0
			awaitProbe()
		}
		duty = correct(duty, float64(f.least.Load()), f.watts(), f.peakWatts)
		if duty > 0 {
			if err := f.burn(kernel, duty); err != nil {
				return err
			}
		} else if !f.yielded {
			time.Sleep(watch)
		}
	}
	return nil
}

// awaitProbe sleeps until the wall clock's next multiple of probeEvery.
//
// An exchange waits for its slowest card. If each of a thousand cards were tried at a time of its own,
// one of them would always be losing a turn. On machines whose clocks agree, all lose the same turn.
func awaitProbe() {
	time.Sleep(probeEvery - time.Duration(time.Now().UnixNano())%probeEvery)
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

// burn burns at one duty until the sensor shows it, the least draw is cleared, or a job wants the card.
func (f *Filler) burn(kernel Kernel, duty float64) error {
	for begun := time.Now(); time.Since(begun) < settle && f.least.Load() > 0; {
		launched := time.Now()
		if err := kernel.Burn(duty); err != nil {
			return err
		}
		// A busy host can only make a launch seem longer. The next launch then ends early too.
		f.yielded = time.Since(launched) < launch-cycle
		if f.yielded {
			break
		}
	}
	return nil
}
