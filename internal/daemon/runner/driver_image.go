package runner

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"

	"golang.org/x/sys/unix"

	"splay/internal/base/bounded"
	"splay/internal/base/site"
)

// imageDriver runs a command in an image. The supervisor's child works in a mount namespace of its own, so all
// that it makes ends with the task, and nothing is left to clear up after any crash:
//
//  1. It opens each source of a mount with the job's rights, and keeps a copy of its mounts.
//  2. It mounts memory on the task's bundleDir, and there an overlay of the image's layers.
//  3. `runc create` makes a mount namespace with that root, /proc, /sys, /dev and the accelerators. Its process waits, and is killed.
//  4. The child enters the namespace, and attaches the copies: see [interior].
//  5. It gives up every privilege, and becomes the command just as on the bare node, and as a session's child does.
//
// The invariant: runc is told nothing that the job has chosen. It works as root, so it would make the job's directory and
// the targets of its mounts wherever they led, and some releases look the job's groups up in the image's files.
//
// The container has its own files, and shares all else with the task. With the node's process ids, the command is no
// process 1, which would ignore SIGTERM and take its helpers with it. runc is shown only read-only cgroups, so it changes
// nothing of the task's enclosure.
type imageDriver struct{ *launch }

// bundleDir is in a task's directory.
const bundleDir = "bundle"

const cgroupsDir = "/sys/fs/cgroup"

func (imageDriver) namespaces() uintptr { return shmNamespaces }

func (d imageDriver) enter() error {
	if err := d.enterContainer(); err != nil {
		return fmt.Errorf("cannot start: %w", err)
	}
	return hostDriver(d).enter()
}

// enterContainer leaves this thread among the container's files, where no program that it runs can gain a right.
func (d imageDriver) enterContainer() error {
	agentsUmask := unix.Umask(site.UsualUmask) // neither the agent's nor the job's is for what is made here
	defer unix.Umask(agentsUmask)
	// A copy would leave out a mount that is unbindable, and so uncover what it covers. Sharing it clears that, and shares it
	// with nobody once it has been made a slave of the node's.
	for _, propagation := range []uintptr{unix.MS_SLAVE, unix.MS_SHARED, unix.MS_SLAVE} {
		if err := unix.Mount("", "/", "", unix.MS_REC|propagation, ""); err != nil {
			return fmt.Errorf("keep the task's mounts to itself: %w", err)
		}
	}
	trees, err := d.copyMounts()
	if err != nil {
		return err
	}
	b, err := d.makeBundle()
	if err != nil {
		return err
	}
	if d.Container.Launcher.Text != "" {
		launcher, err := b.addScript(d.Container.Launcher)
		if err != nil {
			return err
		}
		trees = append(trees, launcher)
	}
	namespace, err := d.create(b)
	if err != nil {
		return err
	}
	defer namespace.Close()
	if err := d.adaptLaunch(); err != nil {
		return err
	}
	in, err := enterInterior(namespace, d.Account)
	if err != nil {
		return fmt.Errorf("enter the container: %w", err)
	}
	if err := d.finishInside(in, trees); err != nil {
		return err
	}
	return renouncePrivileges()
}

// create has runc make the container, and returns its mount namespace, in which no process is left.
func (d imageDriver) create(b *bundle) (*os.File, error) {
	if err := unix.MountSetattr(unix.AT_FDCWD, cgroupsDir, unix.AT_RECURSIVE, &unix.MountAttr{Attr_set: unix.MOUNT_ATTR_RDONLY}); err != nil {
		return nil, fmt.Errorf("make %s read-only, which needs Linux 5.12: %w", cgroupsDir, err)
	}
	// The container's process is then this one's child, so its number stays its own until it is collected here.
	if err := adoptOrphans(); err != nil {
		return nil, err
	}
	// With --rootless, runc goes on where it cannot make a cgroup.
	create := exec.Command(d.Container.Runc, "--root", b.path("runc"), "--log", b.path("log"), "--log-format", "json", "--rootless", "true",
		"create", "--bundle", b.dir, "--pid-file", b.path("pid"), "splay-"+d.Enclosure.Mark)
	create.Env = []string{"PATH=" + imagePath}
	if err := create.Run(); err != nil {
		return nil, fmt.Errorf("runc: %s", b.lastLogged(err))
	}
	text, err := bounded.ReadFile(b.path("pid"), bounded.Small)
	if err != nil {
		return nil, err
	}
	pid, err := strconv.Atoi(string(text))
	if err != nil {
		return nil, err
	}
	namespace, err := os.Open(fmt.Sprintf("/proc/%d/ns/mnt", pid))
	// The command would otherwise begin with a child that it knows nothing of, and adopt orphans.
	return namespace, errors.Join(err, killAndCollect(pid), unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 0, 0, 0, 0))
}

func killAndCollect(child int) error {
	if err := unix.Kill(child, unix.SIGKILL); err != nil {
		return err
	}
	for {
		if _, err := unix.Wait4(child, nil, unix.WALL, nil); !errors.Is(err, unix.EINTR) {
			return err
		}
	}
}

// lastLogged returns the error that runc has logged last, or else that of its exit.
func (b *bundle) lastLogged(exit error) string {
	said := struct{ Msg string }{exit.Error()}
	log, _ := bounded.ReadFile(b.path("log"), bounded.Small) // it may not have come to write any
	for line := range bytes.Lines(log) {
		_ = json.Unmarshal(line, &said)
	}
	return said.Msg
}

// finishInside attaches the mounts, and makes the job's directory if the image lacks it.
func (d imageDriver) finishInside(in *interior, trees []tree) error {
	for _, t := range trees {
		if err := errors.Join(in.attach(t), t.Close()); err != nil && !t.optional {
			return fmt.Errorf("mount %s: %w", t.target, err)
		}
	}
	dir, err := in.reach(d.Dir, true, mostLinks)
	if err != nil {
		return fmt.Errorf("user %s cannot enter the directory %s: %w", d.Env["USER"], d.Dir, err)
	}
	d.Container.overlay = in.overlay
	return dir.Close()
}

// checkLasting fails if a file that the job has opened is in the image, and so would end with the task.
func (c *container) checkLasting(file *os.File) error {
	if mount, err := mountID(int(file.Fd()), ""); err == nil && mount == c.overlay {
		return fmt.Errorf("%s is in no --mount, so it would end with the task", filepath.Clean(file.Name()))
	}
	return nil
}
