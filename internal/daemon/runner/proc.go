package runner

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"strconv"

	"golang.org/x/sys/unix"
)

// numbered returns the names in a directory that are numbers.
func numbered(dir string) []int {
	var found []int
	entries, _ := os.ReadDir(dir)
	for _, entry := range entries {
		if number, err := strconv.Atoi(entry.Name()); err == nil {
			found = append(found, number)
		}
	}
	return found
}

// procFile returns one of a process's files, or nothing if the process has gone.
func procFile(pid int, name string) []byte {
	data, _ := os.ReadFile(fmt.Sprintf("/proc/%d/%s", pid, name))
	return data
}

// status returns a process's state, its parent, and the rest of its stat file.
func status(pid int) [][]byte { return statFields(procFile(pid, "stat")) }

func statFields(stat []byte) [][]byte {
	// The line is "pid (name) state parent ...", and a name may hold anything.
	return bytes.Fields(stat[bytes.LastIndexByte(stat, ')')+1:])
}

// parentOf returns 0 if the process has gone.
func parentOf(pid int) int {
	fields := status(pid)
	if len(fields) < 2 {
		return 0
	}
	parent, _ := strconv.Atoi(string(fields[1]))
	return parent
}

// descendants returns a process's children, theirs, and so on.
func descendants(root int) []int {
	byParent := map[int][]int{}
	for _, pid := range numbered("/proc") {
		parent := parentOf(pid)
		byParent[parent] = append(byParent[parent], pid)
	}
	found := []int{root}
	for i := 0; i < len(found); i++ {
		next := byParent[found[i]]
		delete(byParent, found[i])
		found = append(found, next...)
	}
	return found[1:]
}

// children returns this process's children. It is quick enough to catch one that
// forks and exits without pause, which a search of all processes is not.
func children() []int { return childrenOf(os.Getpid()) }

func childrenOf(pid int) (found []int) {
	for _, thread := range numbered(fmt.Sprintf("/proc/%d/task", pid)) {
		found = append(found, numbers(procFile(pid, fmt.Sprintf("task/%d/children", thread)))...)
	}
	return found
}

// offspring is a quicker [descendants], which may miss some.
func offspring(pid int) (found []int) {
	for _, child := range childrenOf(pid) {
		found = append(append(found, child), offspring(child)...)
	}
	return found
}

// killWithGroup kills one of a task's processes, and reports whether it could. It
// kills the whole process group too, which no fork can outrun. A task has sessions
// of its own, so that group holds nobody else.
func killWithGroup(pid int) bool {
	killed := unix.Kill(pid, unix.SIGKILL) == nil
	if group, _ := unix.Getpgid(pid); group > 1 && group != unix.Getpgrp() {
		_ = unix.Kill(-group, unix.SIGKILL) // it may have just ended
	}
	return killed
}

// groupOf returns a process's group, or -1 if the process has gone.
func groupOf(pid int) int {
	group, _ := unix.Getpgid(pid)
	return group
}

// exists reports whether a process runs, or has yet to be collected by its parent.
func exists(pid int) bool { return len(status(pid)) > 0 }

// running reports whether a process has a thread that has not ended.
func running(pid int) bool {
	fields := status(pid)
	return len(fields) > 0 && string(fields[0]) != "Z" || len(numbered(fmt.Sprintf("/proc/%d/task", pid))) > 1
}

// exiting reports whether a process will run no more of its program. The kernel
// may take seconds to free its memory or to dump it, and no signal reaches it meanwhile.
func exiting(pid int) bool {
	list := func() []int { return numbered(fmt.Sprintf("/proc/%d/task", pid)) }
	return allEnding(list, func() int { return threadCount(pid) }, lookAt)
}

// allEnding reports whether a process's threads were all ending at one instant. A list misses threads that
// come and go, but their count is exact. So as many must be seen to be ending both before and after they are counted.
func allEnding(list func() []int, count func() int, look func(thread int) threadState) bool {
	const tries = 100
	for range tries {
		threads, goesOn := list(), false
		keepEnding := func() {
			threads = slices.DeleteFunc(threads, func(thread int) bool {
				state := look(thread)
				goesOn = goesOn || state == threadLive
				return state != threadEnding
			})
		}
		if keepEnding(); goesOn {
			return false
		}
		counted := count()
		if keepEnding(); !goesOn && len(threads) >= counted {
			return true
		}
	}
	return false
}

// threadCount returns how many threads a process has, or 0 if it has gone.
func threadCount(pid int) int {
	const field = 17
	return statNumber(status(pid), field)
}

type threadState int

const (
	threadGone   threadState = iota
	threadEnding             // or killed, as all the others are when one ends its process
	threadLive
)

func lookAt(thread int) threadState {
	const flagsField, pendingField = 6, 28
	const ending, killed = 0x4, 0x400 // PF_EXITING and PF_SIGNALED
	fields := status(thread)
	if len(fields) <= pendingField {
		return threadGone
	}
	flags, _ := strconv.ParseUint(string(fields[flagsField]), 10, 64)
	pending, _ := strconv.ParseUint(string(fields[pendingField]), 10, 64)
	if flags&(ending|killed) == 0 && pending&(1<<(unix.SIGKILL-1)) == 0 {
		return threadLive
	}
	return threadEnding
}
