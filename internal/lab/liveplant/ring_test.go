package liveplant

import (
	"runtime"
	"sync/atomic"
	"testing"

	"splay/internal/base/mono"
	"splay/internal/daemon/clock"
)

func TestRingKeepsOrderAndLeavesWhatIsLater(t *testing.T) {
	r := ring{make([]atomic.Uint64, ringWords(4, 2)), 2}
	const count = 2000
	go func() {
		for i := int64(0); i < count; {
			if r.push(i, -i) {
				i++
			}
			runtime.Gosched()
		}
	}()
	for next := int64(0); next < count; {
		through := clock.Now()
		r.drain(through, func(at mono.Time, numbers [holdWidth]int64) {
			a, b := numbers[0], numbers[1]
			if a != next || b != -next || at > through {
				t.Fatalf("entry %d is (%d, %d), written %v after the instant asked for", next, a, b, at.Sub(through))
			}
			next++
		})
		runtime.Gosched()
	}
}
