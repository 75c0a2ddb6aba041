package runner

import (
	"bytes"
	"cmp"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// policeEvery is how often a supervisor compares its task with its bounds.
const policeEvery = 250 * time.Millisecond

// bounds are the limits that the kernel does not keep on this node, so that the supervisor must. Zero is no limit.
type bounds struct {
	MemoryBytes int64
	// Threads is the task's share of the process ids. It may pass that until the machine has ThreadsInAll.
	Threads, ThreadsInAll uint64
	// DiskReserve is the room that the spare home must leave on its disk, if it holds more than LargeHome.
	DiskReserve, LargeHome int64
}

// A check returns why its task must be killed, or "".
type check func() string

// police kills the task if it passes a bound before empty is closed. The channel that it returns then holds the reason.
func (l *launch) police(empty <-chan struct{}) <-chan string {
	verdict := make(chan string, 1)
	watch := func(over check) {
		for {
			select {
			case <-empty:
				return
			case <-time.After(policeEvery):
			}
			if why := over(); why != "" {
				verdict <- why
				l.endAll(0, nil, empty)
				return
			}
		}
	}
	if l.Bounds.MemoryBytes > 0 {
		go watch(l.Bounds.memoryCheck())
	}
	if l.Bounds.Threads > 0 {
		go watch(l.Bounds.checkThreads)
	}
	if l.Bounds.DiskReserve > 0 {
		go watch(l.Bounds.homeCheck(l.SpareHome))
	}
	return verdict
}

// memoryCheck needs two looks in a row, since a child of vfork shows all its parent's memory for a moment.
// Resident memory is cheap to read, but counts a shared page once for each process.
func (b bounds) memoryCheck() check {
	over := false
	return func() string {
		pids, wasOver := descendants(os.Getpid()), over
		over = memoryOf(pids, "status", "RssAnon:", "RssShmem:", "VmSwap:") > b.MemoryBytes &&
			memoryOf(pids, "smaps_rollup", "Pss:", "SwapPss:")-memoryOf(pids, "smaps_rollup", "Pss_File:") > b.MemoryBytes
		if over && wasOver {
			return "the task ran out of memory, since it passed its --mem"
		}
		return ""
	}
}

// memoryOf adds up some fields, which are in KiB, of one file of each process.
func memoryOf(pids []int, file string, fields ...string) (total int64) {
	for _, pid := range pids {
		text := procFile(pid, file)
		for _, field := range fields {
			var kib int64
			_, rest, _ := bytes.Cut(text, []byte("\n"+field))
			_, _ = fmt.Sscan(string(rest), &kib) // a process that has ended has none
			total += kib << 10
		}
	}
	return total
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

// homeCheck lets a task read or empty a large home on a disk that is nearly full, and write a little there.
func (b bounds) homeCheck(home string) check {
	least := int64(math.MaxInt64)
	var next time.Time
	return func() string {
		began := time.Now()
		if free, _ := diskRoom(home); free >= b.DiskReserve || began.Before(next) {
			return ""
		}
		size := treeBytes(home)
		next = began.Add(10 * time.Since(began)) // a home may have millions of files
		least = min(least, size)
		if size < b.LargeHome || size-least < b.LargeHome/16 {
			return ""
		}
		return fmt.Sprintf("the disk of the home %s is nearly full, and that home has %d MiB and was still growing; delete some of it, or write elsewhere", home, size>>20)
	}
}

// diskRoom returns zeros for a path that is not there.
func diskRoom(path string) (free, total int64) {
	var disk unix.Statfs_t
	_ = unix.Statfs(path, &disk)
	return int64(disk.Bavail) * disk.Bsize, int64(disk.Blocks) * disk.Bsize
}

// treeBytes returns the room that a directory takes, as far as it can be read.
func treeBytes(dir string) (total int64) {
	const blockBytes = 512
	_ = filepath.Walk(dir, func(_ string, info fs.FileInfo, _ error) error {
		if info != nil {
			total += blockBytes * info.Sys().(*syscall.Stat_t).Blocks
		}
		return nil
	})
	return total
}

// boundsOf returns the bounds that a task has whatever its job asks for.
func (r *Runner) boundsOf(accelerators int, spareHome string) (b bounds) {
	const mostReserve = 16 << 30
	if !r.containment.Pids {
		b.Threads, b.ThreadsInAll = r.config.shareOfProcessIDs(accelerators), r.config.processIDs
	}
	_, disk := diskRoom(spareHome)
	reserve := min(disk/20, mostReserve)
	b.DiskReserve, b.LargeHome = cmp.Or(r.config.diskReserve, reserve), cmp.Or(r.config.largeHome, reserve)
	return b
}
