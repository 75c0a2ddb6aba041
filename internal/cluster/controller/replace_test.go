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

// witnessedJob starts a job of one node that consents to witnesses, and returns it and its node.
func witnessedJob(c *cluster) (site.JobID, site.NodeID) {
	id := c.do(state.Command{Submit: &state.Submit{Spec: state.Spec{User: "ada", Accelerators: 1, Spares: 1}}}).Job
	c.await(id, state.Running)
	return id, c.leader().State().Job(id).Placement[0].Node
}

// confirmation is the word that a job's first node would give of its present panel.
func confirmation(c *cluster, id site.JobID) state.Command {
	job := c.leader().State().Job(id)
	handover, _ := job.HandoverOf(0)
	return state.Command{ConfirmPanel: &state.ConfirmPanel{Node: job.Placement[0].Node, Job: id, Attempt: job.AttemptNumber, Serial: handover.Serial}}
}

func TestAJobOutlivesItsNodeLongAfterMostOfItsWitnessesHaveGone(t *testing.T) {
	c := witnessClusterOf(t, 12)
	id, node := witnessedJob(c)
	witnesses := map[site.NodeID]*vouch.Witness{}
	for _, witness := range otherWitnesses(c, id) {
		c.silence(witness)
		c.summon(stillCalling, witnesses, 0)
		c.do(confirmation(c, id))
	}
	c.silence(node)
	c.summon(15*time.Second, witnesses, 0)
	if c.leader().State().Node(node).Holds(id, 1) {
		t.Error(c.leader().JobNews(id).Why)
	}
}

func TestAJobThatStartsOnTheFirstNodesToCallGetsWitnessesOnceTheOthersHave(t *testing.T) {
	c := witnessClusterOf(t, 6)
	c.do(state.Command{SetCap: &state.SetCap{Watts: 1e6}}) // which has room for the silent nodes' peaks
	c.silence(3, 4, 5, 6)
	id, _ := witnessedJob(c)
	for _, stage := range []struct {
		calling []site.NodeID
		want    int
	}{{nil, 0}, {[]site.NodeID{3}, 3}, {[]site.NodeID{4}, 3}, {[]site.NodeID{5, 6}, 5}} {
		for _, node := range stage.calling {
			c.silent[node] = false
		}
		c.leader().News(c.now, allocator.News{Alive: stage.calling})
		c.run(2 * replaceEvery)
		if got := c.leader().State().Job(id).Witnesses(); got != stage.want {
			t.Fatalf("once nodes %v have called, it has %d witnesses, not %d", stage.calling, got, stage.want)
		}
	}
}

func TestAWitnessIsNotReplacedWhileItsAgentRestarts(t *testing.T) {
	c := witnessClusterOf(t, 12)
	id, _ := witnessedJob(c)
	first := c.leader().State().Job(id).Panels[0]
	c.silence(otherWitnesses(c, id)[0])
	c.run(witnessGone - time.Second)
	if now := c.leader().State().Job(id).Panels[0]; !slices.Equal(now, first) {
		t.Errorf("the panel %v has become %v", first, now)
	}
}

// The task may be running on among its former witnesses, behind a partition.
func TestATaskThatHasNotConfirmedItsNewPanelIsNotEndedByThatPanelAlone(t *testing.T) {
	for name, word := range map[string]func(*state.ConfirmPanel){
		"no word":          func(c *state.ConfirmPanel) { c.Node = 0 },
		"an earlier panel": func(c *state.ConfirmPanel) { c.Serial-- },
	} {
		t.Run(name, func(t *testing.T) {
			c := witnessClusterOf(t, 12)
			id, node := witnessedJob(c)
			former := otherWitnesses(c, id)[:3]
			c.silence(former...)
			c.run(2 * witnessGone)
			if slices.Contains(c.leader().State().Job(id).Panels[0], former[0]) {
				t.Fatal("a witness that has gone was not replaced")
			}
			command := confirmation(c, id)
			word(command.ConfirmPanel)
			c.do(command)
			// A further change would lose the panel that the task still asks.
			c.silence(otherWitnesses(c, id)[4])
			c.run(2 * witnessGone)
			c.silence(node)
			c.summon(2*stillCalling, map[site.NodeID]*vouch.Witness{}, 0)
			if why := c.leader().JobNews(id).Why; !c.leader().State().Node(node).Holds(id, 1) || !strings.HasPrefix(why, "stuck: ") {
				t.Errorf("its task was ended, or its reason is %q", why)
			}
		})
	}
}

// The former panel may have vouched until just before the word was given, which is after the leader's count began.
func TestAWordOnAPanelCountsForNothingOnceItsTaskIsGivenUp(t *testing.T) {
	c := witnessClusterOf(t, 12)
	id, node := witnessedJob(c)
	c.silence(otherWitnesses(c, id)[0])
	c.run(2 * witnessGone)
	c.silence(node)
	c.summon(4*time.Second, map[site.NodeID]*vouch.Witness{}, 0)
	c.do(confirmation(c, id))
	job := c.leader().State().Job(id)
	if asked, _ := job.PanelsAskedBy(0); job.State != state.Stopping || len(asked) != 2 {
		t.Errorf("the job is %v, and its task may be asking %v", job.State, asked)
	}
}
