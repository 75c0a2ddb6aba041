package runner

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"syscall"

	"golang.org/x/sys/unix"
)

// Shared memory has no owner that ends, so what a killed task left would fill the node for good. Each task therefore gets
// its own /dev/shm and its own System V IPC, which the kernel frees with its last process. No other task sees them, and
// systemd does not remove them when their user logs out of the node.

const shmDir = "/dev/shm"

// shmNamespaces are those that the command is started in.
const shmNamespaces = unix.CLONE_NEWNS | unix.CLONE_NEWIPC

// mountOwnShm gives a thread that has a mount namespace of its own a new /dev/shm, as large as the node's.
func mountOwnShm() error {
	// The node's later mounts, such as an automounter's, still reach the task. The task's own stay with it.
	if err := unix.Mount("", "/", "", unix.MS_REC|unix.MS_SLAVE, ""); err != nil {
		return fmt.Errorf("keep the task's mounts to itself: %w", err)
	}
	nodes, err := os.Open(shmDir)
	if err != nil {
		return err
	}
	defer nodes.Close()
	staged, err := nodes.ReadDir(-1)
	if err != nil {
		return err
	}
	_, size := diskRoom(shmDir)
	var disk unix.Statfs_t
	if err := unix.Fstatfs(int(nodes.Fd()), &disk); err != nil {
		return err
	}
	flags := uintptr(disk.Flags) & (unix.MS_NOSUID | unix.MS_NODEV | unix.MS_NOEXEC) // statfs has the same bits for these
	if err := unix.Mount("tmpfs", shmDir, "tmpfs", flags, fmt.Sprint("mode=1777,size=", size)); err != nil {
		return fmt.Errorf("mount the task's %s: %w", shmDir, err)
	}
	for _, entry := range staged {
		carryOver(nodes, entry.Name())
	}
	return nil
}

// carryOver shows a task a directory of the node's /dev/shm, or one of root's files there. No task has put it there, so it is
// meant for jobs, like a data set that a prolog has staged. Anybody can remove an entry meanwhile, so a failure only leaves it out.
func carryOver(nodes *os.File, name string) {
	// A link is not followed, since root could reach more through it than the job can.
	descriptor, err := unix.Openat(int(nodes.Fd()), name, unix.O_PATH|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
	if err != nil {
		return
	}
	source := os.NewFile(uintptr(descriptor), name)
	defer source.Close()
	info, err := source.Stat()
	target := filepath.Join(shmDir, name)
	switch {
	case err != nil:
		return
	case info.IsDir():
		err = os.Mkdir(target, 0o700)
	case info.Mode()&fs.ModeSymlink == 0 && info.Sys().(*syscall.Stat_t).Uid == 0:
		err = os.WriteFile(target, nil, 0o600)
	default:
		return
	}
	if err == nil && unix.Mount(linkTo(source), target, "", unix.MS_BIND|unix.MS_REC, "") != nil {
		_ = os.Remove(target)
	}
}

// checkOwnShm fails unless tasks can have their own shared memory. It tries that on a thread which then ends.
func checkOwnShm() error {
	result := make(chan error)
	go func() {
		runtime.LockOSThread()
		if unix.Gettid() == os.Getpid() { // The main thread never ends, so it is kept busy while another tries.
			defer runtime.UnlockOSThread()
			result <- checkOwnShm()
			return
		}
		if err := unix.Unshare(shmNamespaces); err != nil {
			result <- fmt.Errorf("make namespaces: %w", err)
			return
		}
		result <- mountOwnShm()
	}()
	return <-result
}
