package faults

import (
	"fmt"
	"testing"
	"time"

	"splay/internal/lab/scenario"
)

// A meter takes time to earn anything, and a minute more after a fault, so these trials are long and few.
func TestMeteredSearch(t *testing.T) {
	mustHappen := []string{"lapses", "caps lowered", "looks at a draw over the cap", "looks at a node that has spent its unused base"}
	searchSome(t, (*seeds+7)/8, mustHappen, func(t *trial) { t.rated, t.metered, t.lingers = true, true, max(t.lingers, 2*time.Minute) })
}

// meterSite gives a rated site's nodes a base of which they draw about half, and meters that show it.
func (t *trial) meterSite() string {
	s := t.scenario
	s.Site.NodeBaseW = 2000
	s.Site.CapW += float64(s.Site.Nodes) * s.Site.NodeBaseW
	s.Site.Surge.Seconds = pick(t, 1, 3, 10.0)
	s.Actual.BaseW, s.Actual.Loss = &scenario.Range{Low: 500, High: pick(t, 800, 1500.0)}, 0.06
	s.Site.NodeMeter = &scenario.NodeMeter{EveryMS: pick(t, 200, 1000.0), LagMS: pick(t, 0, 500.0), Error: pick(t, 0, 0.03, 0.1)}
	return fmt.Sprintf("\nbut for %v s, with meters %+v and a true base of %v", s.Site.Surge.Seconds, *s.Site.NodeMeter, *s.Actual.BaseW)
}

// spendsUnusedBase takes one look's excess, and reports whether the node would have passed its rating if it drew its whole stated base.
func (t *trial) spendsUnusedBase(n *nodeDraw, excessJ float64) bool {
	kind := t.scenario.AllKinds()[0]
	unusedW := kind.NodeBaseW - kind.TrueBaseW(1, float64(t.scenario.Site.AcceleratorsPerNode)*kind.Accelerator.PeakW)
	n.statedDebtJ = max(n.statedDebtJ+excessJ+unusedW*(t.Now()-n.looked).Seconds(), 0)
	n.looked = t.Now()
	return n.statedDebtJ > n.allowanceJ
}
