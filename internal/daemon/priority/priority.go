// Package priority puts a node's daemons ahead of its jobs with the kernel's scheduler.
//
// No niceness does that. It counts only within one cgroup or session, of which a job has its own, and enough
// busy threads outweigh any. So a daemon runs in real time, with all of its threads, since Go's runtime moves
// work among them. It does so only while it mostly sleeps, so one that spins cannot lock up the machine.
package priority

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"sync"
	"sync/atomic"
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
	Agent
	Guard
	Backstop
)

const (
	// A process that has used more than allowance of processor time in one period spends the next out of real time.
	period    = time.Second
	allowance = period / 2
	// niceness is what a daemon has while it is out of real time.
	niceness = -10
)

var (
	raised atomic.Bool
	// changing is held while any thread's scheduling is changed.
	changing sync.Mutex
)

// Raise gives this process a rank for the rest of its life, or logs why it cannot have it.
// The process must then use [Start] for any other that is not one of these daemons.
func Raise(rank Rank) {
	if err := setAll(rank); err != nil {
		_ = setAll(ordinary) // which takes fewer rights
		slog.Warn("this process may not run in real time, so jobs that keep every processor busy can floor the node", "error", err)
		return
	}
	raised.Store(true)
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
	changing.Lock()
	defer changing.Unlock()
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
		if err := apply(threads); err != 0 {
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

// plan leaves a thread any flag from [Start].
func plan(id int, rank Rank) (thread, error) {
	was, err := unix.SchedGetAttr(id, 0)
	if err != nil {
		return thread{}, err
	}
	inverse, err := unix.Getpriority(unix.PRIO_PROCESS, id)
	t := thread{id: id, nice: int32(20 - inverse)}
	t.attr = unix.SchedAttr{Size: unix.SizeofSchedAttr, Policy: unix.SCHED_RR, Priority: uint32(rank), Flags: was.Flags & unix.SCHED_FLAG_RESET_ON_FORK}
	if rank == ordinary {
		t.attr.Policy, t.attr.Nice = unix.SCHED_NORMAL, min(t.nice, niceness)
	}
	return t, err
}

// apply changes the threads in one go, with nothing that would let the runtime stop it. While only some are in
// real time, those can spin in wait for the others, and keep them from running. So its own thread is the last to fall.
func apply(threads []thread) (failure unix.Errno) {
	self := unix.Gettid()
	for _, last := range [...]bool{false, true} {
		for i := range threads {
			t := &threads[i]
			if (t.id == self) != last {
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

// Start starts a command that does not have this process's rank, even for its first instruction.
// The command must ask for no death signal.
func Start(cmd *exec.Cmd) error {
	if !raised.Load() {
		return cmd.Start()
	}
	result := make(chan error)
	go func() {
		// The thread ends with this goroutine. Until then the runtime makes no other from it, which would lose its rank too.
		runtime.LockOSThread()
		if err := resetOnFork(); err != nil {
			result <- fmt.Errorf("keep a new process out of real time: %w", err)
			return
		}
		result <- cmd.Start()
	}()
	return <-result
}

func resetOnFork() error {
	changing.Lock()
	defer changing.Unlock()
	attr, err := unix.SchedGetAttr(0, 0)
	if err != nil {
		return err
	}
	attr.Flags |= unix.SCHED_FLAG_RESET_ON_FORK
	return unix.SchedSetAttr(0, attr, 0)
}
