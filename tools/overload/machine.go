package main

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// period is short beside any wait that a server judges by.
const period = 4 * time.Millisecond

// core is one of which a thread of this process takes a part in each period.
type core struct {
	number int
	taken  atomic.Int64 // a time.Duration
}

// takeCore returns the first core that this process may use, and the list of the others.
func takeCore() (c *core, others string, err error) {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return nil, "", err
	}
	if allowed.Count() < 6 {
		return nil, "", fmt.Errorf("it needs six cores, and has %d", allowed.Count())
	}
	var numbers []string
	for i := 0; len(numbers) < allowed.Count(); i++ {
		if !allowed.IsSet(i) {
			continue
		}
		if numbers = append(numbers, strconv.Itoa(i)); c == nil {
			c = &core{number: i}
		}
	}
	started := make(chan error)
	go c.take(started)
	return c, strings.Join(numbers[1:], ","), <-started
}

func (c *core) take(started chan<- error) {
	runtime.LockOSThread()
	var only unix.CPUSet
	only.Set(c.number)
	if err := errors.Join(unix.SchedSetaffinity(0, &only), unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_FIFO, Priority: 1}, 0)); err != nil {
		started <- fmt.Errorf("taking core %d at real-time priority: %w", c.number, err)
		return
	}
	for close(started); ; {
		taken := time.Duration(c.taken.Load())
		for began := time.Now(); time.Since(began) < taken; { // The spinning is the work.
		}
		// Go's own sleep is too coarse, and a call that its scheduler knew of would wake other threads.
		rest := unix.NsecToTimespec(int64(period - taken))
		for errno := unix.EINTR; errno == unix.EINTR; {
			_, _, errno = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&rest)), uintptr(unsafe.Pointer(&rest)), 0)
		}
	}
}

// leave leaves a part of the core to others.
func (c *core) leave(part float64) { c.taken.Store(int64(max(1-part, 0) * float64(period))) }

// pin moves processes to the core.
func (c *core) pin(pids []int) (err error) {
	for _, pid := range pids {
		err = errors.Join(err, exec.Command("taskset", "-apc", strconv.Itoa(c.number), strconv.Itoa(pid)).Run())
	}
	return err
}

// descendants returns the processes under one that have an argument.
func descendants(parent int, argument string) (found []int) {
	lists, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", parent))
	for _, list := range lists {
		children, _ := os.ReadFile(list) // The thread may have ended.
		for child := range strings.FieldsSeq(string(children)) {
			pid, _ := strconv.Atoi(child)
			if arguments, _ := os.ReadFile("/proc/" + child + "/cmdline"); slices.Contains(strings.Split(string(arguments), "\x00"), argument) {
				found = append(found, pid)
			}
			found = append(found, descendants(pid, argument)...)
		}
	}
	return found
}

// datagramRate returns how many UDP datagrams a second are read over the next while.
func datagramRate(while time.Duration) (float64, error) {
	before, firstErr := datagrams()
	time.Sleep(while)
	after, err := datagrams()
	return (after - before) / while.Seconds(), errors.Join(firstErr, err)
}

func datagrams() (count float64, err error) {
	counters, err := os.ReadFile("/proc/net/snmp")
	if err == nil {
		// The second line for UDP has the figures, and InDatagrams is the first.
		_, err = fmt.Sscanf(string(counters[strings.LastIndex(string(counters), "\nUdp: ")+1:]), "Udp: %f", &count)
	}
	return count, err
}
