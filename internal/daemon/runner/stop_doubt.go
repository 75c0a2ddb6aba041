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
// is then kept. The one doubt that can be ended sooner is that of a script's program: see [stopper.takeOver].

// putOff has some processes left alone until half of the grace is over.
func (s *stopper) putOff(pids []int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, pid := range pids {
		s.doubtful[pid] = true
	}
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

func (s *stopper) isPutOff(pid int) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.doubtful[pid] && time.Now().Before(s.halfway)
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
