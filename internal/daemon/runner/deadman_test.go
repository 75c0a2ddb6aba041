package runner

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"splay/internal/power/wire"
	"splay/test/openbug"
)

// strays ends a script. When it is told to, it starts a process that leaves its parent, its session and its environment.
const strays = `until [ -e stray ]; do sleep 0.02; done; (env -i setsid sh -c 'echo $$ >strayed; exec sleep 600' &); wait`

// strayUnseen stops the supervisor, and returns the process that [strays] then starts.
func (r *rig) strayUnseen(supervisor int) int {
	must(r.t, syscall.Kill(supervisor, syscall.SIGSTOP))
	r.touch("stray")
	var said []byte
	r.await("the stray", func() bool {
		said, _ = os.ReadFile(filepath.Join(r.scratch, "strayed"))
		return len(said) > 0
	})
	return numbers(said)[0]
}

// killKeepers ends the agent, the warden and the supervisor, in an order that lets none of them clear up.
func (r *rig) killKeepers(supervisor int) {
	r.Close()
	must(r.t, syscall.Kill(parentOf(supervisor), syscall.SIGKILL))
	must(r.t, syscall.Kill(supervisor, syscall.SIGKILL))
}

func (r *rig) awaitSwitches(supervisor, want int) {
	r.t.Helper()
	writingEnd := fmt.Appendf(nil, "flags:\t0%o\n", syscall.O_WRONLY|syscall.O_ASYNC|syscall.O_CLOEXEC)
	r.await(fmt.Sprint(want, " switches"), func() bool {
		count := 0
		for _, descriptor := range numbered(fmt.Sprintf("/proc/%d/fd", supervisor)) {
			count += bytes.Count(procFile(supervisor, fmt.Sprint("fdinfo/", descriptor)), writingEnd)
		}
		return count == want
	})
}

// The node has no systemd, and so the task no reaper.
func TestNoProcessOutlivesItsSupervisorWardenAndAgent(t *testing.T) {
	inEachEnclosure(t, func(t *testing.T, kind func(*Config)) {
		r := newRig(t, shell("trap '' IO; "+family+"wait"), kind)
		pids := r.pids(3)
		r.awaitSwitches(parentOf(pids[0]), 2)
		r.killKeepers(parentOf(pids[0]))
		defer r.open()
		r.await("its processes to end", func() bool { return !slices.ContainsFunc(pids, running) })
	})
}

func TestANewProcessGroupDoesNotOutliveItsSupervisorWardenAndAgent(t *testing.T) {
	r := newRig(t, shell(family+strays))
	pids := r.pids(3)
	stray := r.strayUnseen(parentOf(pids[0]))
	r.killKeepers(parentOf(pids[0]))
	defer r.open()
	r.await("the command's end", func() bool { return !running(pids[0]) && !running(pids[1]) })
	openbug.ExpectAtTimes(t, "a process group that the supervisor has yet to find outlives it", running(stray), "it runs on with nothing to keep its deadline")
}

func TestSwitchesAreBoundedAndGoWithTheirGroups(t *testing.T) {
	const groups = 276
	r := newRig(t, shell(fmt.Sprintf(`echo $PPID; until [ -e begin ]; do sleep 0.02; done
		for i in $(seq %d); do setsid sleep 600 & all="$all $!"; done
		until [ -e thin ]; do sleep 0.02; done; kill $all
		for pid in $all; do wait $pid; [ $? = 143 ] || exit 1; done 2>/dev/null
		until [ -e end ]; do sleep 0.02; done`, groups)))
	supervisor := r.pids(1)[0]
	must(t, unix.Prlimit(supervisor, unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: 1024, Max: 2048}, nil))
	r.touch("begin")
	r.awaitSwitches(supervisor, 256)
	time.Sleep(2 * armEvery)
	r.awaitSwitches(supervisor, 256)
	must(t, unix.Prlimit(supervisor, unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: 2048, Max: 2048}, nil))
	r.awaitSwitches(supervisor, groups+1)
	r.touch("thin")
	r.awaitSwitches(supervisor, 1)
	r.touch("end")
	r.expectEnd(wire.TaskDone, 0)
}

func TestASupervisorsDeathSparesTheTaskBesideIt(t *testing.T) {
	r := newRig(t, shell(family+"wait"))
	spared := r.pids(3)
	first := r.task
	r.task.Slots = 0b11
	r.next(shell(family+"wait"), first)
	pids := r.pids(3)
	r.awaitSwitches(parentOf(pids[0]), 2)
	must(t, syscall.Kill(parentOf(pids[0]), syscall.SIGKILL))
	r.expectEnd(wire.TaskLost, 0)
	for _, pid := range spared {
		if !running(pid) {
			t.Errorf("process %d of the other task has ended", pid)
		}
	}
}
