package runner

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// interior finishes a container from inside, on a thread that has entered its mount namespace and is still root's.
//
// The invariant: root follows no path that the job or its image names. Each is followed with the job's standing with file
// systems, and never through a link of /proc's, which could lead to the node's files. Root only makes a single missing name,
// in a directory that has been opened in that way and lies in the task's own memory.
type interior struct {
	account *ids
	// overlay is the id of the mount of the image's files, and own has that and the others that end with the task.
	overlay uint64
	own     []uint64
}

// mostLinks is how many links to nothing are followed for one path. It is the kernel's limit for all links.
const mostLinks = 40

// enterInterior moves this thread into a container's mount namespace.
func enterInterior(namespace *os.File, account *ids) (*interior, error) {
	if err := unix.Unshare(unix.CLONE_FS); err != nil {
		return nil, err
	}
	if err := unix.Setns(int(namespace.Fd()), unix.CLONE_NEWNS); err != nil {
		return nil, err
	}
	if err := unix.Setgroups(account.Groups); err != nil { // of this thread alone
		return nil, err
	}
	overlay, err := mountID(unix.AT_FDCWD, "/")
	if err != nil {
		return nil, err
	}
	return &interior{account: account, overlay: overlay, own: []uint64{overlay}}, nil
}

// mountID returns the id of the mount that holds a name in a directory, or the open file itself if the name is empty.
func mountID(descriptor int, name string) (uint64, error) {
	var info unix.Statx_t
	err := unix.Statx(descriptor, name, unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_MNT_ID, &info)
	return info.Mnt_id, err
}

// attach mounts a tree on its target.
func (in *interior) attach(t tree) error {
	var source unix.Statx_t
	if err := unix.Statx(int(t.Fd()), "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_TYPE|unix.STATX_MNT_ID, &source); err != nil {
		return err
	}
	if t.inMemory {
		in.own = append(in.own, source.Mnt_id)
	}
	target, err := in.reach(t.target, source.Mode&unix.S_IFMT == unix.S_IFDIR, mostLinks)
	if err != nil {
		return err
	}
	defer target.Close()
	if isRoot(target) {
		return errors.New("the image's links lead it to /")
	}
	err = unix.MoveMount(int(t.Fd()), "", int(target.Fd()), "", unix.MOVE_MOUNT_F_EMPTY_PATH|unix.MOVE_MOUNT_T_EMPTY_PATH)
	if errors.Is(err, unix.EINVAL) {
		return fmt.Errorf("a directory can be mounted only on a directory, and a file on a file: %w", err)
	}
	return err
}

func isRoot(dir *os.File) bool {
	root, rootErr := os.Stat("/")
	info, err := dir.Stat()
	return rootErr == nil && err == nil && os.SameFile(root, info)
}

// reach opens a path, and first makes what is missing of it. It follows at most so many links to nothing.
func (in *interior) reach(name string, isDir bool, links int) (*os.File, error) {
	found, err := in.open(name)
	if !errors.Is(err, fs.ErrNotExist) {
		return found, err
	}
	dir, last := path.Split(strings.TrimRight(name, "/"))
	parent, err := in.reach(dir, true, links)
	if err != nil {
		return nil, err
	}
	defer parent.Close()
	descriptor := int(parent.Fd())
	if mount, err := mountID(descriptor, ""); err != nil || !slices.Contains(in.own, mount) {
		return nil, fmt.Errorf("%s does not exist, and splay makes nothing inside a mount", name)
	}
	leadsTo := make([]byte, unix.PathMax)
	if length, err := unix.Readlinkat(descriptor, last, leadsTo); err == nil {
		if links == 0 {
			return nil, unix.ELOOP
		}
		next := string(leadsTo[:length])
		if !path.IsAbs(next) {
			next = dir + next
		}
		return in.reach(next, isDir, links-1)
	}
	if isDir {
		err = unix.Mkdirat(descriptor, last, 0o755)
	} else {
		err = unix.Mknodat(descriptor, last, unix.S_IFREG|0o644, 0)
	}
	if err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, fmt.Errorf("make %s: %w", name, err)
	}
	return in.open(name)
}

// open follows a path as the job. With another id for file systems, a thread of root's has none of its capabilities over files.
func (in *interior) open(name string) (*os.File, error) {
	if err := setFileIDs(in.account.UID, in.account.GID); err != nil {
		return nil, err
	}
	descriptor, err := unix.Openat2(unix.AT_FDCWD, name, &unix.OpenHow{Flags: unix.O_PATH | unix.O_CLOEXEC, Resolve: unix.RESOLVE_NO_MAGICLINKS})
	if err := errors.Join(err, setFileIDs(0, 0)); err != nil {
		return nil, &fs.PathError{Op: "open", Path: name, Err: err}
	}
	return os.NewFile(uintptr(descriptor), name), nil
}

func setFileIDs(user, group int) error {
	return errors.Join(unix.Setfsgid(group), unix.Setfsuid(user))
}
