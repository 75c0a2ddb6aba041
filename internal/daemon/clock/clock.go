// Package clock reads the clock that leases are dated on: one that never steps,
// counts suspend, and is the same for every process of a machine, so that an
// agent can tell its guard when a lease ends.
package clock

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"splay/internal/base/mono"
)

// Now reads the machine's clock.
func Now() mono.Time {
	var ts unix.Timespec
	// unix.ClockGettime would wake the runtime's monitor thread: see package quiet.
	if _, _, err := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&ts)), 0); err != 0 {
		panic("clock: no lease can be dated without CLOCK_BOOTTIME: " + err.Error())
	}
	return mono.Time(ts.Nano())
}

// Clock is one process's view of the machine's clock. The zero Clock, which is
// the one that production uses, is the machine's own; a benchmark skews it to
// stand for another machine.
type Clock struct {
	Offset time.Duration // not negative
	PPM    float64       // how fast it runs
}

// Now reads the clock.
func (c Clock) Now() mono.Time {
	now := Now()
	return now.Add(c.Offset + time.Duration(float64(now)*c.PPM/1e6))
}

// Machine returns what the machine's clock reads when c reads t.
func (c Clock) Machine(t mono.Time) mono.Time {
	t = t.Add(-c.Offset)
	return t.Add(-time.Duration(float64(t) * c.PPM / (1e6 + c.PPM)))
}

// longestSleep bounds how late a timer can be after a suspend, which Go's
// timers do not count.
const longestSleep = 100 * time.Millisecond

// Sleep returns how long to sleep, at now, before looking again whether due has come.
func Sleep(now, due mono.Time) time.Duration { return min(max(due.Sub(now), 0), longestSleep) }
