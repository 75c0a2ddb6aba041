package priority

import (
	"errors"
	"log/slog"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// LockMemory keeps this process from waiting for a disk to give back what it has mapped so far, or logs why it cannot.
func LockMemory() {
	// Without MCL_ONFAULT, the whole of every thread's stack would be filled in.
	if err := errors.Join(unix.Mlockall(unix.MCL_CURRENT|unix.MCL_ONFAULT), lockFiles()); err != nil {
		slog.Warn("this process may not lock its memory, so a stalled disk can make the floor late when memory is short", "error", err)
	}
}

// lockFiles reads in and locks the program and its libraries, with the code that has yet to run.
func lockFiles() error {
	self, err := procfs.Self()
	if err != nil {
		return err
	}
	mappings, err := self.ProcMaps()
	for _, m := range mappings {
		if m.Inode == 0 || !m.Perms.Read || m.Perms.Shared {
			continue
		}
		if _, _, errno := unix.Syscall(unix.SYS_MLOCK, m.StartAddr, m.EndAddr-m.StartAddr, 0); errno != 0 {
			return errno
		}
	}
	return err
}
