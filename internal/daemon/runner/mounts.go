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

// The invariant: a mount gives a job nothing that its account could not reach on the node, and root writes nothing in it.
//
// runc would follow a source's path as root, and its user can turn any part of that into a link at any time. So the source is
// opened once, with the job's rights, and that very file is checked and bound. runc and the CDI's hooks also make
// directories and files as root, wherever the job's directory or the image's links lead them. So each mount is read-only
// until they have finished.

// boundMount is a mount whose source has been bound in the bundle.
type boundMount struct {
	site.Mount
	staged string
	source os.FileInfo
}

func (d imageDriver) bindMounts(b *bundle) error {
	for _, m := range d.Container.Own {
		_ = d.bind(b, m, []string{"/"}) // a job that could not reach it on the node runs without it too
	}
	for _, m := range d.Container.Mounts {
		if err := d.bind(b, m, d.Container.Mountable); err != nil {
			return fmt.Errorf("mount %s: %w", m.Source, err)
		}
	}
	return nil
}

// bind adds a mount to the bundle. It leaves out other file systems that are mounted inside the source.
func (d imageDriver) bind(b *bundle, m site.Mount, mountable []string) error {
	source, err := d.openAsJob(m.Source)
	if err != nil {
		return fmt.Errorf("user %s cannot reach it: %w", d.AccountName, err)
	}
	defer source.Close()
	if err := checkMountable(source, mountable); err != nil {
		return err
	}
	info, err := source.Stat()
	if err != nil {
		return err
	}
	var disk unix.Statfs_t
	if err := unix.Fstatfs(int(source.Fd()), &disk); err != nil {
		return err
	}
	m.ReadOnly = m.ReadOnly || disk.Flags&unix.ST_RDONLY != 0
	staged := b.path(fmt.Sprint("mount-", len(b.mounts)))
	if info.IsDir() {
		err = os.Mkdir(staged, 0o700)
	} else {
		err = os.WriteFile(staged, nil, 0o600)
	}
	if err != nil {
		return err
	}
	if err := unix.Mount(linkTo(source), staged, "", unix.MS_BIND, ""); err != nil {
		return err
	}
	locked := unix.MountAttr{Attr_set: unix.MOUNT_ATTR_RDONLY | unix.MOUNT_ATTR_NOSUID | unix.MOUNT_ATTR_NODEV}
	if err := setMountAttributes(staged, 0, locked); err != nil {
		return err
	}
	b.mounts = append(b.mounts, boundMount{Mount: m, staged: staged, source: info})
	return nil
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

// letWrite is called inside the container.
func (m boundMount) letWrite() error {
	if m.ReadOnly {
		return nil
	}
	target, err := os.OpenFile(m.Target, unix.O_PATH, 0)
	if err != nil {
		return err
	}
	defer target.Close()
	if found, err := target.Stat(); err != nil || !os.SameFile(found, m.source) {
		return errors.New("another mount covers it")
	}
	return unix.MountSetattr(int(target.Fd()), "", unix.AT_EMPTY_PATH, &unix.MountAttr{Attr_clr: unix.MOUNT_ATTR_RDONLY})
}

func setMountAttributes(name string, flags uint, attributes unix.MountAttr) error {
	if err := unix.MountSetattr(unix.AT_FDCWD, name, flags, &attributes); err != nil {
		return fmt.Errorf("make %s read-only, which needs Linux 5.12: %w", name, err)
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
