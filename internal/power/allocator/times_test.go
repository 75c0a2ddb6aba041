package allocator

import (
	"testing"
	"time"

	"splay/internal/base/mono"
)

func TestARequestsTimeIsCountedInTheFirstBucketThatHoldsIt(t *testing.T) {
	l := newLone(t, 1, 1)
	for _, took := range []time.Duration{0, 5 * time.Millisecond, 6 * time.Millisecond, time.Second} {
		l.host.CountRequestTime(took)
	}
	got := l.host.count(l.now).RequestTimes
	if got.Counts != [...]uint64{1, 0, 0, 1, 1, 0, 0, 0, 1} || got.Seconds != 1.011 {
		t.Errorf("the histogram is %+v", got)
	}
}

func TestAnAllocatorsCountsFallOnlyWhenItRestarts(t *testing.T) {
	l := newLone(t, 1, 1)
	for _, step := range []struct {
		boot, count, want uint64
		sent              mono.Time
	}{{boot: 7, sent: 20, count: 200, want: 200}, {boot: 7, sent: 10, count: 100, want: 200}, {boot: 9, sent: 5, count: 3, want: 3}} {
		var times RequestTimes
		times.Counts[0] = step.count
		l.host.Receive(l.now, 2, &Message{Boot: step.boot, Sent: step.sent, RequestTimes: &times})
		if got := l.host.peer(2).times.Counts[0]; got != step.want {
			t.Errorf("after %+v, the count is %d", step, got)
		}
	}
}
