package controller

import (
	"testing"
	"time"

	"splay/internal/cluster/state"
	"splay/internal/power/allocator"
	"splay/internal/power/wire"
)

func TestALeaderThatIsBusyKeepsTheLeadAndOthersCommit(t *testing.T) {
	c := newCluster(t, 1, testSite(1))
	busy := c.leader()
	term := busy.Status(c.now).Term
	busy.stuck = true
	c.run(3 * time.Second)
	began := c.now
	id := c.do(submit("", 1)).Job
	if took := c.now.Sub(began); took > 20*time.Millisecond {
		t.Errorf("a submission through a follower took %v", took)
	}
	busy.stuck = false
	if c.await(id, state.Running); c.leader() != busy || busy.Status(c.now).Term != term {
		t.Errorf("the lead went from controller %d in term %d to %d", busy.id, term, c.leader().id)
	}
}

func TestALeaderThatHasNotHeardOfItsFallDecidesNothing(t *testing.T) {
	c := newCluster(t, 1, testSite(1))
	id := c.do(submit("", 8)).Job
	c.await(id, state.Running)
	old := c.leader()
	old.stuck = true
	old.StepAside()
	c.run(time.Second)
	ended := allocator.Ended{Node: 1, Status: wire.TaskStatus{Job: id, Attempt: 1, State: wire.TaskDone}}
	old.News(c.now, allocator.News{Ended: []allocator.Ended{ended}})
	old.stuck = false
	if c.run(time.Second); c.leader() == old || c.leader().State().Job(id).State != state.Running {
		t.Errorf("controller %d leads, and the job is %v", c.leader().id, c.leader().State().Job(id).State)
	}
}

func TestAStaleReadsAgeCountsFromWhenTheLastReadBegan(t *testing.T) {
	c := newCluster(t, 1, testSite(1))
	m := c.follower()
	m.Read(c.now, func(View, error) {})
	m.stuck = true
	c.run(20 * time.Millisecond)
	m.cut = true
	c.run(time.Second)
	m.stuck = false
	c.run(time.Millisecond)
	if age := m.Stale(c.now).Age; age < time.Second {
		t.Errorf("a controller that has been cut off for a second gives its age as %v", age)
	}
}
