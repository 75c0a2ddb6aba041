package runner

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// seenWriting watches the task for a moment, and reports whether it had a file of a home open for writing, which
// has changed since some time. It looks often, since a loop of short writers has no file open at most looks.
func seenWriting(home string, since time.Time) bool {
	home, err := filepath.EvalSymlinks(home)
	if err != nil {
		return false
	}
	writes := func(pid int) bool { return writesIn(pid, home, since) }
	pids := descendants(os.Getpid())
	for began := time.Now(); !slices.ContainsFunc(pids, writes); pids = offspring(os.Getpid()) {
		if time.Since(began) > policeEvery {
			return false
		}
		time.Sleep(time.Millisecond)
	}
	return true
}

// offspring is a quicker [descendants], which may miss some.
func offspring(pid int) (found []int) {
	for _, thread := range numbered(fmt.Sprintf("/proc/%d/task", pid)) {
		for _, child := range numbers(procFile(pid, fmt.Sprintf("task/%d/children", thread))) {
			found = append(append(found, child), offspring(child)...)
		}
	}
	return found
}

func writesIn(pid int, dir string, since time.Time) bool {
	return slices.ContainsFunc(numbered(fmt.Sprintf("/proc/%d/fd", pid)), func(fd int) bool {
		link := fmt.Sprintf("/proc/%d/fd/%d", pid, fd)
		if path, _ := os.Readlink(link); !strings.HasPrefix(path, dir+"/") {
			return false
		}
		if opened, err := os.Lstat(link); err != nil || opened.Mode()&0o200 == 0 { // a link's mode says how its file was opened
			return false
		}
		file, err := os.Stat(link)
		return err == nil && file.Mode().IsRegular() && file.ModTime().After(since)
	})
}
