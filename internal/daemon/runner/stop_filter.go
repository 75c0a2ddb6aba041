package runner

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// In `python train.py | tee log`, both programs lose their parent together. If tee were signalled too, the trainer would
// die of a broken pipe at the first line that it printed. A filter ends by itself with its input, so it is left until then.

// drainTime is how long a filter has to pass on the last of its input.
const drainTime = 250 * time.Millisecond

// mayBeFilter reports whether a process reads a pipe, and has no handler for SIGTERM.
func mayBeFilter(pid int) bool {
	return strings.HasPrefix(openFile(pid, unix.Stdin), "pipe:") && !hasHandler(pid)
}

// isFilter reports whether such a process reads the output of another of the task's processes. It can miss a writer whose parent is just exiting.
func isFilter(pid int) bool {
	if !mayBeFilter(pid) {
		return false
	}
	input := openFile(pid, unix.Stdin)
	own := append(offspring(pid), pid)
	return slices.ContainsFunc(offspring(os.Getpid()), func(other int) bool {
		writes := openFile(other, unix.Stdout) == input || openFile(other, unix.Stderr) == input
		return writes && !slices.Contains(own, other)
	})
}

// openFile returns the name of what a process's descriptor is open on, or "".
func openFile(pid, descriptor int) string {
	name, _ := os.Readlink(fmt.Sprintf("/proc/%d/fd/%d", pid, descriptor))
	return name
}

// filterWatch holds when each process was last seen to be a filter.
type filterWatch map[int]time.Time

// spares reports whether a process may have been a filter less than drainTime ago. So no single look decides that it is none.
func (w filterWatch) spares(pid int) bool {
	if _, seen := w[pid]; !seen && mayBeFilter(pid) || isFilter(pid) {
		w[pid] = time.Now()
	}
	return time.Since(w[pid]) < drainTime
}
