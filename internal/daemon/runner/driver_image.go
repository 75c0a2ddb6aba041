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
	"strings"

	"golang.org/x/sys/unix"

	"splay/internal/base/bounded"
)

// imageDriver runs a command in an image, by runc. The supervisor's child works in a mount namespace of its own, so all
// that it makes ends with the task, and nothing is left to clear up after any crash:
//
//  1. It mounts memory on the task's bundleDir, and there an overlay of the image's layers.
//  2. It opens each source of a mount with the job's rights, and binds it there, read-only for now.
//  3. `runc create` makes the container, whose process then waits.
//  4. It enters the container, lets the job write where it may, and checks the working directory with the job's rights.
//  5. `runc start` lets the process become the command. The child exits, and the supervisor adopts the command.
//
// The container has its own files, and shares all else with the task. With the node's process ids, the command is no
// process 1, which would ignore SIGTERM and take its helpers with it. runc is shown only read-only cgroups, so the command
// stays in the task's enclosure, under the task's limits.
type imageDriver struct{ *launch }

// These are in a task's directory.
const (
	bundleDir   = "bundle"
	commandFile = "command.pid"
)

const cgroupsDir = "/sys/fs/cgroup"

func (imageDriver) namespaces() uintptr { return shmNamespaces }

func (imageDriver) command(child int) int {
	var exit unix.Siginfo
	for errors.Is(unix.Waitid(unix.P_PID, child, &exit, unix.WEXITED|unix.WNOWAIT, nil), unix.EINTR) {
	}
	// There is no file if the child has failed.
	text, _ := bounded.ReadFile(here.path(commandFile), bounded.Small)
	for _, pid := range numbers(text) {
		if parentOf(pid) == os.Getpid() {
			return pid
		}
	}
	return child
}

func (d imageDriver) enter() error {
	// Until this process exits, a command that has already ended is then its own, and the supervisor cannot collect it unseen.
	if err := adoptOrphans(); err != nil {
		return err
	}
	b, err := d.makeBundle()
	if err != nil {
		return fmt.Errorf("cannot start: %w", err)
	}
	output, sink := (*os.File)(nil), os.Stdout
	if d.LogFile != "" { // The file can be opened only once the container is there.
		if output, sink, err = os.Pipe(); err != nil {
			return err
		}
	}
	pid, err := d.create(b, sink)
	if err != nil {
		return err
	}
	if err := d.start(b, pid, output); err != nil {
		_ = os.Remove(here.path(commandFile))
		_ = unix.Kill(pid, unix.SIGKILL) // it is this process's child, so its number is still its own
		return err
	}
	return nil
}

// create returns the id of the container's process, whose output goes to sink.
func (d imageDriver) create(b *bundle, sink *os.File) (pid int, err error) {
	if err := setMountAttributes(cgroupsDir, unix.AT_RECURSIVE, unix.MountAttr{Attr_set: unix.MOUNT_ATTR_RDONLY}); err != nil {
		return 0, fmt.Errorf("cannot start: %w", err)
	}
	if err := leaveProcessIDs(); err != nil {
		return 0, fmt.Errorf("cannot start: %w", err)
	}
	create := d.runc(b, "create", "--bundle", b.dir, "--pid-file", b.path("pid"))
	create.Stdout, create.Stderr = sink, sink
	if err := create.Run(); err != nil {
		return 0, d.explain(b, err)
	}
	text, err := bounded.ReadFile(b.path("pid"), bounded.Small)
	if err != nil {
		return 0, err
	}
	return strconv.Atoi(string(text))
}

// start lets the container's process become the command. output is nil unless the job has a file for it.
func (d imageDriver) start(b *bundle, pid int, output *os.File) error {
	if err := d.finishInside(b, pid, output); err != nil {
		return err
	}
	if err := os.WriteFile(here.path(commandFile), strconv.AppendInt(nil, int64(pid), 10), 0o600); err != nil {
		return fmt.Errorf("cannot start: %w", err)
	}
	if err := d.runc(b, "start").Run(); err != nil {
		return d.explain(b, err)
	}
	return nil
}

