package runner

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"splay/internal/power/wire"
)

// finishWhenTold is a command that prints its argument, its id and that of another of its threads, and exits with 0 once there is a file "finish".
func finishWhenTold(context.Context) error {
	threads := slices.DeleteFunc(numbered("/proc/self/task"), func(id int) bool { return id == os.Getpid() })
	fmt.Printf("%s\n%d\n%d\n", os.Args[2], os.Getpid(), threads[0])
	for {
		if _, err := os.Stat("finish"); err == nil {
			os.Exit(0)
		}
		time.Sleep(lookEvery)
	}
}

// The supervisor cannot collect a process that another traces, so it is sure to notice the order first.
func TestACommandThatExitsAsItIsToldToStopKeepsItsResult(t *testing.T) {
	stopAfterExit(t, 1, func(command, _ int) int { return command })
}

// A traced thread lasts until its tracer collects it, which draws the exit out as much memory would.
func TestACommandThatIsStillExitingWhenItIsStoppedKeepsItsResult(t *testing.T) {
	stopAfterExit(t, 2, func(_, thread int) int { return thread })
}

// stopAfterExit traces one of a command's threads, lets the command exit until so many threads are left, and then stops the task.
func stopAfterExit(t *testing.T, left int, pick func(command, thread int) int) {
	self, err := os.Executable()
	must(t, err)
	program := filepath.Join(t.TempDir(), "program") // where the task's account can reach it
	must(t, exec.Command("cp", self, program).Run())
	r := newRig(t, Spec{
		Command: []string{"sh", "-c", `trap '' TERM; sleep 600 & GODEBUG=asyncpreemptoff=1 exec "$0" finish $!`, program},
		Grace:   100 * time.Millisecond,
	})
	ids := r.pids(3)
	worker, command, traced := ids[0], ids[1], pick(ids[1], ids[2])
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	must(t, unix.PtraceSeize(traced))
	r.touch("finish")
	collect := sync.OnceFunc(func() { _, _ = unix.Wait4(traced, nil, unix.WALL, nil) })
	defer collect()
	r.await("the exit", func() bool {
		return string(status(command)[0]) == "Z" && string(status(traced)[0]) == "Z" && len(numbered(fmt.Sprintf("/proc/%d/task", command))) == left
	})

	r.task.Stop = true
	r.assign()
	r.await("the stop to end the worker, though the exit goes on", func() bool { return !running(worker) })
	collect()
	r.expectEnd(wire.TaskDone, 0)
}

func TestACommandWhoseThreadsComeAndGoIsNotExiting(t *testing.T) {
	// The first thread has left, and each other one has gone by the time that it is looked at.
	look := func(thread int) threadState { return map[int]threadState{1: threadEnding}[thread] }
	latest := 1
	list := func() []int { latest++; return []int{1, latest} }
	if allEnding(list, func() int { return 2 }, look) {
		t.Error("it counts as exiting, though it always has another thread")
	}
	if !allEnding(list, func() int { return 1 }, look) {
		t.Error("it does not count as exiting, though the others have all gone")
	}
}
