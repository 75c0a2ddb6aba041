package controller

import (
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

func TestADrainThatOvertakesABatchOfStartsCostsNoJobItsTurn(t *testing.T) {
	for _, drained := range []site.NodeID{1, 2} {
		c := newCluster(t, 1, testSite(2))
		c.do(state.Command{SetSwing: &state.SetSwing{Budget: new(site.Watts(10_000_000))}})
		c.run(time.Second)
		array := submit("", 8)
		array.Submit.Array, array.Submit.Spec.Shape = []uint32{0, 1, 2}, state.Even
		c.leader().Propose(c.now, &array, func(state.Result, error) {
			c.leader().Propose(c.now, &state.Command{Drain: &state.Drain{Node: drained}}, func(state.Result, error) {})
		})
		c.run(2 * time.Second)
		for id, want := range map[site.JobID]state.JobState{1: state.Running, 2: state.Queued, 3: state.Queued} {
			if got := c.leader().State().Job(id).State; got != want {
				t.Errorf("with node %d drained, job %d is %v", drained, id, got)
			}
		}
	}
}
