package runner

import (
	"fmt"
	"os"
	"os/signal"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Some wrappers hide whether they will pass SIGTERM on: a script that notes it and goes on polling, a launcher that ignores
// it, or one that passes it on and exits. No look at them can tell, since any of them may do so a moment later. So the
// programs beneath such a wrapper are traced for the rest of the stop, and the kernel shows the supervisor each signal
// before the program has it. The supervisor lets the first SIGTERM through, from whomever, and drops any other
// but the program's own. It can then send its own without knowing what the wrapper does.
//
// Tracing stops nothing by itself, and a parent cannot see it. stop_doubt.go deals with a process that cannot be traced.

const (
	// traceEvery is how often the supervisor looks for new threads, and for signals that it is due to send.
	traceEvery = 5 * time.Millisecond
	// wrapperPatience is how long a wrapper that goes on as before has to pass the stop on in its own way.
	wrapperPatience = 2 * time.Second
)

// tracer has each of some processes get one SIGTERM at the most.
type tracer struct {
	once     sync.Once
	requests chan traceRequest
	empty    <-chan struct{} // closed once the task has no process
}

type traceRequest struct {
	pids []int
	// due, unless it is zero, is when those that have had no order to save or end are sent SIGTERM.
	due time.Time
	// untraced is given those that the kernel refuses.
	untraced chan []int
}

// tracee is one traced process.
type tracee struct {
	threads []int
	due     time.Time
	// termed says that it has had SIGTERM, and ordered that it has had that or another of orderSignals.
	termed, ordered bool
}

// trace traces some processes, and returns those that cannot be traced.
func (t *tracer) trace(pids []int, due time.Time) (untraced []int) {
	if len(pids) == 0 {
		return nil
	}
	t.once.Do(func() {
		t.requests = make(chan traceRequest)
		go t.run()
	})
	request := traceRequest{pids, due, make(chan []int)}
	select {
	case t.requests <- request:
		return <-request.untraced
	case <-t.empty:
		return nil
	}
}

// run asks every thread whether it has stopped, since the supervisor's wait for its children takes the kernel's notices of that.
// It does so at each SIGCHLD. A program that has signals often, as from Go's runtime or a profiler, would crawl if each waited for a poll.
func (t *tracer) run() {
	runtime.LockOSThread() // the kernel takes requests only from the thread that began the tracing
	tracees := map[int]*tracee{}
	stops := make(chan os.Signal, 1)
	signal.Notify(stops, unix.SIGCHLD)
	defer signal.Stop(stops)
	poll := time.NewTicker(traceEvery)
	defer poll.Stop()
	for {
		select {
		case <-t.empty:
			return
		case request := <-t.requests:
			var untraced []int
			for _, pid := range request.pids {
				if tracees[pid] == nil {
					tracees[pid] = &tracee{}
				}
				tracees[pid].due = request.due
				tracees[pid].seize(pid)
				if len(tracees[pid].threads) == 0 {
					delete(tracees, pid)
					untraced = append(untraced, pid)
				}
			}
			request.untraced <- untraced
		case <-stops:
			for pid, tracee := range tracees {
				tracee.resumeAll(pid)
			}
			continue
		case <-poll.C:
		}
		for pid, tracee := range tracees {
			if !running(pid) {
				delete(tracees, pid)
				continue
			}
			tracee.tend(pid)
		}
	}
}

// seize traces the threads that are new. Any thread may take a signal that is sent to the process.
func (p *tracee) seize(pid int) {
	untraceable := func(thread int) bool { return !slices.Contains(p.threads, thread) && unix.PtraceSeize(thread) != nil }
	p.threads = slices.DeleteFunc(numbered(fmt.Sprintf("/proc/%d/task", pid)), untraceable)
}

func (p *tracee) tend(pid int) {
	p.seize(pid)
	p.resumeAll(pid)
	if !p.due.IsZero() && time.Now().After(p.due) && !p.ordered && len(p.threads) > 0 {
		p.due = time.Time{}
		_ = unix.Kill(pid, unix.SIGTERM) // it may have just ended
	}
}

func (p *tracee) resumeAll(pid int) {
	for _, thread := range p.threads {
		p.resume(pid, thread)
	}
}

// resume lets a thread go on if it has stopped for the tracer, with its signal unless that is a second SIGTERM from another process.
func (p *tracee) resume(pid, thread int) {
	var info unix.Siginfo
	_, _, notStopped := unix.Syscall6(unix.SYS_PTRACE, unix.PTRACE_GETSIGINFO, uintptr(thread), 0, uintptr(unsafe.Pointer(&info)), 0, 0)
	if notStopped != 0 {
		return
	}
	signal := unix.Signal(info.Signo)
	groupEvent := info.Code>>8 == unix.PTRACE_EVENT_STOP
	switch {
	case groupEvent && signal != unix.SIGTRAP: // The process has been stopped, and must stay so until SIGCONT.
		_, _, _ = unix.Syscall6(unix.SYS_PTRACE, unix.PTRACE_LISTEN, uintptr(thread), 0, 0, 0, 0)
		return
	case groupEvent, signal == unix.SIGTERM && p.termed && !sentByItself(pid, &info):
		signal = 0
	}
	p.termed = p.termed || signal == unix.SIGTERM
	p.ordered = p.ordered || slices.Contains(orderSignals, signal)
	_ = unix.PtraceCont(thread, int(signal)) // it may have been killed
}

// sentByItself reports whether a process has sent itself a signal, as many do with SIGTERM in order to end once they have saved.
func sentByItself(pid int, info *unix.Siginfo) bool {
	// These are the first fields of a siginfo_t of kill or tgkill. The sender is in a union that is aligned like a pointer.
	type killInfo struct {
		_, _, _ int32
		_       [0]uintptr
		sender  int32
	}
	return int((*killInfo)(unsafe.Pointer(info)).sender) == innermostID(pid) // the sender's id is that in the receiver's namespace
}

// launchedBy returns the programs with a handler for SIGTERM that a process has started, directly or through scripts.
// It leaves out mere forks of the process, such as a data loader's workers.
func launchedBy(pid int) []int {
	return slices.DeleteFunc(withHandlers(childrenOf(pid)), isFork)
}

// isFork reports whether a process has run no program since it was forked.
func isFork(pid int) bool {
	const flagsField, forkedWithNoExec = 6, 0x40
	fields := status(pid)
	if len(fields) <= flagsField {
		return false
	}
	flags, _ := strconv.ParseUint(string(fields[flagsField]), 10, 64)
	return flags&forkedWithNoExec != 0
}

// traceBeneath traces what a process that is no shell has launched, just before that process is sent SIGTERM.
func (s *stopper) traceBeneath(pid int) {
	switch {
	case ignores(pid, unix.SIGTERM):
		// This is a launcher, or a trainer that means to finish and needs its workers for that.
		untraced := s.tracer.trace(slices.DeleteFunc(launchedBy(pid), isWorker), time.Now().Add(wrapperPatience))
		isTrainer := func(child int) bool { return isWorker(child) && !isLoader(child) }
		s.tellLate(slices.DeleteFunc(withHandlers(childrenOf(pid)), func(child int) bool { return !isTrainer(child) }))
		s.tellEach(untraced) // a launcher that ignores the signal cannot pass it on
	case hasHandler(pid) && !isTorchrun(pid): // torchrun waits for its workers, so they never become orphans
		untraced := s.tracer.trace(launchedBy(pid), time.Time{})
		s.putOff(untraced)
		if held := holdPrograms(untraced); len(held) > 0 {
			go s.watchLauncher(pid, held)
		}
	}
}
