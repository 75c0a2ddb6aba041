package runner

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// openFiles are those of a home that the task has been seen to have open for writing. Each is
// held until they are closed or it is deleted, so that no other task's file is given its number meanwhile.
type openFiles map[inode]*os.File

func (o openFiles) close() {
	for _, file := range o {
		file.Close()
	}
}

// dropDeleted lets go of the files that have no name left, which would keep their room.
func (o openFiles) dropDeleted() {
	for id, file := range o {
		if info, err := file.Stat(); err != nil || info.Sys().(*syscall.Stat_t).Nlink == 0 {
			file.Close()
			delete(o, id)
		}
	}
}

// linkTo returns a link to a held file, which follows it if it is renamed.
func linkTo(held *os.File) string { return fmt.Sprint("/proc/self/fd/", held.Fd()) }

// watch looks often for some time, since a loop of short writers has no file open at most looks.
// It ends early once it has found enough files, or as many as it can hold.
func (o openFiles) watch(home string, span time.Duration, enough int) {
	home, err := filepath.EvalSymlinks(home)
	if err != nil {
		return
	}
	closed := watchClosings(home)
	defer closed.close()
	enough = min(enough, mostSwitches())
	for began := time.Now(); time.Since(began) < span && len(o) < enough; time.Sleep(time.Millisecond) {
		closed.each(func(link string) { o.add(home, link) })
		o.look(home, offspring(os.Getpid()))
	}
}

// look adds the files that some processes have open now, and returns them.
func (o openFiles) look(home string, pids []int) (found []fs.FileInfo) {
	o.dropDeleted()
	home, err := filepath.EvalSymlinks(home)
	if err != nil {
		return nil
	}
	for _, pid := range pids {
		for _, fd := range numbered(fmt.Sprintf("/proc/%d/fd", pid)) {
			link := fmt.Sprintf("/proc/%d/fd/%d", pid, fd)
			if opened, err := os.Lstat(link); err != nil || opened.Mode()&0o200 == 0 { // a link's mode says how its file was opened
				continue
			}
			if info := o.add(home, link); info != nil {
				found = append(found, info)
			}
		}
	}
	return found
}

// add holds the file that a descriptor's link leads to, and describes it. It returns nil unless that is a plain file in the home.
func (o openFiles) add(home, link string) fs.FileInfo {
	// A shell soon points its descriptor at another file, so the name and the size must come from one that is pinned.
	descriptor, err := unix.Open(link, unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil
	}
	defer unix.Close(descriptor)
	link = fmt.Sprint("/proc/self/fd/", descriptor)
	path, _ := os.Readlink(link)
	if !strings.HasPrefix(path, home+"/") {
		return nil
	}
	info, err := os.Stat(link)
	if err != nil || !info.Mode().IsRegular() {
		return nil
	}
	o.hold(link, path, info)
	return info
}

// hold adds a file that has changed of late, unless that would leave the supervisor too few descriptors.
func (o openFiles) hold(link, path string, info fs.FileInfo) {
	id, _ := roomOf(info)
	changed := time.Unix(info.Sys().(*syscall.Stat_t).Ctim.Unix())
	if o[id] != nil || time.Since(changed) > watchFor || len(o) >= mostSwitches() {
		return
	}
	if fd, err := unix.Open(link, unix.O_PATH|unix.O_CLOEXEC, 0); err == nil {
		o[id] = os.NewFile(uintptr(fd), path)
	}
}
