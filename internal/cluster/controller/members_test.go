package controller

import (
	"errors"
	"strings"
	"testing"
	"time"

	"splay/internal/cluster/consensus"
	"splay/internal/cluster/state"
	"splay/internal/power/allocator"
)

func TestARemovalThatIsRefusedIsNotMade(t *testing.T) {
	for delay := range 12 {
		c := newCluster(t, 1, testSite(1))
		leader, gone := c.leader(), c.follower()
		var outcome error
		leader.RemoveController(c.now, gone.id, func(err error) { outcome = err })
		c.until("it is proposed", func() bool { return len(leader.reforms) == 1 })
		c.run(leader.chores.Sub(c.now) - time.Duration(delay)*time.Millisecond)
		for _, m := range c.members {
			m.disk.Full = m != leader
		}
		c.run(2 * time.Second)
		for _, m := range c.members {
			m.disk.Full = false
		}
		c.run(ReformTimeout)
		if _, member := c.leader().Members().Find(gone.id); !member && outcome != nil && !errors.Is(outcome, ErrUnknown) {
			t.Fatalf("controller %d was removed after the refusal %q", gone.id, outcome)
		}
	}
}

func TestALateAdditionUndoesNoLaterOrder(t *testing.T) {
	// Each order is the address of a new controller, or its removal.
	for _, orders := range [][]string{{"first", ""}, {"second"}} {
		c := newCluster(t, 1, testSite(1))
		leader, slow, fresh := c.leader(), c.follower(), c.add()
		slow.AddController(c.now, fresh.id, "first", func(error) {})
		c.until("it is taken up", func() bool { return len(slow.reforms) == 1 })
		slow.stuck = true
		for _, address := range orders {
			if address == "" {
				leader.RemoveController(c.now, fresh.id, func(error) {})
			} else {
				leader.AddController(c.now, fresh.id, address, func(error) {})
			}
			c.run(500 * time.Millisecond)
		}
		slow.stuck = false
		c.run(2 * time.Second)
		if member, _ := leader.Members().Find(fresh.id); member.Address != orders[len(orders)-1] {
			t.Errorf("after the orders %q, it is at %q", orders, member.Address)
		}
	}
}

func TestARemovalThatIsHeldUpAfterItsTurnGivesWayToALaterOrder(t *testing.T) {
	c := newCluster(t, 1, testSite(1))
	leader, slow, fresh := c.leader(), c.follower(), c.add()
	leader.AddController(c.now, fresh.id, "there", func(error) {})
	c.run(2 * time.Second)
	slow.stuck = true
	drawn, _ := leader.try(state.Command{DrawTicket: true})
	if result, err := leader.try(state.Command{Member: fresh.id, Ticket: drawn.Ticket}); err != nil || result.Refusal != nil {
		t.Fatal(err, result.Refusal)
	}
	slow.stuck = false
	var outcome error
	slow.RemoveController(c.now, fresh.id, func(err error) { outcome = err })
	c.run(ReformTimeout)
	if _, member := leader.Members().Find(fresh.id); !member || !errors.Is(outcome, ErrUnavailable) {
		t.Errorf("the removal gave %v; still a member: %v", outcome, member)
	}
}

func TestALeaderYieldsOnlyIfTheOthersCanDoWithoutIt(t *testing.T) {
	c := newCluster(t, 1, testSite(1))
	yield := func() (outcome error) {
		answered := false
		c.leader().Yield(c.now, func(err error) { outcome, answered = err, true })
		c.until("an answer", func() bool { return answered })
		return outcome
	}
	first := c.leader()
	if err := yield(); err != nil || first.Leading() {
		t.Fatalf("with all well it got %v", err)
	}
	c.run(time.Second)
	c.follower().cut = true
	c.run(time.Second)
	if err := yield(); !errors.Is(err, consensus.ErrNoMajority) {
		t.Errorf("with one cut off it got %v", err)
	}
}

func TestALeaderWhosePingsFailHandsOnTheLead(t *testing.T) {
	c := newCluster(t, 1, testSite(1))
	deaf := c.leader()
	report := func(counters allocator.Counters) string {
		for range 5 {
			deaf.News(c.now, allocator.News{Counters: &counters})
			c.run(time.Second)
		}
		status := deaf.Status(c.now)
		return status.Problem()
	}
	if problem := report(allocator.Counters{Deaf: true}); deaf.Leading() || !strings.Contains(problem, "pings") {
		t.Errorf("controller %d leads, and %d says %q", deaf.Leader(), deaf.id, problem)
	}
	if problem := report(allocator.Counters{}); problem != "" {
		t.Errorf("once they pass, it says %q", problem)
	}
}

func TestAControllerIsNotReadyBeforeItVotes(t *testing.T) {
	c := newCluster(t, 1, testSite(1))
	fresh := c.add()
	fresh.start()
	c.leader().AddController(c.now, fresh.id, "new", func(error) {})
	c.until("it is ready", func() bool { status := fresh.Status(c.now); return status.Problem() == "" })
	if self, _ := fresh.Members().Find(fresh.id); !self.Voter {
		t.Error("it is still a learner")
	}
}
