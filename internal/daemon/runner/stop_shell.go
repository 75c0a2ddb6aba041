package runner

import (
	"bytes"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// A wrapper script that traps SIGTERM may pass the signal on and wait, pass it on and exit, or never pass it on. It cannot
// even run its trap while a program is in the foreground. The program must get exactly one SIGTERM in each case.
//
// The kernel does not say which signals a process has had, but a stopped process shows those that wait for it. So the
// shell's children are held with SIGSTOP while the shell reacts. If it has signalled none of them, and only waits for
// them again, the supervisor passes the signal on in its place. A shell that is busy with its trap is left to it for a while.

// shellPatience is the longest that a shell's children are held.
const shellPatience = 500 * time.Millisecond

var shells = []string{"sh", "ash", "bash", "dash", "ksh", "mksh", "zsh"}

// programOf goes by the first argument, which for a script is the interpreter on its first line.
func programOf(pid int) string {
	program, _, _ := bytes.Cut(procFile(pid, "cmdline"), []byte{0})
	return filepath.Base(string(program))
}

func isShell(pid int) bool { return slices.Contains(shells, programOf(pid)) }

// isTrappingShell reports whether a process is a shell that SIGTERM does not simply end.
func isTrappingShell(pid int) bool {
	return isShell(pid) && (hasHandler(pid) || ignores(pid, unix.SIGTERM))
}

// tellShell sends SIGTERM to a shell that traps or ignores it, and to those of its children that the shell leaves waiting.
func (s *stopper) tellShell(shell int, justBefore func()) {
	freezing.RLock() // A shell that is paused for its --cpus could not react.
	defer freezing.RUnlock()
	family := childrenOf(shell)
	// A trap may signal a program behind a subshell too, by its name or its group.
	held := holdChildren(shell, slices.Compact(slices.Sorted(slices.Values(append(withHandlers(family), family...)))))
	defer func() { s.release(held) }()
	isHeld := func(pid int) bool { return slices.Contains(held, pid) }
	programs := withHandlers(family)
	s.putOff(s.tracer.trace(slices.DeleteFunc(slices.Clone(programs), isHeld), time.Time{}))
	justBefore()
	_ = unix.Kill(shell, unix.SIGTERM) // it may have just ended

	var passed []int
	isNew := func(pid int) bool { return !slices.Contains(family, pid) }
	for end := time.Now().Add(shellPatience); running(shell) && time.Now().Before(end); time.Sleep(time.Millisecond) {
		// The shell is looked at first, so that all it did before it fell asleep shows in what follows.
		if !waitsForChild(shell) {
			continue
		}
		if slices.ContainsFunc(held, wasSignalled) {
			return
		}
		present := slices.DeleteFunc(childrenOf(shell), func(pid int) bool { return slices.Contains(family, pid) && !running(pid) })
		if slices.ContainsFunc(present, isNew) || slices.ContainsFunc(passed, exists) || !waitsForChild(shell) {
			continue
		}
		passed = awaited(present)
		if len(passed) == 0 {
			return
		}
		isPassed := func(pid int) bool { return slices.Contains(passed, pid) }
		s.release(slices.DeleteFunc(slices.Clone(held), func(pid int) bool { return !isPassed(pid) }))
		held = slices.DeleteFunc(held, isPassed)
		s.tellEach(passed)
		// If these end at once, as a polling loop's sleep does, the trap runs and may signal the others.
		if len(held) == 0 {
			return
		}
	}
	// The shell is still busy, with its trap or with whatever it did before. A held signal shows to the tracer on release.
	if running(shell) {
		untraced := s.tracer.trace(slices.DeleteFunc(programs, s.wasTold), time.Now().Add(wrapperPatience))
		s.tellLate(slices.DeleteFunc(slices.Clone(untraced), isHeld))
		s.takeOver(shell, slices.DeleteFunc(untraced, func(pid int) bool { return !isHeld(pid) }))
	}
}

// awaited returns the children of a waiting shell that are to get SIGTERM in its place. Those are the ones in the
// foreground, which keep its trap from running. If there are none, they are the ones that have a handler. The others
// could only die, and the trap may have told them to save in some other way.
func awaited(children []int) []int {
	// A shell without job control has its background commands ignore SIGQUIT. Bash ignores that signal in any case.
	inBackground := func(pid int) bool { return ignores(pid, unix.SIGQUIT) && (ignores(pid, unix.SIGINT) || !isShell(pid)) }
	children = slices.DeleteFunc(children, isFilter)
	foreground := slices.DeleteFunc(slices.Clone(children), inBackground)
	if len(foreground) == 0 {
		return withHandlers(children)
	}
	// A program that handles SIGQUIT, as torchrun does, only seems to be in the foreground. The newest child is the
	// surest, so it goes first if it will end at once.
	if newest := foreground[len(foreground)-1]; !hasHandler(newest) {
		return []int{newest}
	}
	return foreground
}

// withHandlers returns those of some processes that have a handler for SIGTERM. It looks through a shell that has none, as in `(cd run; ./train; ./test) &`.
func withHandlers(pids []int) (found []int) {
	for _, pid := range pids {
		if hasHandler(pid) {
			found = append(found, pid)
		} else if isShell(pid) {
			found = append(found, withHandlers(childrenOf(pid))...)
		}
	}
	return found
}

// holdChildren stops a shell's children, and returns those that it stopped. It leaves out any in another process group,
// since a shell with job control would take a stopped one to have ended, and any that the job has stopped itself.
func holdChildren(shell int, children []int) (held []int) {
	for _, pid := range children {
		if groupOf(pid) == groupOf(shell) && !inState(pid, "TtZ") {
			_ = unix.Kill(pid, unix.SIGSTOP) // it may have just ended
			held = append(held, pid)
		}
	}
	for end := time.Now().Add(shellPatience); slices.ContainsFunc(held, canTakeSignals) && time.Now().Before(end); {
		time.Sleep(time.Millisecond)
	}
	return held
}

// release lets held processes run again, and records which of them the shell has sent SIGTERM.
func (s *stopper) release(held []int) {
	for _, pid := range held {
		if pendingSignals(pid).has(unix.SIGTERM) {
			s.markTold(pid)
		}
		_ = unix.Kill(pid, unix.SIGCONT) // it may have been killed
	}
}

// canTakeSignals reports whether any thread of a process still runs or sleeps. Under a debugger, SIGSTOP first stops
// only the thread that takes it. The others go on until the debugger passes it on, and would take a SIGTERM unseen.
func canTakeSignals(pid int) bool {
	return slices.ContainsFunc(numbered(fmt.Sprintf("/proc/%d/task", pid)), func(thread int) bool { return inState(thread, "RS") })
}

// orderSignals are those that a script would use to have a program save or end.
var orderSignals = []unix.Signal{unix.SIGTERM, unix.SIGINT, unix.SIGHUP, unix.SIGQUIT, unix.SIGUSR1, unix.SIGUSR2}

// wasSignalled reports whether a held process has been sent one of those.
func wasSignalled(pid int) bool { return slices.ContainsFunc(orderSignals, pendingSignals(pid).has) }

// waitsForChild reports whether a shell has taken its SIGTERM, and sleeps until a child ends or, as in `loss=$(./train)`,
// writes. Where the kernel hides what it sleeps in, as from root in some containers, any sleep counts.
func waitsForChild(shell int) bool {
	if pendingSignals(shell).has(unix.SIGTERM) || !inState(shell, "S") {
		return false
	}
	call, _, _ := strings.Cut(string(procFile(shell, "syscall")), " ")
	number, err := strconv.Atoi(call)
	waits := []int{unix.SYS_WAIT4, unix.SYS_WAITID, unix.SYS_RT_SIGSUSPEND, unix.SYS_READ}
	return call == "" || err == nil && slices.Contains(waits, number)
}
