package controller

import (
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/power/allocator"
)

// enrolUnheard enrols a node, which the Host then reports as silent.
func (c *cluster) enrolUnheard(name string) site.NodeID {
	c.Helper()
	c.until("the first election is on record", func() bool { return c.leader().State().Recording().Term != 0 })
	spec := c.leader().State().Node(1).NodeSpec
	spec.Name, spec.Proof = name, name
	id := c.do(state.Command{Enrol: &spec}).Node
	c.fallSilent(id)
	return id
}

func (c *cluster) fallSilent(id site.NodeID) {
	c.silent[id] = true
	c.run(allocator.Silence)
	c.leader().News(c.now, allocator.News{Silent: []site.NodeID{id}})
}

func (c *cluster) expectOnRecord(when string, id site.NodeID, silent bool) {
	c.Helper()
	if got := c.leader().State().OnRecordAsSilent(id); got != silent {
		c.Errorf("%s, whether the node is on record as silent is %t", when, got)
	}
}

func TestASlowEnrolmentIsNoSilence(t *testing.T) {
	c := newCluster(t, 1, testSite(2))
	id := c.enrolUnheard("slow")
	c.run(5 * time.Second)
	c.expectOnRecord("while it enrols", id, false)
	c.leader().Controller = nil
	c.run(10 * time.Second)
	c.expectOnRecord("under a new leader", id, false)
	c.hearAgain(id)
	c.fallSilent(id)
	c.run(time.Second)
	c.expectOnRecord("once it has been heard, and then is not", id, true)
}
