package guardd

import (
	"log/slog"

	"splay/internal/base/device"
	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/daemon/clock"
	"splay/internal/daemon/loop"
	"splay/internal/power/guard"
)

// driver is a guard's ports. It makes each call that may block on a goroutine of
// its own, so the loop goes on whatever a card does.
type driver struct {
	guard  *guard.Guard
	limits device.Limits
	inbox  *loop.Loop
	status func(guard.Status)
	// failing are the cards and kinds of call whose last try failed. Only the first
	// failure is logged.
	failing map[guard.Call]bool
}

// New returns a guard of real or simulated accelerators. The guard belongs to
// inbox, and calls status there.
func New(now mono.Time, hardware site.Hardware, legacy guard.Legacy, limits device.Limits, inbox *loop.Loop, status func(guard.Status)) *guard.Guard {
	d := &driver{limits: limits, inbox: inbox, status: status, failing: map[guard.Call]bool{}}
	d.guard = guard.Resume(now, hardware, d, legacy)
	return d.guard
}

func (d *driver) Status(status guard.Status) { d.status(status) }

func (d *driver) Start(call guard.Call) (guard.Result, bool) {
	if !blocks(d.limits, call.Accelerator, call.Op != guard.Check) {
		return d.log(call, call.On(d.limits)), true
	}
	go func() {
		result := call.Timed(d.limits, clock.Now)
		d.inbox.Must(func(now mono.Time) { d.guard.Returned(now, call.Accelerator, d.log(call, result)) })
	}()
	return guard.Result{}, false
}

func blocks(limits device.Limits, accelerator int, write bool) bool {
	simulated, ok := limits.(device.Simulated)
	return !ok || simulated.Blocks(accelerator, write)
}

func (d *driver) log(call guard.Call, result guard.Result) guard.Result {
	kind := guard.Call{Accelerator: call.Accelerator, Op: call.Op}
	if result.Err == nil {
		delete(d.failing, kind)
	} else if !d.failing[kind] {
		d.failing[kind] = true
		if call.Op == guard.SetLeast { // which is no fault of the card's, and may only be a filler that was killed
			slog.Warn("an accelerator's ballast cannot be set", "accelerator", call.Accelerator, "error", result.Err)
		} else {
			slog.Error("an accelerator returns errors", "accelerator", call.Accelerator, "error", result.Err)
		}
	}
	return result
}
