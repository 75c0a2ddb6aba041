package controller

import (
	"slices"
	"strings"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/cluster/vouch"
	"splay/internal/power/allocator"
)

// witnessCluster has six nodes that can be witnesses.
func witnessCluster(t *testing.T) *cluster { return witnessClusterOf(t, 6) }

func witnessClusterOf(t *testing.T, nodes int) *cluster {
	plan := testSite(nodes)
	for i := range plan.Nodes {
		plan.Nodes[i].Witness = true
	}
	return newCluster(t, 1, plan)
}

func (c *cluster) silence(nodes ...site.NodeID) {
	for _, node := range nodes {
		c.silent[node] = true
	}
	c.leader().News(c.now, allocator.News{Silent: nodes})
}

// summon has the witnesses that are heard obey the leader for a span. If caller is not 0, that node calls them all the while.
func (c *cluster) summon(span time.Duration, witnesses map[site.NodeID]*vouch.Witness, caller site.NodeID) {
	for range span / SummonEvery {
		c.run(SummonEvery)
		for _, summons := range c.leader().Summonses(c.now) {
			id := summons.Witness.ID
			if witnesses[id] == nil {
				witnesses[id] = vouch.NewWitness(c.now.Add(-time.Minute), uint64(c.now))
			}
			witnesses[id].Vouches(c.now, caller, vouch.Ask{})
			if !c.silent[id] {
				c.leader().Testify(c.now, summons, witnesses[id].Obey(c.now, summons.Order))
			}
		}
	}
}

func TestAJobWithSparesWaitsUntilItsWitnessesHaveRefusedForATerm(t *testing.T) {
	c := witnessCluster(t)
	id, node := gangLosesANode(c, state.Spec{Spares: 1})
	holds := func() bool { return c.leader().State().Node(node).Holds(id, 1) }
	witnesses := map[site.NodeID]*vouch.Witness{}
	c.summon(4*time.Second, witnesses, 0)
	if job := c.leader().State().Job(id); job.State != state.Stopping {
		t.Fatalf("the job is %v", job.State)
	}
	c.run(30 * time.Second)
	for id := range witnesses {
		witnesses[id] = vouch.NewWitness(c.now, uint64(c.now))
	}
	c.summon(vouch.Wait(5*time.Second)-time.Second, witnesses, 0)
	if !holds() {
		t.Fatal("its task was ended though the witnesses had restarted")
	}
	// The term has been proved by then, and no restart takes that back.
	c.summon(2*time.Second, witnesses, 0)
	for id := range witnesses {
		witnesses[id] = vouch.NewWitness(c.now, uint64(c.now))
	}
	c.summon(vouch.Clearance(5*time.Second, 10*time.Second)-vouch.Wait(5*time.Second)-2*time.Second, witnesses, 0)
	if !holds() {
		t.Fatal("its task was ended within a span of its deadline")
	}
	c.summon(2*time.Second, witnesses, 0)
	if holds() {
		t.Error("its task was not ended")
	}
}

func TestANodeThatItsWitnessesHearIsGivenAMinuteMore(t *testing.T) {
	c := witnessCluster(t)
	id, node := gangLosesANode(c, state.Spec{Spares: 1})
	witnesses := map[site.NodeID]*vouch.Witness{}
	for _, stage := range []struct {
		span time.Duration
		want state.JobState
	}{{stillCalling, state.Running}, {5 * time.Second, state.Stopping}} {
		c.summon(stage.span, witnesses, node)
		if job := c.leader().State().Job(id); job.State != stage.want {
			t.Fatalf("the job is %v, not %v", job.State, stage.want)
		}
	}
}

func TestAJobWhoseWitnessesAreSilentTooRunsOnAndSaysSo(t *testing.T) {
	c := witnessCluster(t)
	id, _ := gangLosesANode(c, state.Spec{Spares: 1})
	c.silence(c.leader().State().Job(id).Panels[0][:3]...)
	c.summon(2*stillCalling, map[site.NodeID]*vouch.Witness{}, 0)
	why := c.leader().JobNews(id).Why
	if c.leader().State().Job(id).State != state.Running || !strings.Contains(why, "most of the witnesses") || !strings.Contains(why, "--powered-off") {
		t.Errorf("the job is %v: %s", c.leader().State().Job(id).State, why)
	}
}

// A machine that was removed as powered off may be switched on again. It still has its key, and so vouches.
func TestARemovedWitnessIsNotTakenToRefuse(t *testing.T) {
	c := witnessClusterOf(t, 12)
	id, node := gangLosesANode(c, state.Spec{Spares: 1})
	others := otherWitnesses(c, id)
	c.silence(others[:2]...)
	c.do(state.Command{RemoveNode: &state.RemoveNode{Node: others[2]}})
	c.silence(others[2])
	c.summon(2*stillCalling, map[site.NodeID]*vouch.Witness{}, 0)
	if !c.leader().State().Node(node).Holds(id, 1) {
		t.Error("its task was recorded as lost, though three of its five witnesses may vouch for it")
	}
	if why := c.leader().JobNews(id).Why; !strings.HasPrefix(why, "stuck: ") {
		t.Errorf("its reason is %q", why)
	}
}

