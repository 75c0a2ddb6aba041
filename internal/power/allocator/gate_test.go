package allocator

import (
	"testing"
	"time"

	"splay/internal/power/lease"
)

// run has the gate judge a queue in which every request waits so long.
func (g *gate) run(length, wait time.Duration) {
	for range length / (roundsPerCheck * lease.PingEvery) {
		g.served, g.shortest = 100, wait
		g.check(3)
	}
}

func TestThePaceIsHeldOnlyWhileAnOverloadStands(t *testing.T) {
	for _, c := range []struct {
		name           string
		overload, calm time.Duration
		least, most    time.Duration
	}{
		{name: "one stall is soon forgotten", overload: 200 * ms, calm: 1500 * ms},
		{name: "a lull leaves room for the next burst", overload: 2 * time.Second, calm: 3 * time.Second, least: 130 * ms, most: 150 * ms},
		{name: "it ends", overload: 2 * time.Second, calm: 11 * time.Second},
	} {
		var g gate
		g.run(c.overload, 2*standingWait)
		if g.run(c.calm, 0); g.pace < c.least || g.pace > c.most {
			t.Errorf("%s: the pace is %v, want %v to %v", c.name, g.pace, c.least, c.most)
		}
	}
}

func TestAnOverloadSlowsOneFeederAtATimeAndLetsThemGoAgain(t *testing.T) {
	var g gate
	for i, step := range []struct {
		length, wait time.Duration
		slowed       int
	}{
		{600 * ms, 2 * standingWait, 0}, {400 * ms, 2 * standingWait, 1}, {5 * time.Second, 2 * standingWait, 3},
		{7500 * ms, 0, 3}, {750 * ms, 0, 2}, {time.Second, 0, 0},
	} {
		if g.run(step.length, step.wait); g.slowed != step.slowed {
			t.Errorf("after step %d, %d feeders are slowed, want %d", i, g.slowed, step.slowed)
		}
	}
}

func TestAServerWithNoRoomTakesNoNodeOfAPrimaryThatStalls(t *testing.T) {
	w := lendingWorld(t, 1)
	standby := w.hosts[w.book.Feeders[0].Primary.ID%3+1]
	h, now := standby.host, standby.clock.at(w.now)
	h.feeders[0].unsettled = now
	for _, step := range []struct {
		overload time.Duration
		admits   bool
	}{{200 * ms, true}, {5 * time.Second, false}} {
		h.gate.run(step.overload, 2*standingWait)
		if h.Admit(now, 1, 0) != step.admits {
			t.Errorf("after an overload of %v, it admits the node: %v", step.overload, !step.admits)
		}
	}
}

func TestAnOverloadThatReturnsKeepsItsFeedersRestingThroughTheNextLull(t *testing.T) {
	var g gate
	for i, step := range []struct {
		lull   time.Duration
		slowed int
	}{{12 * time.Second, 0}, {12 * time.Second, 3}, {121 * time.Second, 0}, {12 * time.Second, 0}} {
		g.run(3*time.Second, 2*standingWait)
		if g.run(step.lull, 0); g.slowed != step.slowed {
			t.Errorf("after lull %d, %d feeders are slowed, want %d", i, g.slowed, step.slowed)
		}
	}
}

func TestRareStallsDoNotKeepFeedersRestingAfterAnOverload(t *testing.T) {
	var g gate
	g.run(time.Minute, 2*standingWait)
	for range 5 {
		g.run(15*time.Second, 0)
		g.late = 50
		g.run(150*ms, 2*standingWait)
	}
	if g.slowed != 0 {
		t.Errorf("%d feeders are still slowed", g.slowed)
	}
}
