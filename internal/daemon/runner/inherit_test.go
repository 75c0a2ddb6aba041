package runner

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"

	"splay/internal/power/wire"
)

// wardInKeyring is a warden that has a session keyring with a key in it.
func wardInKeyring(context.Context) error {
	runtime.LockOSThread()
	if err := joinNewKeyring(); err != nil {
		return err
	}
	if _, err := unix.AddKey("user", "secret", []byte("x"), unix.KEY_SPEC_SESSION_KEYRING); err != nil {
		return err
	}
	return Ward()
}

// useKeyring is a command that fails if it finds that key, or cannot keep one of its own.
func useKeyring(context.Context) error {
	if _, err := unix.KeyctlSearch(unix.KEY_SPEC_SESSION_KEYRING, "user", "secret", 0); err == nil {
		return fmt.Errorf("user %d has the agent's key", os.Getuid())
	}
	_, err := unix.AddKey("user", "own", []byte("x"), unix.KEY_SPEC_SESSION_KEYRING)
	return err
}

func TestATaskHasASessionKeyringOfItsOwn(t *testing.T) {
	if _, err := unix.KeyctlGetKeyringID(unix.KEY_SPEC_THREAD_KEYRING, true); err != nil {
		t.Skip("this machine has no keyrings:", err)
	}
	self, err := os.Executable()
	must(t, err)
	// The shell makes the copy, since a file that this process wrote could still be open in one of its children.
	r := newRig(t, shell("until [ -e pipe ]; do sleep .02; done; cat pipe >self; chmod +x self; exec ./self use-keyring"), func(c *Config) {
		c.Warden = []string{self, "ward-in-keyring"}
	})
	pipe := r.fifo("pipe")
	from, err := os.Open(self)
	must(t, err)
	defer from.Close()
	to, err := os.OpenFile(pipe, os.O_WRONLY, 0)
	must(t, err)
	_, err = io.Copy(to, from)
	must(t, err)
	must(t, to.Close())
	r.expectEnd(wire.TaskDone, 0)
}

// fifo makes one that anybody may open, in the scratch directory.
func (r *rig) fifo(name string) string {
	path := filepath.Join(r.scratch, name)
	must(r.t, unix.Mkfifo(path+".new", 0))
	must(r.t, os.Chmod(path+".new", 0o666))
	must(r.t, os.Rename(path+".new", path))
	return path
}

func TestAUserWhoAbortsTheirOwnStartDoesNotMakeTheNodeUnfit(t *testing.T) {
	r := newRig(t, shell("true"))
	r.expectEnd(wire.TaskDone, 0)
	spec := shell("true")
	spec.LogFile = r.fifo("pipe")
	for _, signal := range []unix.Signal{unix.SIGABRT, unix.SIGQUIT} {
		r.next(spec)
		r.await("the start to wait for its log", func() bool {
			for _, pid := range descendants(os.Getpid()) {
				if dir, _ := os.Readlink(fmt.Sprintf("/proc/%d/cwd", pid)); dir == r.scratch {
					return unix.Kill(pid, signal) == nil
				}
			}
			return false
		})
		r.expectEnd(wire.TaskFailed, 2)
	}
}
