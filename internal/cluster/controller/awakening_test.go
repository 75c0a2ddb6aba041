package controller

import (
	"errors"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/consensus"
	"splay/internal/cluster/state"
	"splay/internal/power/allocator"
	"splay/internal/power/wire"
	"splay/test/openbug"
)

// Nodes that have gone on with other controllers do not call former ones.
func TestControllersThatWakeAmongSilentNodesTakeNoJob(t *testing.T) {
	for name, witness := range map[string]func(*cluster){
		"a second node is heard": func(c *cluster) { c.leader().News(c.now, allocator.News{Alive: []site.NodeID{2}}) },
		"the others are off": func(c *cluster) {
			c.do(state.Command{Down: &state.Down{Node: 2}})
			c.do(state.Command{Down: &state.Down{Node: 3}})
		},
	} {
		c := newCluster(t, 1, testSite(3))
		takesAJob := func() bool {
			command := submit("", 1)
			command.Submit.From = state.FromUser
			result, err := c.follower().try(command)
			if err != nil {
				t.Fatal(err)
			}
			return result.Refusal == nil
		}
		c.silent = map[site.NodeID]bool{2: true, 3: true}
		if c.wake(0); !takesAJob() {
			t.Fatal("a job is refused after a quick restart")
		}
		c.wake(time.Hour)
		early := takesAJob()
		if c.run(5 * time.Second); early || takesAJob() {
			t.Fatal("a job is taken with one node of three heard")
		}
		witness(c)
		if c.run(time.Second); !takesAJob() {
			t.Errorf("a job is refused though %s", name)
		}
	}
}

// wake restarts every controller with its clock so far ahead.
func (c *cluster) wake(ahead time.Duration) {
	c.clockError = ahead
	for _, m := range c.members {
		m.start()
	}
	c.until("a leader", func() bool { return c.leader() != nil })
	c.leader().post(&state.Command{Ripen: true}, true) // like the recount that a real Host begins with, it has no origin
	c.run(200 * time.Millisecond)
}

func TestOnlyALongOutageRefusesAJobAndNeverARepeat(t *testing.T) {
	c := newCluster(t, 1, testSite(3))
	c.silent = map[site.NodeID]bool{2: true, 3: true}
	send := func(key string) state.Result {
		command := submit("", 1)
		command.Submit.From, command.Submit.Key, command.Submit.Spec.Hold = state.FromUser, key, true
		result, err := c.follower().try(command)
		if err != nil {
			t.Fatal(err)
		}
		return result
	}
	c.run(2 * state.LongestStep)
	c.wake(0)
	first := send("k")
	if first.Refusal != nil {
		t.Fatalf("after a quick restart of an idle site: %v", first.Refusal)
	}
	c.wake(time.Hour)
	if again := send("k"); again.Refusal != nil || again.Job != first.Job || send("other").Refusal == nil {
		t.Errorf("after a long outage the repeat is answered %+v, or a new job is taken", again)
	}
}

// asleep returns a cluster with a queued job, which has woken from a long outage among silent nodes.
func asleep(t *testing.T) (*cluster, site.JobID) {
	roomy := testSite(3)
	roomy.Cap *= 2 // so that the silent nodes' peaks keep no job waiting
	c := newCluster(t, 1, roomy)
	c.do(state.Command{SetSwing: &state.SetSwing{Budget: new(site.Watts(1e6))}})
	for range 3 {
		c.await(c.do(submit("", 8)).Job, state.Running)
	}
	queued := c.do(submit("", 8)).Job
	c.silent = map[site.NodeID]bool{2: true, 3: true}
	c.wake(time.Hour)
	return c, queued
}

func TestControllersInDoubtStartNoJobAndNeedNobody(t *testing.T) {
	c, queued := asleep(t)
	c.endAll(wire.TaskDone)
	c.run(DoubtFor - 5*time.Second)
	view, err := c.follower().read()
	if err != nil || !view.InDoubt || view.State.Job(queued).State != state.Queued {
		t.Fatalf("in doubt %v, with a job that is %v: %v", view.InDoubt, view.State.Job(queued).State, err)
	}
	if waited := c.await(queued, state.Running); waited > 10*time.Second {
		t.Errorf("the job started %v later", waited)
	}
}

// It cannot be otherwise: these controllers hold and hear just what the true ones would after a power cut that left the nodes off.
func TestImagesThatNoNodeContradictsNeverPassForTheCluster(t *testing.T) {
	c, _ := asleep(t)
	c.run(DoubtFor)
	view, err := c.follower().read()
	openbug.Expect(t, "images that no node contradicts pass for the cluster", err == nil && !view.InDoubt, "they confirm a read")
}

func TestTheMembershipIsReissuedSoonAfterAChangeWhoeverLeads(t *testing.T) {
	c := newCluster(t, 1, testSite(3))
	for _, m := range c.members {
		m.config.Reissues = true
	}
	for range 3 {
		before := c.leader().members.Version
		c.do(state.Command{DrawTicket: true})
		for range 4 {
			c.until("a leader", func() bool { return c.leader() != nil })
			c.leader().StepAside()
			c.run(ReissueEvery/4 + 100*time.Millisecond)
		}
		if after := c.leader().members.Version; after != before+1 {
			t.Fatalf("the version went from %d to %d", before, after)
		}
	}
}

// A caller with a short timeout would otherwise be told that no controller answered, and not why they have stopped.
func TestASupersededControllerWaitsForNoElectionToFailARead(t *testing.T) {
	c := newCluster(t, 1, testSite(3))
	m := c.leader()
	m.Witness(m.Status(c.now).Cluster, m.members.Version+1)
	c.until("it has stopped", func() bool { return m.Standing() == consensus.Superseded })
	began := c.now
	_, err := m.read()
	if took := c.now.Sub(began); !errors.Is(err, ErrUnavailable) || took > electionWait/4 {
		t.Errorf("the read ended after %v with %v", took, err)
	}
}
