package controller

import (
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

func (c *cluster) doubt(cards site.Slots) {
	c.Helper()
	spec := c.leader().State().Node(1).NodeSpec
	spec.Doubtful = cards
	c.do(state.Command{Enrol: &spec})
}

func TestNoJobStartsOnADoubtfulAcceleratorOrOnItsWatts(t *testing.T) {
	g := testSite(1)
	g.Cap = g.Nodes[0].Hardware.NodeFloor() + 2*1400 + 3*400
	c := newCluster(t, 1, g)
	c.doubt(0b11)
	for range 6 {
		c.do(submit("", 1))
	}
	c.run(time.Minute)
	s := c.leader().State()
	if s.Count(state.Running) != 3 || s.Node(1).Free()&0b11 != 0b11 {
		t.Errorf("%d jobs run, want 3, and %b are free", s.Count(state.Running), s.Node(1).Free())
	}
	c.doubt(0)
	c.until("the rest to start", func() bool { return c.leader().State().Count(state.Running) == 6 })
}

func TestOnlyADoubtThatLastsHasAJobPreempted(t *testing.T) {
	for _, lasts := range []bool{false, true} {
		c := newCluster(t, 1, testSite(1))
		low, urgent := submit("low", 4), submit("urgent", 4)
		low.Submit.Spec.Preemptible, urgent.Submit.Spec.Priority = true, 5
		victim := c.do(low).Job
		c.await(victim, state.Running)
		c.doubt(1 << 7)
		c.do(urgent)
		c.run(2 * time.Second)
		if !lasts {
			c.doubt(0)
		}
		c.run(3 * time.Second)
		if got := c.leader().State().Job(victim).Preempted; got != lasts {
			t.Errorf("the doubt lasts: %v; the job is preempted: %v", lasts, got)
		}
	}
}
