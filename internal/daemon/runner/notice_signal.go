package runner

import "golang.org/x/sys/unix"

// A signal such as USR1 kills any process that has no handler for it, and most wrappers have none: `sh -c`, timeout,
// torchrun. A data loader's workers, on the other hand, inherit the trainer's handler, and would each save. So the
// signal goes to the highest process that handles it on each branch of the command's tree, and to no other.

// signalHandlers signals those processes at or beneath one, and reports whether there was any.
func signalHandlers(pid int, signal unix.Signal) (sent bool) {
	catches := signalsOf(pid, "SigCgt").has(signal)
	if !catches || diesOfAny(pid) {
		for _, child := range childrenOf(pid) {
			sent = signalHandlers(child, signal) || sent
		}
	}
	// A program that waits for a signal in a thread of its own blocks it, and has no handler. A shell does so only as it forks.
	handles := catches || !isShell(pid) && signalsOf(pid, "SigBlk").has(signal)
	if handles && !sent {
		sent = unix.Kill(pid, signal) == nil
	}
	return sent
}

// diesOfAny reports whether a process is a shell that catches every fatal signal, as bash does in order to run its trap on
// EXIT before it dies. Nothing shows whether it has a trap for one of them too, so a program beneath it is preferred.
func diesOfAny(pid int) bool {
	return isShell(pid) && signalsOf(pid, "SigCgt").has(unix.SIGVTALRM)
}
