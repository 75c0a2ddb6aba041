package runner

import (
	"bytes"
	"fmt"

	"golang.org/x/sys/unix"
)

// signalSet has a bit for each signal, as in a process's status file.
type signalSet uint64

func (s signalSet) has(signal unix.Signal) bool { return s&(1<<(signal-1)) != 0 }

// signalsOf returns a field of a process's status file. It is empty if the process has gone.
func signalsOf(pid int, field string) (set signalSet) {
	_, rest, _ := bytes.Cut(procFile(pid, "status"), []byte("\n"+field+":"))
	_, _ = fmt.Sscanf(string(rest), "%x", &set)
	return set
}

// hasHandler reports whether a process has a handler for SIGTERM.
func hasHandler(pid int) bool { return signalsOf(pid, "SigCgt").has(unix.SIGTERM) }

func ignores(pid int, signal unix.Signal) bool { return signalsOf(pid, "SigIgn").has(signal) }

// pendingSignals returns the signals that have been sent to a process, and that it has yet to take.
func pendingSignals(pid int) signalSet { return signalsOf(pid, "ShdPnd") }