// otherWitnesses returns those of a job's witnesses that run none of its tasks.
func otherWitnesses(c *cluster, id site.JobID) []site.NodeID {
	s := c.leader().State()
	return slices.DeleteFunc(slices.Clone(s.Job(id).Panels[0]), func(node site.NodeID) bool { return s.Node(node).Holds(id, 1) })
}

func TestAJobWhoseWitnessesGetNoOrdersSaysThatItIsStuck(t *testing.T) {
	c := witnessCluster(t)
	id, _ := gangLosesANode(c, state.Spec{Spares: 1})
	for _, span := range []time.Duration{stillCalling / 2, stillCalling} { // before the node is given up, and after
		for range span / SummonEvery {
			c.run(SummonEvery)
			c.leader().Summonses(c.now)
		}
		if why := c.leader().JobNews(id).Why; !strings.Contains(why, "cannot reach most of the witnesses") || !strings.Contains(why, "--powered-off") {
			t.Errorf("its reason is %q", why)
		}
	}
	c.summon(time.Second, map[site.NodeID]*vouch.Witness{}, 0)
	if why := c.leader().JobNews(id).Why; strings.HasPrefix(why, "stuck: ") {
		t.Errorf("once they answer, its reason is %q", why)
	}
}

func TestAJobThatHasNotConsentedSaysThatItIsStuckAndThenFreesItsSoundNode(t *testing.T) {
	const after = 3 * time.Minute
	c := witnessCluster(t)
	c.leader().config.StuckAfter = after
	id, node := gangLosesANode(c, state.Spec{})
	c.run(after - time.Second)
	if why := c.leader().JobNews(id).Why; !strings.HasPrefix(why, "stuck: ") || !strings.Contains(why, "--powered-off") {
		t.Errorf("its reason is %q", why)
	}
	if took := c.await(id, state.Stopping); took < 500*time.Millisecond || took > 2*time.Second {
		t.Errorf("it was stopped after %v", after-time.Second+took)
	}
	c.run(time.Hour / 6)
	if !c.leader().State().Node(node).Holds(id, 1) {
		t.Error("its task on the silent node was ended with no proof")
	}
}

func TestNoJobIsStuckWhileOnlyTheControllersAreCutOff(t *testing.T) {
	c := witnessCluster(t)
	c.leader().config.StuckAfter = time.Minute
	id, _ := gangLosesANode(c, state.Spec{})
	first := c.leader().State().Job(id).Placement[0].Node
	c.silence(first)
	c.run(2 * time.Minute)
	// One node is heard again a little before the other.
	c.silent[first] = false
	c.leader().News(c.now, allocator.News{Alive: []site.NodeID{first}})
	c.run(roundUp / 2)
	if job := c.leader().State().Job(id); job.State != state.Running {
		t.Errorf("the job is %v", job.State)
	}
}

// The task is too young to have called its witnesses, or has lived on reads, so they have never heard from it.
func TestANewLeaderGivesASilentNodeAWholeTerm(t *testing.T) {
	const span = time.Minute
	c := witnessCluster(t)
	id, _ := gangLosesANode(c, state.Spec{RequeueAfter: span})
	c.leader().Controller = nil
	c.until("a leader", func() bool { return c.leader() != nil })
	witnesses := map[site.NodeID]*vouch.Witness{}
	for _, stage := range []struct {
		span time.Duration
		want state.JobState
	}{{span/2 - allocator.Silence - time.Second, state.Running}, {5 * time.Second, state.Stopping}} {
		c.summon(stage.span, witnesses, 0)
		if job := c.leader().State().Job(id); job.State != stage.want {
			t.Fatalf("the job is %v, not %v", job.State, stage.want)
		}
	}
}

func TestATaskThatIsSavingHasItsMinuteToo(t *testing.T) {
	c := witnessCluster(t)
	id, node := gangLosesANode(c, state.Spec{Spares: 1, Grace: 5 * time.Minute})
	c.do(state.Command{Cancel: &state.Cancel{Job: id}})
	witnesses := map[site.NodeID]*vouch.Witness{}
	for _, stage := range []struct {
		span    time.Duration
		givenUp bool
	}{{stillCalling, false}, {5 * time.Second, true}} {
		c.summon(stage.span, witnesses, node)
		s := c.leader().State()
		if job := s.Job(id); job.State != state.Stopping || s.GivenUp(s.Node(node), job) != stage.givenUp {
			t.Fatalf("the job is %v, and that its task is given up is not %t", job.State, stage.givenUp)
		}
	}
}

// No node is left to replace them.
func TestWitnessesThatAreSilentAreNotSaidToVouch(t *testing.T) {
	c := witnessCluster(t)
	id, _ := witnessedJob(c)
	for silent, want := range []int{1, 2, 5} {
		c.silence(otherWitnesses(c, id)[silent])
		c.run(2 * time.Second)
		if out := c.leader().JobNews(id).WitnessesOut; out != want {
			t.Errorf("with %d of five silent, %d are said to be out", silent+1, out)
		}
	}
}
