package runner

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"splay/internal/base/site"
)

// The invariant: a mount gives a job nothing that its account could not reach on the node.
//
// A source's user can turn any part of its path into a link at any time. So the source is opened once, with the job's rights,
// and that very file is checked and copied as a tree of mounts that is attached nowhere. The copy has the file systems inside
// the source too, since without them it would uncover what they cover on the node. runc never sees it: see [interior].

// tree is a copy of some mounts, which is to be attached in the container.
type tree struct {
	*os.File
	target string
	// optional says that the job runs without it if need be, and inMemory that it is the task's own and ends with the task.
	optional, inMemory bool
}

// copyMounts returns all that the container is to be given, in the order in which it is to be attached.
func (d imageDriver) copyMounts() ([]tree, error) {
	shm, err := copyRootsTree(shmDir, shmDir)
	if err != nil {
		return nil, err
	}
	shm.inMemory = d.OwnShm
	trees := []tree{shm}
	for _, m := range d.Container.Own {
		if own, err := d.copyMount(m, []string{"/"}); err == nil { // a job that could not reach it on the node runs without it too
			own.optional = true
			trees = append(trees, own)
		}
	}
	for _, m := range d.Container.Mounts {
		asked, err := d.copyMount(m, d.Container.Mountable)
		if err != nil {
			return nil, fmt.Errorf("mount %s: %w", m.Source, err)
		}
		trees = append(trees, asked)
	}
	return trees, nil
}

func (d imageDriver) copyMount(m site.Mount, mountable []string) (tree, error) {
	source, err := d.openAsJob(m.Source)
	if err != nil {
		return tree{}, fmt.Errorf("user %s cannot reach it: %w", d.AccountName, err)
	}
	defer source.Close()
	if err := checkMountable(source, mountable); err != nil {
		return tree{}, err
	}
	copied, err := copyTree(source, m.Target)
	if err != nil {
		return tree{}, err
	}
	attributes := unix.MountAttr{Attr_set: unix.MOUNT_ATTR_NOSUID | unix.MOUNT_ATTR_NODEV}
	if m.ReadOnly {
		// What the node mounts later would come with the node's own attributes, and so be writable.
		attributes.Attr_set |= unix.MOUNT_ATTR_RDONLY
		attributes.Propagation = unix.MS_PRIVATE
	}
	if err := unix.MountSetattr(int(copied.Fd()), "", unix.AT_EMPTY_PATH|unix.AT_RECURSIVE, &attributes); err != nil {
		return tree{}, fmt.Errorf("restrict it, which needs Linux 5.12: %w", err)
	}
	return copied, nil
}

// copyRootsTree is for a path that no job or image has a say in.
func copyRootsTree(name, target string) (tree, error) {
	source, err := os.OpenFile(name, unix.O_PATH, 0)
	if err != nil {
		return tree{}, err
	}
	defer source.Close()
	return copyTree(source, target)
}

func copyTree(source *os.File, target string) (tree, error) {
	descriptor, err := unix.OpenTree(int(source.Fd()), "", unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC|unix.AT_EMPTY_PATH|unix.AT_RECURSIVE)
	if err != nil {
		return tree{}, fmt.Errorf("copy the mounts of %s, which needs Linux 5.12: %w", source.Name(), err)
	}
	return tree{File: os.NewFile(uintptr(descriptor), source.Name()), target: target}, nil
}

func (d imageDriver) openAsJob(name string) (file *os.File, err error) {
	err = onOwnThread(func() error {
		if err := actAs(d.Account); err != nil {
			return err
		}
		// Only with O_DIRECTORY does such an opening wake an automounter.
		descriptor, err := unix.Open(name, unix.O_PATH|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
		if errors.Is(err, unix.ENOTDIR) {
			descriptor, err = unix.Open(name, unix.O_PATH|unix.O_CLOEXEC, 0)
		}
		if err == nil {
			file = os.NewFile(uintptr(descriptor), name)
		}
		return err
	})
	return file, err
}

// checkMountable goes by where an open file truly is, whatever links led to it.
func checkMountable(source *os.File, mountable []string) error {
	where, err := os.Readlink(linkTo(source))
	if err != nil {
		return err
	}
	holds := func(dir string) bool {
		dir, err := filepath.EvalSymlinks(dir)
		return err == nil && site.Beneath(where, dir)
	}
	if !slices.ContainsFunc(mountable, holds) {
		return fmt.Errorf("%s is outside images.mounts in the node's agent.yaml, which has [%s]", where, strings.Join(mountable, ", "))
	}
	return nil
}

// onOwnThread calls do on a thread that is never used again, so do may change the thread's rights and namespaces.
func onOwnThread(do func() error) error {
	result := make(chan error)
	go func() {
		runtime.LockOSThread()
		result <- do()
	}()
	return <-result
}

// actAs is [writeAs], with the account's groups.
func actAs(account *ids) error {
	if err := unix.Setgroups(account.Groups); err != nil { // which is of this thread alone, unlike that of package syscall
		return err
	}
	return writeAs(account)
}