// runc returns one of runc's commands for the task's container. With --rootless it goes on where it cannot make a cgroup.
func (d imageDriver) runc(b *bundle, arguments ...string) *exec.Cmd {
	cmd := exec.Command(d.Container.Runc, "--root", b.path("runc"), "--log", b.path("log"), "--log-format", "json", "--rootless", "true")
	cmd.Args = append(append(cmd.Args, arguments...), "splay-"+d.Enclosure.Mark)
	cmd.Env = []string{"PATH=" + imagePath}
	return cmd
}

// explain returns the error that runc has logged last.
func (d imageDriver) explain(b *bundle, exit error) error {
	said := struct{ Msg string }{exit.Error()}
	log, _ := bounded.ReadFile(b.path("log"), bounded.Small) // it may not have come to write any
	for line := range bytes.Lines(log) {
		_ = json.Unmarshal(line, &said)
	}
	aboutProgram := strings.Contains(said.Msg, "exec: "+strconv.Quote(d.Command[0]))
	if aboutProgram && (strings.Contains(said.Msg, "not found") || strings.Contains(said.Msg, "no such file")) {
		return notFoundError{fmt.Errorf("there is no program %q in the image, whose PATH is %s", d.Command[0], d.Env["PATH"])}
	}
	return fmt.Errorf("cannot start the container: %s", said.Msg)
}

// finishInside does in the container what runc, which works as root, must not be left to do.
func (d imageDriver) finishInside(b *bundle, pid int, output *os.File) error {
	entered, err := os.Stat(fmt.Sprintf("/proc/%d/cwd", pid))
	if err != nil {
		return fmt.Errorf("cannot start: %w", err)
	}
	return onOwnThread(func() error {
		if err := enterMounts(pid); err != nil {
			return fmt.Errorf("cannot enter the container: %w", err)
		}
		for _, m := range b.mounts {
			if err := m.letWrite(); err != nil {
				return fmt.Errorf("cannot start: mount %s: %w", m.Target, err)
			}
		}
		if err := actAs(d.Account); err != nil {
			return fmt.Errorf("cannot start: %w", err)
		}
		if err := enterSame(d.Dir, entered); err != nil {
			return fmt.Errorf("user %s cannot enter the directory %s: %w", d.Env["USER"], d.Dir, err)
		}
		unix.Umask(b.umask)
		if err := d.relayFromImage(output); err != nil {
			return fmt.Errorf("user %s cannot write the log: %w", d.Env["USER"], err)
		}
		return nil
	})
}

// enterMounts gives a thread the files of another process.
func enterMounts(pid int) error {
	namespace, err := os.Open(fmt.Sprintf("/proc/%d/ns/mnt", pid))
	if err != nil {
		return err
	}
	defer namespace.Close()
	if err := unix.Unshare(unix.CLONE_FS); err != nil {
		return err
	}
	return unix.Setns(int(namespace.Fd()), unix.CLONE_NEWNS)
}

// enterSame enters a directory, and fails unless it is the one that runc has entered with root's rights.
func enterSame(dir string, entered os.FileInfo) error {
	if err := unix.Chdir(dir); err != nil {
		return err
	}
	own, err := os.Stat(".")
	if err == nil && !os.SameFile(own, entered) {
		err = errors.New("it was replaced as the task started")
	}
	return err
}

// relayFromImage has the supervisor copy the output to the job's own file, if it has one.
func (d imageDriver) relayFromImage(output *os.File) error {
	if output == nil {
		return nil
	}
	file, err := d.openLogFile()
	if err != nil {
		return err
	}
	defer file.Close()
	var disk unix.Statfs_t
	if unix.Fstatfs(int(file.Fd()), &disk) == nil && disk.Type == unix.OVERLAYFS_SUPER_MAGIC {
		return fmt.Errorf("%s is in no --mount, so it would end with the task", filepath.Clean(d.LogFile))
	}
	fmt.Printf("splay: the output goes to %s\n", d.LogFile)
	return sendLog(file, int(output.Fd()))
}
