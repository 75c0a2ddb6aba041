package runner

import (
	"io"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// A stop must leave a program the processes that it needs in order to save, such as a data loader's workers, and must
// not repeat a signal that a launcher has passed on, since many programs take a second SIGTERM as an order to quit.
//
// So SIGTERM goes down the tree of processes. The command gets it first. Every other process gets it when it has no
// parent left in the task, which is when the supervisor adopts it. A daemon, which had none to begin with, and a process
// that is forked during the stop also wait until the command has exited, since the command may need them in order to save.
// No process is therefore missed, and nothing needs to be frozen. No process is sent SIGTERM twice.
// SIGKILL follows for all of them when the grace is over: see [launch.endAll].
//
// Four kinds of process would defeat that rule, and each has a file: shells that trap the signal (stop_shell.go),
// torchrun (stop_torchrun.go), filters such as tee (stop_filter.go), and wrappers that hide what they do (stop_trace.go).
// A process of which nothing can be learnt gets its signal late (stop_doubt.go).

// stopper sends SIGTERM to the processes of one task.
type stopper struct {
	// handlers are the processes, other than shells, that had a handler for SIGTERM when the stop began.
	handlers map[int]bool
	// hadParent are the processes that had a parent in the task when the stop began.
	hadParent map[int]bool
	tracer    tracer
	// halfway is when half of the grace is over.
	halfway time.Time

	mu   sync.Mutex
	told map[int]bool // the processes that are known to have had SIGTERM, from anybody
	// doubtful are the processes that may have had it, and get none as orphans while that is so.
	doubtful map[int]*doubt
}

// askToEnd begins to stop the task that child enters, and goes on in the background until empty is closed.
// It returns as the command is signalled, from when its grace period counts. A task that has expired is not waited for.
func (l *launch) askToEnd(child int, ready *os.File, grace time.Duration, exited, empty, expired <-chan struct{}) {
	halfway := time.Now().Add(grace / 2)
	signalled := make(chan struct{})
	justBefore := sync.OnceFunc(func() { close(signalled) })
	go func() {
		if !entered(ready) {
			// A child that is not yet the command may catch the signal and still go on, so it gets another as it becomes the command.
			_ = unix.Kill(child, unix.SIGTERM)
			justBefore()
			_, _ = io.Copy(io.Discard, ready)
		}
		processes := descendants(os.Getpid())
		s := newStopper(processes)
		s.tracer.empty = empty
		s.halfway = halfway
		if slices.Contains(processes, child) {
			s.tellCommand(child, processes, justBefore)
		}
		justBefore()
		if !l.Waits { // mpirun, on rank 0, stops what it has started here. Its daemon would take SIGTERM as an order to kill them.
			s.tellOrphans(exited, empty)
		}
	}()
	select {
	case <-signalled:
	case <-expired:
	}
}

func newStopper(processes []int) *stopper {
	s := &stopper{handlers: map[int]bool{}, hadParent: map[int]bool{}, told: map[int]bool{}, doubtful: map[int]*doubt{}}
	for _, pid := range processes {
		s.handlers[pid] = hasHandler(pid) && !isShell(pid)
		s.hadParent[pid] = parentOf(pid) != os.Getpid()
	}
	return s
}

// tellCommand signals the command. It calls justBefore at the last moment before the first signal, and may do so again.
func (s *stopper) tellCommand(command int, processes []int, justBefore func()) {
	if workers := exposedWorkers(processes); len(workers) > 0 {
		justBefore()
		launchers := torchrunsOf(workers)
		s.tellAndAwait(workers)
		time.AfterFunc(launcherPatience, func() { killTorchruns(launchers) })
	}
	s.tell(command, justBefore)
	if exiting(command) { // The kernel may take long over that, or wait for one of these.
		s.tellProgramsOf(command)
	}
}

// tellProgramsOf signals the children of a command that is exiting. One that cannot be traced may have had the signal from the command, just as an orphan may.
func (s *stopper) tellProgramsOf(command int) {
	programs := slices.DeleteFunc(childrenOf(command), mayBeFilter)
	s.tellLate(slices.Clone(programs))
	s.tellEach(slices.DeleteFunc(programs, s.isPutOff))
}

// tellOrphans signals each process that the supervisor has adopted or goes on to adopt, until empty is closed.
// Until exited is closed, it leaves out those that the command may still need.
func (s *stopper) tellOrphans(exited, empty <-chan struct{}) {
	filters, commandRuns := filterWatch{}, true
	spared := func(pid int) bool {
		mayBeNeeded := commandRuns && !s.hadParent[pid]
		return mayBeNeeded || s.wasTold(pid) || s.isPutOff(pid) || filters.spares(pid)
	}
	for {
		s.tellEach(slices.DeleteFunc(children(), spared))
		select {
		case <-empty:
			return
		case <-exited:
			exited, commandRuns = nil, false
		case <-time.After(pollEvery):
		}
	}
}

// tellEach signals some processes without waiting for any shell among them to react.
func (s *stopper) tellEach(pids []int) {
	for _, pid := range pids {
		if isTrappingShell(pid) {
			go s.tell(pid, func() {})
		} else {
			s.tell(pid, func() {})
		}
	}
}

// tell sends a process SIGTERM unless it has had one. It calls justBefore at the last moment before the signal, or in place of it.
func (s *stopper) tell(pid int, justBefore func()) {
	// A program that takes a second signal as an order to quit has dropped its handler on getting the first.
	reacted := s.handlers[pid] && !hasHandler(pid)
	first := s.markTold(pid) && !s.wasDelivered(pid)
	switch {
	case reacted || !first:
		justBefore()
	case isTrappingShell(pid):
		s.tellShell(pid, justBefore)
	case programOf(pid) == "timeout" && len(childrenOf(pid)) > 0:
		// It would signal its command and then its whole process group, which has the command's loaders. It ends with its command.
		justBefore()
		s.tellEach(childrenOf(pid))
	default:
		s.traceBeneath(pid)
		justBefore()
		_ = unix.Kill(pid, unix.SIGTERM) // it may have just ended
	}
}

// markTold records that a process has had SIGTERM, and reports whether that is news.
func (s *stopper) markTold(pid int) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	news := !s.told[pid]
	s.told[pid] = true
	return news
}

func (s *stopper) wasTold(pid int) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.told[pid]
}
