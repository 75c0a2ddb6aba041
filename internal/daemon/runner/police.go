package runner

import (
	"bytes"
	"cmp"
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// policeEvery is how often a supervisor compares its task with its bounds.
const policeEvery = 250 * time.Millisecond

// bounds are the limits that the kernel does not keep on this node, so that the supervisor must. Zero is no limit.
type bounds struct {
	MemoryBytes, MilliCPUs int64
	// Restrained says that nothing else keeps the task from crowding the agent off a processor.
	Restrained bool
	// Threads is the task's share of the process ids. It may pass that until the machine has ThreadsInAll.
	Threads, ThreadsInAll uint64
	// DiskReserve is the room that the spare home must leave on its disk, if it holds more than LargeHome.
	DiskReserve, LargeHome int64
}

// A check returns why its task must be killed, or "".
type check func() string

// police slows or kills the task if it passes a bound before empty is closed. The function that it returns gives the reason for a kill, or "".
func (l *launch) police(empty <-chan struct{}) (verdict func() string) {
	var first atomic.Value
	watch := func(over check) {
		for {
			select {
			case <-empty:
				return
			case <-time.After(policeEvery):
			}
			if why := over(); why != "" {
				first.CompareAndSwap(nil, why)
				l.endAll(0, nil, empty)
				return
			}
		}
	}
	if l.Bounds.MilliCPUs > 0 {
		go l.throttle(empty)
	}
	if l.Bounds.Restrained {
		go restrain(empty)
	}
	if l.Bounds.MemoryBytes > 0 {
		go watch(l.Bounds.memoryCheck())
	}
	if l.Bounds.Threads > 0 {
		go watch(l.Bounds.checkThreads)
	}
	if l.Bounds.DiskReserve > 0 {
		go watch(l.Bounds.homeCheck(l.SpareHome, func() (int64, bool) { return bytesWritten(l.SpareHome) }))
	}
	return func() string {
		why, _ := first.Load().(string)
		return why
	}
}

// overMemory is the reason for killing a task that has passed its memory.
const overMemory = "the task ran out of memory, since it passed its --mem"

// memoryCheck needs two looks in a row, since a child of vfork shows all its parent's memory for a moment.
// Resident memory is cheap to read, but counts a shared page once for each process.
func (b bounds) memoryCheck() check {
	over := false
	return func() string {
		pids, wasOver := descendants(os.Getpid()), over
		over = residentMemory(pids) > b.MemoryBytes && heldMemory(pids, procFile) > b.MemoryBytes
		if over && wasOver {
			return overMemory
		}
		return ""
	}
}

func residentMemory(pids []int) (total int64) {
	for _, pid := range pids {
		total += memoryOf(procFile(pid, "status"), "RssAnon:", "RssShmem:", "VmSwap:")
	}
	return total
}

// heldMemory leaves out mapped files. It reads each process once, since a file may be unmapped between two readings.
func heldMemory(pids []int, read func(pid int, file string) []byte) (total int64) {
	for _, pid := range pids {
		rollup := read(pid, "smaps_rollup")
		total += memoryOf(rollup, "Pss:", "SwapPss:") - memoryOf(rollup, "Pss_File:")
	}
	return total
}

// memoryOf adds up some fields, which are in KiB, of a process's file.
func memoryOf(text []byte, fields ...string) (total int64) {
	for _, field := range fields {
		total += numberAfter(text, field) << 10
	}
	return total
}

// numberAfter returns a field of a process's file, other than its first.
func numberAfter(text []byte, field string) (number int64) {
	_, rest, _ := bytes.Cut(text, []byte("\n"+field))
	_, _ = fmt.Sscan(string(rest), &number) // a process that has ended has none
	return number
}

func (b bounds) checkThreads() string {
	if machineThreads() <= b.ThreadsInAll {
		return ""
	}
	var own uint64
	for _, pid := range descendants(os.Getpid()) {
		own += uint64(threadCount(pid))
	}
	if own <= b.Threads {
		return ""
	}
	return fmt.Sprintf("the node is short of process ids, and the task has %d processes and threads, where its share is %d", own, b.Threads)
}

// machineThreads returns how many threads there are, or 0 if that is hidden.
func machineThreads() (count uint64) {
	load, _ := os.ReadFile("/proc/loadavg")
	_, rest, _ := strings.Cut(string(load), "/")
	_, _ = fmt.Sscan(rest, &count)
	return count
}

// diskRoom returns zeros for a path that is not there.
func diskRoom(path string) (free, total int64) {
	var disk unix.Statfs_t
	_ = unix.Statfs(path, &disk)
	return int64(disk.Bavail) * disk.Bsize, int64(disk.Blocks) * disk.Bsize
}

// boundsOf returns the bounds that a task has whatever its job asks for.
func (r *Runner) boundsOf(accelerators int, spareHome string) (b bounds) {
	const mostReserve = 16 << 30
	if !r.containment.Pids {
		b.Threads, b.ThreadsInAll = r.config.shareOfProcessIDs(accelerators), r.config.processIDs
	}
	b.Restrained = !r.containment.CPU
	_, disk := diskRoom(spareHome)
	reserve := min(disk/20, mostReserve)
	b.DiskReserve, b.LargeHome = cmp.Or(r.config.diskReserve, reserve), cmp.Or(r.config.largeHome, reserve)
	return b
}
