package allocator

import (
	"testing"
	"time"

	"splay/internal/power/lease"
)

// run has the gate judge a queue in which every request waits so long.
func (g *gate) run(length, wait time.Duration, awaited bool) {
	for range length / (roundsPerCheck * lease.PingEvery) {
		if g.served, g.shortest = 100, wait; awaited {
			g.awaited = awaitedChecks
		}
		g.check()
	}
}

func TestThePaceIsHeldOnlyWhileAnOverloadStands(t *testing.T) {
	for _, c := range []struct {
		name           string
		overload, calm time.Duration
		awaited        bool
		least, most    time.Duration
	}{
		{name: "one stall is soon forgotten", overload: 200 * ms, calm: 1500 * ms},
		{name: "a lull leaves room for the next burst", overload: 2 * time.Second, calm: 3 * time.Second, least: 130 * ms, most: 150 * ms},
		{name: "nodes at the door are not kept waiting", overload: 2 * time.Second, calm: 1500 * ms, awaited: true},
		{name: "it ends", overload: 2 * time.Second, calm: 11 * time.Second},
	} {
		var g gate
		g.run(c.overload, 2*standingWait, false)
		if g.run(c.calm, 0, c.awaited); g.pace < c.least || g.pace > c.most {
			t.Errorf("%s: the pace is %v, want %v to %v", c.name, g.pace, c.least, c.most)
		}
	}
}

func TestTheDoorStaysShutThroughATroughOfThePace(t *testing.T) {
	w := calm(t, plain())
	h := w.primaryOf(0).host
	n := h.feeders[0].nodes[0]
	now := n.answered.Add(time.Second) // Its lease has ended.
	for mean, want := range map[time.Duration]bool{lease.Renewal: true, doorPace: false} {
		if h.gate = (gate{pace: lease.Renewal, meanPace: mean, entries: 1}); h.Admit(now, n.ID, 0) != want {
			t.Errorf("at a mean pace of %v, a node with no lease should be let in: %t", mean, want)
		}
	}
}
