package runner

import (
	"syscall"
	"testing"
	"time"

	"splay/internal/power/wire"
	"splay/test/openbug"
)

func TestAHandlerThatMakesAGroupGetsNoSecondSIGTERM(t *testing.T) {
	// The idle processes make a search of all processes slow, as it is on a real node.
	spec := shell(`trap : TERM; for i in $(seq 100); do sleep 600 & done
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
	spec := shell(`echo $$; for i in $(seq 50); do setsid sh -c 'until [ -e stopped ]; do sleep 0.2; done; sleep 2; : >missed' & done; sleep 600`)
	spec.Grace = 70 * time.Second
	r := newRig(t, spec)
	command := r.pids(1)[0]
	r.task.Stop = true
	r.assign()
	r.await("the signal", func() bool { return !running(command) })
	r.touch("stopped")
	r.expectEnd(wire.TaskStopped, 128+int32(syscall.SIGTERM))
	openbug.Expect(t, "a stop misses a group that is made at that instant", r.touched("missed"), "a process got no SIGTERM")
}
