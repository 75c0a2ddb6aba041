package controller

import (
	"strings"
	"testing"
	"time"

	"splay/internal/cluster/state"
)

func TestABookThatExceedsTheCapHaltsTheController(t *testing.T) {
	c := newCluster(t, 1, testSite(2))
	broken := c.follower()
	broken.State().Book().Feeders[0].Charge = 1e9 // as a bug might
	if _, err := c.leader().try(state.Command{SetCap: &state.SetCap{Watts: 30_000}}); err != nil {
		t.Fatal(err)
	}
	c.run(time.Second)
	if broken.halted == nil || !strings.Contains(broken.halted.Error(), "exceed the cap of 30 kW") || c.leader().halted != nil {
		t.Errorf("the broken controller halted with %v, and the sound one with %v", broken.halted, c.leader().halted)
	}
}
