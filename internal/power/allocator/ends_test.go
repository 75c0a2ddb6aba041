package allocator

import (
	"testing"
	"time"

	"splay/internal/power/wire"
)

func TestAGiantsEndsArePassedOnAtOnceAndRepeatedOnceASecond(t *testing.T) {
	const nodes = 200
	l := newLone(t, nodes, 1)
	expect := func(when string, want int, statuses ...wire.TaskStatus) {
		t.Helper()
		for i := range l.requests {
			request := &l.requests[i]
			request.Lease.Serial.Seq++
			request.Tasks = statuses
			l.host.Serve(l.now, request)
			request.Tasks = nil
		}
		if got := len(l.host.ended); got != want {
			t.Errorf("%s, %d ends are passed on, and not %d", when, got, want)
		}
		l.run(100 * time.Millisecond)
	}
	giant, other := wire.TaskStatus{Job: 1, Attempt: 1}, wire.TaskStatus{Job: 2, Attempt: 1}
	expect("at first", nodes, giant)
	expect("in the next requests", fewEnded, giant)
	l.run(repeatEnds)
	expect("a second later", nodes, giant)
	expect("when another job ends", nodes, other)
}
