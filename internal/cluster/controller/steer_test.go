package controller

import (
	"math"
	"testing"
	"time"

	"splay/internal/cluster/state"
	"splay/internal/power/allocator"
	"splay/internal/power/level"
	"splay/internal/power/wire"
)

func TestANewLeaderLeavesAFeederThatItHasNotHeardItsPart(t *testing.T) {
	g := testSite(2)
	g.Nodes[1].Feeder = 1
	c := newCluster(t, 1, g)
	c.await(c.do(submit("wide", 16)).Job, state.Running)
	old := c.leader()
	for _, m := range c.members {
		m.News(c.now, allocator.News{Advice: []level.Steering{{Part: 0.5, Squares: 4e6}, {Part: 0.5, Squares: 1e6}}})
	}
	old.cut = true
	var next *member
	c.until("a new leader", func() bool {
		next = c.find(func(m *member) bool { return m != old && m.Leading() })
		return next != nil
	})
	for range 20 {
		c.run(100 * time.Millisecond)
		next.lead.observe(&wire.Telemetry{From: 1, At: next.Time(c.now), Nodes: 1, Level: level.Summary{Running: 16_000, Squares: 1e6}})
	}
	next.lead.steer(next.Time(c.now), nil)
	advice := next.host.update.Steering.Feeders
	if len(advice) != 2 || math.Abs(advice[1].Part-0.5) > 0.01 || advice[0].Squares != 4e6 || advice[1].Squares != 1e6 {
		t.Errorf("the advice is %+v", advice)
	}
}
