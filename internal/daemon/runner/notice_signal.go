package runner

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// A signal such as USR1 kills any process that has no handler for it, and most wrappers have none: `sh -c`, timeout,
// torchrun. A data loader's workers, on the other hand, inherit the trainer's handler, and would each save. So the
// signal goes to the highest process that handles it on each branch of the command's tree, and to no other.

// signalHandlers signals those processes at or beneath one, and reports whether there was any.
func signalHandlers(pid int, signal unix.Signal) (sent bool) {
	trapped := diesOfAny(pid) && hasTrap(pid, signal)
	var beneath []int
	switch {
	case trapped && signal == unix.SIGINT && !onlyTidies(pid, signal): // A step in Python only seems to want SIGINT, and would die of it.
	case trapped: // The trap can pass the signal on to a program in the background, which would then have it twice.
		beneath = foregroundOf(pid)
	case !signalsOf(pid, "SigCgt").has(signal), diesOfAny(pid):
		beneath = childrenOf(pid)
	case signal == unix.SIGINT && isShell(pid) && lacksTrapOnInterrupt(pid): // A shell catches SIGINT for its own ends too.
		beneath = childrenOf(pid)
	}
	for _, child := range beneath {
		sent = signalHandlers(child, signal) || sent
	}
	// A program beneath a trap may only seem to want the signal: Go's runtime catches every one, and drops it.
	if trapped || !sent && handles(pid, signal) {
		sent = unix.Kill(pid, signal) == nil || sent
	}
	return sent
}

// handles reports whether a process has asked for a signal, and so will not simply die of it.
func handles(pid int, signal unix.Signal) bool {
	switch {
	case diesOfAny(pid):
		return hasTrap(pid, signal)
	case signalsOf(pid, "SigCgt").has(signal):
		return true
	case isShell(pid):
		return false
	}
	// A program that waits for a signal in a thread of its own blocks it, and has no handler. But any program blocks every
	// signal for an instant as it starts a thread or a child, and one that starts many children is often seen so.
	blocked := signalsOf(pid, "SigBlk")
	blocksAll := blocked.has(unix.SIGVTALRM) && blocked.has(unix.SIGWINCH)
	return blocked.has(signal) && (!blocksAll || awaitsSignals(pid))
}

// awaitsSignals reports whether one of a process's threads sleeps in sigwait, or the process has a signalfd.
func awaitsSignals(pid int) bool {
	inSigwait := func(thread int) bool {
		return bytes.Contains(procFile(pid, fmt.Sprintf("task/%d/wchan", thread)), []byte("sigtimedwait"))
	}
	isSignalfd := func(descriptor int) bool {
		target, _ := os.Readlink(fmt.Sprintf("/proc/%d/fd/%d", pid, descriptor)) // it may have been closed
		return target == "anon_inode:[signalfd]"
	}
	return slices.ContainsFunc(numbered(fmt.Sprintf("/proc/%d/task", pid)), inSigwait) ||
		slices.ContainsFunc(numbered(fmt.Sprintf("/proc/%d/fd", pid)), isSignalfd)
}

// diesOfAny reports whether a process is a shell that catches every fatal signal, as bash does in order to run its trap on
// EXIT before it dies. It runs no trap while a program is in the foreground, so a program beneath it is preferred.
func diesOfAny(pid int) bool {
	return isShell(pid) && signalsOf(pid, "SigCgt").has(unix.SIGVTALRM)
}

// relaySignals passes on the signals that users send by hand, until empty is closed. It goes on through a stop, which is when a
// user may ask for a last save. SIGTERM may have ended a wrapper by then, so its orphans stand in for a command that has gone.
func (l *launch) relaySignals(listed <-chan longNews, command int, ready *os.File, empty <-chan struct{}) {
	if l.Waits { // mpirun passes signals on
		return
	}
	var passed uint32
	for {
		var latest longNews
		select {
		case latest = <-listed:
		case <-empty:
			return
		}
		for !entered(ready) {
			time.Sleep(pollEvery)
		}
		signals := latest.News.Signals
		for _, signal := range append(latest.OlderSignals.After(passed), signals.After(passed)...) {
			signalCommand(command, unix.Signal(signal))
		}
		passed = max(passed, signals.Count)
	}
}

// signalCommand sends a signal to the handlers beneath a command, or else to the command itself.
func signalCommand(command int, signal unix.Signal) {
	if parentOf(command) != os.Getpid() || exiting(command) {
		for _, orphan := range children() {
			signalHandlers(orphan, signal)
		}
	} else if !signalHandlers(command, signal) {
		_ = unix.Kill(command, signal) // it may have just ended
	}
}
