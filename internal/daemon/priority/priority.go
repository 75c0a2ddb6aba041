// Package priority puts a node's guard and backstop ahead of its jobs with the kernel's scheduler,
// and an allocator ahead of whatever shares its machine.
//
// No niceness does that. It counts only within one cgroup or session, of which a job has its own, and enough
// busy threads outweigh any. So a daemon runs in real time, with all of its threads, since Go's runtime moves
// work among them. It does so only while it mostly sleeps, so one that spins cannot lock up the machine.
package priority

import (
	"errors"
	"log/slog"
	"os"
	"runtime"
	"strconv"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Rank is a real-time priority. Each daemon is ahead of the one that it covers for, and all are
// far behind the kernel's own threads.
type Rank uint32

// The ranks.
const (
	ordinary Rank = iota
	Guard
	Backstop

	// Allocator is the lowest rank. An allocator does not normally share a machine with a guard.
	Allocator = Guard
)

const (
	// A process that has used more than allowance of processor time in one period spends the next out of real time.
	period    = time.Second
	allowance = period / 2
	// niceness is what a daemon has while it is out of real time.
	niceness = -10
)

// Raise gives this process a rank for the rest of its life, or logs why it cannot have it.
// Any process that it starts inherits the rank.
func Raise(rank Rank) {
	if err := setAll(rank); err != nil {
		_ = setAll(ordinary) // which takes fewer rights
		slog.Warn("this process may not run in real time, so work that keeps every processor busy can make it late", "error", err)
		return
	}
	go ration(rank, time.Tick(period), used, setAll)
}

// ration takes a rank away after each tick that ends a period over the allowance, and gives it back after any other.
func ration(rank Rank, ticks <-chan time.Time, used func() time.Duration, set func(Rank) error) {
	held, before := rank, used()
	for range ticks {
		due, now := rank, used()
		if now-before > allowance {
			due = ordinary
		}
		if before = now; due == held {
			continue
		}
		err := set(due)
		if held = due; due == ordinary || err != nil {
			slog.Warn("this process has been busy, and is not in real time for now", "pid", os.Getpid(), "error", err)
		}
	}
}

// used returns the processor time of this process.
func used() time.Duration {
	var ts unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &ts) // it cannot fail for this clock
	return time.Duration(ts.Nano())
}

// setAll gives every thread a rank. A new thread takes after the one that made it, so it goes on until it finds no more.
func setAll(rank Rank) error {
	for done := map[int]bool{}; ; {
		entries, err := os.ReadDir("/proc/self/task")
		if err != nil {
			return err
		}
		var threads []thread
		for _, entry := range entries {
			if id, _ := strconv.Atoi(entry.Name()); !done[id] {
				done[id] = true
				if t, err := plan(id, rank); err == nil {
					threads = append(threads, t)
				} else if !errors.Is(err, unix.ESRCH) {
					return err
				}
			}
		}
		if len(threads) == 0 {
			return nil
		}
		if err := apply(threads, rank != ordinary); err != 0 {
			return err
		}
	}
}

// thread is how one is to be scheduled, and the niceness that it has, which it takes no right to keep.
type thread struct {
	id   int
	attr unix.SchedAttr
	nice int32
}

func plan(id int, rank Rank) (thread, error) {
	inverse, err := unix.Getpriority(unix.PRIO_PROCESS, id)
	t := thread{id: id, nice: int32(20 - inverse)}
	t.attr = unix.SchedAttr{Size: unix.SizeofSchedAttr, Policy: unix.SCHED_RR, Priority: uint32(rank)}
	if rank == ordinary {
		t.attr.Policy, t.attr.Nice = unix.SCHED_NORMAL, min(t.nice, niceness)
	}
	return t, err
}

// apply changes the threads in one go, with nothing that would let the runtime stop it. While only some are in
// real time, those can spin in wait for the others, and keep them from running. So its own thread is the first to rise and the last to fall.
func apply(threads []thread, rising bool) (failure unix.Errno) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	self := unix.Gettid()
	for _, own := range [...]bool{rising, !rising} {
		for i := range threads {
			t := &threads[i]
			if (t.id == self) != own {
				continue
			}
			_, _, err := unix.RawSyscall(unix.SYS_SCHED_SETATTR, uintptr(t.id), uintptr(unsafe.Pointer(&t.attr)), 0)
			if err == unix.EPERM && t.attr.Priority == 0 {
				t.attr.Nice = t.nice
				_, _, err = unix.RawSyscall(unix.SYS_SCHED_SETATTR, uintptr(t.id), uintptr(unsafe.Pointer(&t.attr)), 0)
			}
			if err != 0 && err != unix.ESRCH {
				failure = err
			}
		}
	}
	return failure
}
