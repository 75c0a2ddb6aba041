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
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// cgroup is the directory of a control group of version 2. A process's children
// are born in its group, and it cannot leave a group that another account owns.
type cgroup string

// agentLeaf is the group, beside that of the tasks, which takes the processes of the group above both.
const agentLeaf = "agent"

// tasksCgroup makes and returns the group under which each task gets one. For
// root it is at the top of the hierarchy, apart from the agent's service. For any
// other account it is in the group that has been delegated to the agent.
func tasksCgroup() (cgroup, error) {
	mounts, err := procfs.GetMounts()
	if err != nil {
		return "", err
	}
	for _, mount := range mounts {
		if mount.FSType != "cgroup2" {
			continue
		}
		base := cgroup(mount.MountPoint)
		if os.Geteuid() != 0 {
			_, own, _ := strings.Cut("\n"+string(procFile(os.Getpid(), "cgroup")), "\n0::")
			base = cgroup(base.path(strings.TrimSpace(own))).delegated()
		}
		if err := base.checkOwned(); err != nil {
			return "", fmt.Errorf("%s: %w", base, err)
		}
		return base.child("splay")
	}
	return "", errors.New("no cgroup2 file system is mounted")
}

// delegated returns the group that was given to an agent which finds itself in g.
func (g cgroup) delegated() cgroup {
	if filepath.Base(string(g)) == agentLeaf && g.parent().checkOwned() == nil {
		return g.parent()
	}
	return g
}

// checkOwned fails unless this account may move processes among the groups inside g.
func (g cgroup) checkOwned() error { return unix.Access(g.path("cgroup.procs"), unix.W_OK) }

func (g cgroup) parent() cgroup { return cgroup(filepath.Dir(string(g))) }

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

// freezePatience is how long a supervisor waits for a task to freeze. A process that waits for a file server or the driver
// freezes only once that answers, but it runs none of its program before then either.
const freezePatience = 200 * time.Millisecond

// freezing is held while the task is frozen. A stop holds it for reading while it needs the task to run.
var freezing sync.RWMutex

// whileFrozen calls do while no process of g can fork or change its process group. Unlike SIGSTOP, that is not seen by a
// job's shells. If g is empty, as on a node with no cgroups, it falls back on [whileStopped]. Only a supervisor may call it.
func (g cgroup) whileFrozen(do func()) {
	freezing.Lock()
	defer freezing.Unlock()
	if g == "" || g.write("cgroup.freeze", "1") != nil {
		whileStopped(do)
		return
	}
	for patience := time.Now().Add(freezePatience); time.Now().Before(patience); time.Sleep(time.Millisecond) {
		if events, _ := os.ReadFile(g.path("cgroup.events")); !bytes.Contains(events, []byte("frozen 0")) {
			break
		}
	}
	do()
	_ = g.write("cgroup.freeze", "0") // it fails only if the group is gone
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
