package runner

import (
	"syscall"
	"testing"
	"time"

	"splay/internal/power/wire"
)

func TestAHandlerThatMakesAGroupGetsNoSecondSIGTERM(t *testing.T) {
	// The idle processes make a search of all processes slow, as it is on a real node. They
	// come before the trap, since one that had yet to be scheduled would inherit that, and so swallow its signal.
	spec := shell(`for i in $(seq 100); do sleep 600 & done; trap : TERM
		sh -c 'trap "exec setsid sh -c \"sleep 0.5; : >saved\"" TERM; echo $$; while :; do sleep 0.1 & wait; done'; true`)
	spec.Grace = 70 * time.Second
	r := newRig(t, spec)
	r.pids(1)
	r.task.Stop = true
	r.assign()
	if r.expectEnd(wire.TaskStopped, 0); !r.touched("saved") {
		t.Error("the handler was ended before it had saved")
	}
}

func TestAStopReachesAGroupThatIsMadeAtThatInstant(t *testing.T) {
	needCgroup(t)
	spec := shell(`echo $$; for i in $(seq 50); do setsid sh -c 'until [ -e stopped ]; do sleep 0.2; done; sleep 2; : >missed' & done; sleep 600`)
	spec.Grace = 70 * time.Second
	r := newRig(t, spec)
	command := r.pids(1)[0]
	r.task.Stop = true
	r.assign()
	r.await("the signal", func() bool { return !running(command) })
	r.touch("stopped")
	r.expectEnd(wire.TaskStopped, 128+int32(syscall.SIGTERM))
	if r.touched("missed") {
		t.Error("a process got no SIGTERM")
	}
}

// The processes are made without pause, so that some are always being made as the stop comes.
func TestAStopReachesAJobThatKeepsMakingGroups(t *testing.T) {
	needCgroup(t)
	if stopWhileGroupsAreMade(t) {
		t.Error("a process got no SIGTERM")
	}
}

func stopWhileGroupsAreMade(t *testing.T, adjust ...func(*Config)) (missed bool) {
	t.Helper()
	spec := shell(`for i in 1 2 3 4; do (while :; do setsid -f sh -c 'sleep 0.1; test -e stopped && sleep 2 && : >missed'; done) & done
		sleep 0.3; echo $$; wait`)
	spec.Grace = 70 * time.Second
	r := newRig(t, spec, adjust...)
	command := r.pids(1)[0]
	r.task.Stop = true
	r.assign()
	r.await("the signal", func() bool { return !running(command) })
	r.touch("stopped")
	r.expectEnd(wire.TaskStopped, 128+int32(syscall.SIGTERM))
	return r.touched("missed")
}
