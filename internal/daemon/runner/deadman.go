package runner

import (
	"errors"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// A task with no reaper has a dead man's switch for each of its process groups, so that the kernel kills it when no
// process of splay's is left to. A switch is a pipe whose two ends the supervisor alone holds. Each end is set to send
// the group SIGKILL when the other closes, so it does not matter which of them the supervisor's death closes first.
//
// The kernel keeps the group itself and not its number, so a switch cannot reach a later group of that number.
// A group has no switch until the supervisor has found it. journal/dead-mans-switch.md has what it would cost to close that gap.

// armEvery is how often a supervisor looks for new process groups.
const armEvery = 250 * time.Millisecond

// mostSwitches leaves the supervisor half of its descriptors, however many groups a job makes.
func mostSwitches() int {
	var limit unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // it cannot fail
	return int(limit.Cur / 4)
}

// switches are a supervisor's dead man's switches.
type switches struct {
	armed map[int][2]int // by process group
	// foreign are the groups that the last look found outside the task, which need not be traced again.
	foreign map[int]bool
}

// armSwitches arms the command's own group at once, and the others as they appear, for as long as this process lives.
func armSwitches(command int) {
	s := switches{armed: map[int][2]int{}}
	s.arm(command)
	go func() {
		for range time.Tick(armEvery) {
			s.dropEmpty()
			s.look()
		}
	}()
}

// arm makes a group's switch. If it cannot, the next look tries again.
func (s *switches) arm(group int) {
	var pipe [2]int
	if len(s.armed) >= mostSwitches() || unix.Pipe2(pipe[:], unix.O_CLOEXEC) != nil {
		return
	}
	s.armed[group] = pipe
	// Even an empty pipe's size counts against its user, who may be the job's too.
	_, _ = unix.FcntlInt(uintptr(pipe[0]), unix.F_SETPIPE_SZ, os.Getpagesize())
	for _, end := range pipe {
		// These fail only if the group has just ended.
		_, _ = unix.FcntlInt(uintptr(end), unix.F_SETSIG, int(unix.SIGKILL))
		_, _ = unix.FcntlInt(uintptr(end), unix.F_SETOWN, -group)
		_, _ = unix.FcntlInt(uintptr(end), unix.F_SETFL, unix.O_ASYNC)
	}
}

// dropEmpty closes the switches of groups that have ended. Closing one fires it, so the
// kernel is asked: a look can miss a group whose processes fork and exit without pause.
func (s *switches) dropEmpty() {
	for group, pipe := range s.armed {
		if errors.Is(unix.Kill(-group, 0), unix.ESRCH) {
			unix.Close(pipe[0])
			unix.Close(pipe[1])
			delete(s.armed, group)
		}
	}
}

// look arms the task's new groups. It reads the files only of processes whose groups are new, so it is much cheaper than [descendants].
func (s *switches) look() {
	self, foreign := os.Getpid(), map[int]bool{}
	for _, pid := range numbered("/proc") {
		group, _ := unix.Getpgid(pid)
		if _, armed := s.armed[group]; armed || group <= 1 || foreign[group] {
			continue
		}
		if s.foreign[group] {
			foreign[group] = true
			continue
		}
		last, parent := pid, parentOf(pid)
		for parent != 0 && parent != self {
			last, parent = parent, parentOf(parent)
		}
		switch {
		case parent == self:
			s.arm(group)
		case last == 1: // or else an ancestor may have just ended, and the next look traces it again
			foreign[group] = true
		}
	}
	s.foreign = foreign
}
