package guardd

import (
	"fmt"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"splay/internal/base/mono"
)

// alarm is a timer of the kernel's that sends this process SIGCONT. So it ends a stop by any signal, though no other process runs.
type alarm int32

const alarmRepeats = 100 * time.Millisecond

// sigevent is the kernel's struct of that name.
type sigevent struct {
	_      uint64
	signal int32
	_      [52]byte // with a sigev_notify of 0, which is SIGEV_SIGNAL
}

func newAlarm() (alarm, error) {
	id, event := alarm(-1), sigevent{signal: int32(unix.SIGCONT)}
	_, _, errno := unix.RawSyscall(unix.SYS_TIMER_CREATE, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&event)), uintptr(unsafe.Pointer(&id)))
	if errno != 0 {
		return -1, fmt.Errorf("create a timer: %w", errno)
	}
	return id, nil
}

// set replaces the time from which it goes off. It repeats, since another stop may come before the limits are written.
func (a alarm) set(at mono.Time) {
	var spec unix.ItimerSpec
	if at != mono.Never {
		spec.Value = unix.NsecToTimespec(max(int64(at), 1))
		spec.Interval = unix.NsecToTimespec(int64(alarmRepeats))
	}
	// This fails only for an alarm that could not be made.
	_, _, _ = unix.RawSyscall6(unix.SYS_TIMER_SETTIME, uintptr(a), unix.TIMER_ABSTIME, uintptr(unsafe.Pointer(&spec)), 0, 0, 0)
}
