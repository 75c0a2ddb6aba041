package level

import (
	"testing"
	"time"

	"splay/internal/base/site"
)

// At a cut the nodes' grants take the draw down before any offer does. An alarm would then make the level return slowly from its next dip.
func TestACutIsNotTakenForAStall(t *testing.T) {
	b := newBench(t, 1800, computing())
	steer := func() {
		b.feeder.Steer(b.now, Steering{Limit: 40_000, Cap: b.share + site.Watts(len(b.nodes))*b.hw.NodeFloor()})
	}
	steer()
	b.run(40 * time.Second)
	if b.feeder.stall.alarm > 0 {
		t.Fatalf("the alarm is at %.2f before the cut", b.feeder.stall.alarm)
	}
	b.share -= b.share / 5
	steer()
	for i := range b.nodes {
		n := &b.nodes[i]
		n.held = min(n.held, b.share/site.Watts(len(b.nodes)))
		n.draw = min(n.draw, b.hw.NodeFloor()+n.held)
	}
	b.pool = 0
	var alarm float64
	for range 10 {
		b.run(100 * time.Millisecond)
		alarm = max(alarm, b.feeder.stall.alarm)
	}
	if alarm > 0.5 {
		t.Errorf("the alarm came to %.2f, and no job had stalled", alarm)
	}
}
