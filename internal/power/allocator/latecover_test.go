package allocator

import (
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/lease"
	"splay/test/openbug"
)

// This judges the seconds that TestNobodyGetsTheWattsOfAFaultAfterANodesLastRenewal leaves out.
func TestOtherFeedersCoverASilentPeakBeforeItsLeaseEnds(t *testing.T) {
	var worst site.Watts
	for seed := range uint64(12) {
		s := plain()
		s.seed, s.feeders, s.nodes, s.cap = seed, 2, 16, 9600
		w := calm(t, s)
		m := w.fleet[1]
		m.steady = true
		w.until(time.Minute, "it holds its watts", func() bool { return m.holds() == m.most })
		w.isolate(m.address(), true)
		m.failed = 1
		w.run(lease.Term)
		w.check = func() { worst = max(worst, w.entitled()-m.entitled()+m.most+w.book.Floors()-s.cap) }
		w.run(4 * time.Second)
	}
	openbug.Expect(t, "other feeders take seconds to cover a silent node's peak", worst > 0, "the cap can be passed by %v", worst)
}
