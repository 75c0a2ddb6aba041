package allocator

import (
	"testing"
	"time"

	"splay/internal/power/lease"
)

// A node's accelerators fail at its peak as it falls silent, and its own feeder cannot cover that.
func TestOtherFeedersCoverASilentPeakBeforeItsLeaseEnds(t *testing.T) {
	for seed := range uint64(60) {
		s := plain()
		s.seed, s.feeders, s.nodes, s.cap, s.pooling = seed, 2, 16, 9600, seed >= 12 && seed%2 == 0
		w := calm(t, s)
		m := w.fleet[1]
		m.steady = true
		w.until(time.Minute, "it holds its watts", func() bool { return m.holds() == m.most })
		w.isolate(m.address(), true)
		m.failed = 1
		// In some runs the other feeder's jobs do not rest for a while, and this leveller takes watts back only as they do.
		computeOn := func(on bool) {
			for _, other := range w.fleet[2:] {
				other.steady = on && other.feeder != m.feeder && other.holds() > 0
			}
		}
		computeOn(seed >= 40)
		w.run(lease.Term)
		w.check = func() {
			if over := w.entitled() - m.entitled() + m.most + w.book.Floors() - s.cap; over > 0 {
				w.fail("the cap can be passed by %v", over)
			}
		}
		w.run(3 * time.Second)
		computeOn(false)
		w.run(8 * time.Second)
	}
}
