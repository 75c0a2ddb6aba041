package controller

import (
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/cluster/vouch"
	"splay/internal/power/wire"
	"splay/test/openbug"
)

// replaceLeader kills the leader, and starts it again once another leads.
func (c *cluster) replaceLeader() {
	former := c.leader()
	former.Controller = nil
	c.until("a leader", func() bool { return c.leader() != nil })
	former.start()
	c.run(200 * time.Millisecond) // its return begins another term
}

// summonAmidElections is [cluster.summon] under leaders that each last so long, until something is so or a minute has passed.
func (c *cluster) summonAmidElections(tenure time.Duration, so func() bool) {
	witnesses := map[site.NodeID]*vouch.Witness{}
	for end := c.now.Add(time.Minute); c.now < end; {
		c.replaceLeader()
		for range tenure / SummonEvery {
			c.summon(SummonEvery, witnesses, 0)
			if so() {
				return
			}
		}
	}
}

func TestElectionsNeitherPutOffNorHastenTheEndOfATaskThatIsGivenUp(t *testing.T) {
	const tenure, election = 3 * time.Second, 3 * time.Second
	clearance := vouch.Clearance(5*time.Second, 10*time.Second)
	for name, c := range map[string]*cluster{"witnesses": witnessCluster(t), "no witnesses": newCluster(t, 1, testSite(4))} {
		id, node := gangLosesANode(c, state.Spec{Spares: 1})
		witnesses := map[site.NodeID]*vouch.Witness{}
		c.summon(2*time.Second, witnesses, 0)
		lastRead := c.now
		c.follower().ReadFor(c.now, node, func(View, error) {})
		for c.leader().State().Job(id).State == state.Running {
			c.summon(SummonEvery, witnesses, 0)
		}
		c.endAll(wire.TaskStopped)
		c.run(300 * time.Millisecond)
		c.summonAmidElections(tenure, func() bool { return !c.leader().State().Node(node).Holds(id, 1) })
		if took := c.now.Sub(lastRead); took < clearance || took > clearance+election {
			t.Errorf("with %s, the task was lost %v after its last read", name, took)
		}
	}
}

func TestADeadNodeIsGivenUpThoughNoLeaderLastsATerm(t *testing.T) {
	c := witnessCluster(t)
	id, _ := gangLosesANode(c, state.Spec{Spares: 1})
	stopped := func() bool { return c.leader().State().Job(id).State != state.Running }
	c.summonAmidElections(4*time.Second, stopped)
	openbug.Expect(t, "short-lived leaders give up no node", !stopped(), "a minute after its node died, the job is %v", c.leader().State().Job(id).State)
}
