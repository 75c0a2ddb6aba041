package controller

import (
	"testing"
	"time"

	"splay/internal/cluster/state"
	"splay/internal/power/wiring"
)

func TestAReadingFromBeforeALimitWentDownLeavesItDown(t *testing.T) {
	g := testSite(3)
	g.Wiring.Limits = []wiring.Limit{{Name: "ups", Supply: wiring.Supply{Hard: 1e6}}}
	g.Wiring.Racks = []state.Rack{{Name: "rack", Nodes: "n[1-3]", NodePeak: 20_000}}
	c := newCluster(t, 1, g)
	c.do(state.Command{Sources: &state.Sources{Down: []string{"ups"}}})
	c.run(300 * time.Millisecond)
	for _, m := range []*Controller{c.leader().Controller, c.follower().Controller} {
		for age, want := range map[time.Duration]int{100 * time.Millisecond: 1, 600 * time.Millisecond: 0} {
			if got := m.Believed(&state.Sources{Sound: []string{"ups"}}, m.Stamp(c.now), age); len(got.Sound) != want {
				t.Errorf("300 ms after the limit went down, a reading of %v ago counts as %v", age, got)
			}
		}
	}
}
