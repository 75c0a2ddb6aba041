package runner

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"splay/internal/power/wire"
)

// maskPatience is how long these tests allow a process to keep every signal blocked.
const maskPatience = time.Second

// The inner shell is held where any shell is for some microseconds: it has blocked every signal, and has yet to fork.
func TestAStopReachesAChildThatIsForkedWithSignalsBlocked(t *testing.T) {
	spec := shell(`env --block-signal sh -c 'echo $$; until [ -e fork ]; do :; done; exec setsid -f env --default-signal sh -c ": >unblocked; sleep 3; : >missed"'; sleep 600`)
	spec.Grace = 70 * time.Second
	r := newRig(t, spec)
	r.pids(1)
	stopped := time.Now()
	r.task.Stop = true
	r.assign()
	time.Sleep(maskPatience / 4)
	r.touch("fork")
	if r.expectEnd(wire.TaskStopped, 128+int32(syscall.SIGTERM)); !r.touched("missed") {
		return
	}
	unblocked, err := os.Stat(filepath.Join(r.scratch, "unblocked"))
	must(t, err)
	if took := unblocked.ModTime().Sub(stopped); took < maskPatience*9/10 {
		t.Errorf("a process got no SIGTERM, though signals were blocked for only %v", took)
	}
}

func TestAStopDoesNotWaitForEverForAProcessThatBlocksEverySignal(t *testing.T) {
	spec := shell(`env --block-signal sh -c 'echo $$; while :; do :; done' & wait`)
	spec.Grace = 100 * time.Millisecond
	r := newRig(t, spec)
	r.pids(1)
	r.task.Stop = true
	r.assign()
	r.expectEnd(wire.TaskStopped, 128+int32(syscall.SIGTERM))
}

func TestAProcessThatBlocksEverySignalDoesNotMoveATimeLimit(t *testing.T) {
	spec := shell(`env --block-signal sh -c 'while :; do :; done' & trap 'sleep 1.5; : >late' TERM; echo $$; wait`)
	spec.StopAfter, spec.Grace = 3*time.Second, maskPatience
	r := newRig(t, spec)
	r.pids(1)
	r.await("its end", func() bool { return len(r.Ended(nil)) > 0 })
	if r.touched("late") {
		t.Error("it ran on past its limit")
	}
}

func TestAHelperThatSleepsWithEverySignalBlockedCostsNoGrace(t *testing.T) {
	spec := shell(`env --block-signal sleep 600 & trap 'sleep 0.05; : >saved' TERM; echo $$; wait`)
	spec.StopAfter, spec.Grace = 3*time.Second, maskPatience
	r := newRig(t, spec)
	r.pids(1)
	r.await("its end", func() bool { return len(r.Ended(nil)) > 0 })
	if !r.touched("saved") {
		t.Error("it had no time to save")
	}
}
