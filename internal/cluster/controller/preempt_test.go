package controller

import (
	"fmt"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

func TestVictimsThatUseTheirGraceAreAllToldAtThePaceOfStops(t *testing.T) {
	c := newCluster(t, 1, testSite(4))
	c.do(state.Command{SetSwing: &state.SetSwing{Budget: new(site.Watts(10_000_000))}})
	for i := range 32 {
		low := submit(fmt.Sprint("low", i), 1)
		low.Submit.Spec.Preemptible, low.Submit.Spec.Grace = true, time.Minute
		c.await(c.do(low).Job, state.Running)
	}
	c.do(state.Command{SetSwing: &state.SetSwing{Budget: new(site.Watts(10_000))}})
	for i := range 32 {
		urgent := submit(fmt.Sprint("urgent", i), 1)
		urgent.Submit.Spec.Priority = 5
		c.do(urgent)
	}
	took := c.until("every victim to be told", func() bool { return c.leader().State().Count(state.Stopping) == 32 })
	if took < 5*time.Second || took > 13*time.Second {
		t.Errorf("the last victim was told after %v", took)
	}
}
