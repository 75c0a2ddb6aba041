package runner

import (
	"bytes"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// Tracing leaves two doubts. A program that cannot be traced may have had SIGTERM from its wrapper, or may never get it.
// And a worker of a process that ignores the signal may be a trainer, or a helper that the process needs in order to finish.
//
// Such a process gets its signal late, at half of the grace. Whichever it is, a save that takes under half of the grace
// is then kept. A wrapper that acts within wrapperPatience leaves no doubt, since its programs are held meanwhile:
// see [stopper.takeOver] for a script, and [stopper.watchLauncher] for any other.
// Nor does a slower one, if the kernel says which processes have taken the signal: see stop_delivery.go.

// deliveryPatience is how long a signal that has been sent may take to show as delivered, since a debugger handles it first.
const deliveryPatience = time.Second

// doubt is what is known of a process that cannot be traced.
type doubt struct {
	delivery *delivery // nil if the kernel will not say whether it has had SIGTERM
	// until is when it is signalled as an orphan.
	until time.Time
}

// putOff has some processes left alone until half of the grace is over, or the doubt is. It comes before their wrapper's signal.
func (s *stopper) putOff(pids []int) {
	for _, pid := range pids {
		delivery, _ := watchDelivery(pid) // without one, the process is signalled late
		s.mu.Lock()
		if s.doubtful[pid] == nil {
			s.doubtful[pid] = &doubt{delivery, s.halfway}
		}
		s.mu.Unlock()
	}
}

// wasDelivered reports whether the kernel says that a doubtful process has taken SIGTERM.
func (s *stopper) wasDelivered(pid int) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	doubt := s.doubtful[pid]
	return doubt != nil && doubt.delivery != nil && doubt.delivery.seen()
}

// tellLate signals some processes once half of the grace is over, if they are still the task's.
func (s *stopper) tellLate(pids []int) {
	if len(pids) == 0 {
		return
	}
	time.AfterFunc(time.Until(s.halfway), func() {
		isOther := func(pid int) bool { return !slices.Contains(pids, pid) }
		s.tellEach(slices.DeleteFunc(offspring(os.Getpid()), isOther))
	})
}

// isPutOff reports whether an orphan is still to be left alone. Its wrapper has gone, so any signal from that soon shows if deliveries do.
func (s *stopper) isPutOff(pid int) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	doubt := s.doubtful[pid]
	if doubt == nil {
		return false
	}
	if soon := time.Now().Add(deliveryPatience); doubt.delivery != nil && soon.Before(doubt.until) {
		doubt.until = soon
	}
	return time.Now().Before(doubt.until)
}

// takeOver signals the held programs of a busy shell, unless the shell does so first. The programs stay held meanwhile, so that
// any signal shows. The shell is then stopped until they have exited, so that it cannot send a second one.
func (s *stopper) takeOver(shell int, programs []int) {
	if len(programs) == 0 {
		return
	}
	settled := func() bool { return !running(shell) || slices.ContainsFunc(programs, wasSignalled) }
	for end := time.Now().Add(wrapperPatience - shellPatience); time.Now().Before(end); time.Sleep(traceEvery) {
		if settled() {
			return
		}
	}
	stopped := holdChildren(shell, []int{shell})
	if settled() {
		s.release(stopped)
		return
	}
	s.tellEach(programs)
	go func() {
		for slices.ContainsFunc(programs, running) {
			time.Sleep(lookEvery)
		}
		s.release(stopped)
	}()
}

// holdPrograms stops those of a launcher's programs that are safe to stop, and returns them. Those of a shell with job control are not.
func holdPrograms(programs []int) (held []int) {
	for _, pid := range programs {
		if mayBeHungUp(pid) {
			continue
		}
		leader := pid
		if parent := parentOf(pid); isShell(parent) {
			leader = parent
		}
		held = append(held, holdChildren(leader, []int{pid})...)
	}
	return held
}

// mayBeHungUp reports whether a process's group can become an orphan, at which the kernel sends SIGHUP to all of it if any member is stopped.
// The group of a session's leader is an orphan already.
func mayBeHungUp(pid int) bool {
	session, _ := unix.Getsid(pid)
	return session != groupOf(pid)
}

// watchLauncher holds each of a launcher's programs until the launcher signals it, exits, or has had wrapperPatience.
// A program that shows SIGTERM gets no other. One that has been held throughout and shows none as the launcher exits
// has surely had none, and gets it at once as an orphan.
func (s *stopper) watchLauncher(launcher int, held []int) {
	freezing.RLock() // A launcher that is paused for its --cpus could not react.
	defer freezing.RUnlock()
	end := time.Now().Add(min(wrapperPatience, time.Until(s.halfway)/2))
	// A launcher such as su stops itself when its program stops.
	for len(held) > 0 && time.Now().Before(end) && !inState(launcher, "T") {
		exited := !running(launcher) // It is looked at first, so that all that it did shows in what follows.
		var kept []int
		for _, pid := range held {
			switch {
			case wasSignalled(pid) || !inState(pid, "Tt") || canTakeSignals(pid):
				s.release([]int{pid})
			case exited:
				s.release([]int{pid})
				s.endDoubt(pid)
			default:
				kept = append(kept, pid)
			}
		}
		held = kept
		time.Sleep(time.Millisecond)
	}
	s.release(held)
	if inState(launcher, "T") {
		_ = unix.Kill(launcher, unix.SIGCONT) // it may have been killed
	}
}

func (s *stopper) endDoubt(pid int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.doubtful, pid)
}

// isWorker reports whether a process is a copy of its parent's program: a fork, or one that Python's multiprocessing has spawned.
func isWorker(pid int) bool {
	return isFork(pid) || bytes.Contains(procFile(pid, "cmdline"), []byte("\x00--multiprocessing-fork\x00"))
}

// isLoader reports whether a process has the handlers that a data loader's workers install, in PyTorch and in Paddle.
// Runtimes and debugging aids that catch those faults catch SIGILL too. A worker inherits that from a trainer
// which uses Python's faulthandler, so the name that PyTorch gives its workers counts first.
func isLoader(pid int) bool {
	if string(procFile(pid, "comm")) == "pt_data_worker\n" {
		return true
	}
	caught := signalsOf(pid, "SigCgt")
	return caught.has(unix.SIGBUS) && caught.has(unix.SIGSEGV) && !caught.has(unix.SIGILL)
}
