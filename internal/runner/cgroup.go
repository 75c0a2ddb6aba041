package runner

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// cgroup is the directory of a control group of version 2. A process's children
// are born in its group, and it cannot leave a group that another account owns.
type cgroup string

// tasksCgroup makes and returns the group under which each task gets one. For
// root it is at the top of the hierarchy, apart from the agent's service, since a
// group that holds processes cannot hand limits down. Any other account may at
// most write to its own group.
func tasksCgroup() (cgroup, error) {
	mounts, err := procfs.GetMounts()
	if err != nil {
		return "", err
	}
	for _, mount := range mounts {
		if mount.FSType != "cgroup2" {
			continue
		}
		base := mount.MountPoint
		if os.Geteuid() != 0 {
			_, own, _ := strings.Cut("\n"+string(procFile(os.Getpid(), "cgroup")), "\n0::")
			base = filepath.Join(base, strings.TrimSpace(own))
		}
		// Moving a process takes the right to write this file of the common ancestor.
		if err := unix.Access(cgroup(base).path("cgroup.procs"), unix.W_OK); err != nil {
			return "", fmt.Errorf("%s: %w", base, err)
		}
		parent := filepath.Join(base, "splay")
		return cgroup(parent), os.MkdirAll(parent, 0o755)
	}
	return "", errors.New("no cgroup2 file system is mounted")
}

func (g cgroup) path(name string) string { return filepath.Join(string(g), name) }

func (g cgroup) write(name, value string) error {
	file, err := os.OpenFile(g.path(name), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = file.WriteString(value)
	return errors.Join(err, file.Close())
}

// child makes a group inside g.
func (g cgroup) child(name string) (cgroup, error) {
	return cgroup(g.path(name)), os.MkdirAll(g.path(name), 0o755)
}

// join moves this process into g.
func (g cgroup) join() error { return g.write("cgroup.procs", "0") }

// kill sends SIGKILL to every process in g, and reports whether any may be left.
func (g cgroup) kill() bool {
	if g.write("cgroup.kill", "1") != nil {
		// Linux has that file from 5.14 on. A frozen process cannot fork, but can be killed.
		_ = g.write("cgroup.freeze", "1")
		listed, _ := os.ReadFile(g.path("cgroup.procs"))
		for _, pid := range numbers(listed) {
			_ = unix.Kill(pid, unix.SIGKILL) // it may have just ended
		}
	}
	events, err := os.ReadFile(g.path("cgroup.events"))
	return !errors.Is(err, fs.ErrNotExist) && !bytes.Contains(events, []byte("populated 0"))
}

// remove deletes g if it is empty.
func (g cgroup) remove() { _ = unix.Rmdir(string(g)) }

// numbers returns the positive numbers among the words of a text.
func numbers(text []byte) []int {
	var found []int
	for word := range strings.FieldsSeq(string(text)) {
		if number, _ := strconv.Atoi(word); number > 0 {
			found = append(found, number)
		}
	}
	return found
}
