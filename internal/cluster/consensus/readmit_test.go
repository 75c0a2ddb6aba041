package consensus_test

import (
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/consensus"
)

// A leader that has not yet noticed the loss of its majority could log a new seat for the restarted
// follower. Once that was trusted, it would help to commit the entry, and so lose the vote that is needed.
func TestTrustEndsTheWaitOfAFollowerThatRestartedAfterTheOtherDied(t *testing.T) {
	for gap := time.Duration(0); gap < 800*ms; gap += 25 * ms {
		c, leader := running(t, 1, 3)
		followers := c.others(leader)
		followers[0].crash()
		c.run(gap)
		followers[1].start()
		c.run(2 * time.Second)
		if err := followers[1].node.TrustDisk(); err != nil {
			t.Fatal(err)
		}
		c.run(2 * time.Second)
		if !c.commit(leader, time.Second) {
			t.Errorf("restarted %v after the death, it is stuck with the members %v", gap, leader.members)
		}
	}
}

// One of five is dead, and a second is readmitted. A third dies at each moment of that, and three are still up.
func TestADeathDuringAReadmissionLeavesAMajority(t *testing.T) {
	for _, victim := range []string{"the leader", "a follower"} {
		for gap := 280 * ms; gap < 500*ms; gap += 2 * ms {
			c := newCluster(1, 5)
			c.keepVotes = true
			mustCommit(t, c.hosts[0], 2*time.Second)
			c.run(time.Second)
			leader := c.leader()
			followers := c.others(leader)
			back, dying := followers[1], followers[2]
			if victim == "the leader" {
				dying = leader
			}
			followers[0].crash()
			back.start()
			c.run(gap)
			dying.crash()
			c.run(2 * time.Second)
			if back.node.Status().NeedsTrust {
				back.later(0, func() { _ = back.node.TrustDisk() })
			}
			if !c.commit(followers[3], 5*time.Second) {
				t.Errorf("%s died %v after the restart, and the rest are stuck with the members %v", victim, gap, back.members)
			}
		}
	}
}

// One of five is dead. The leader's last word to two others is the entry that readmits a fourth, which alone hears that it is committed.
func TestALeaderThatToldOnlyTheReadmittedControllerLeavesAMajority(t *testing.T) {
	begin := func() (c *cluster, leader *host, followers []*host) {
		c = newCluster(1, 5)
		c.keepVotes = true
		mustCommit(t, c.hosts[0], 2*time.Second)
		c.run(time.Second)
		leader = c.leader()
		followers = c.others(leader)
		followers[0].crash()
		followers[1].start()
		return c, leader, followers
	}
	c, leader, _ := begin()
	began, version := c.now, leader.members.Version
	c.await(t, time.Second, "the readmission", func() bool { return leader.members.Version > version })
	committed, shown := c.now.Sub(began), 0
	for early := ms / 4; early < 5*ms; early += ms / 4 {
		c, leader, followers := begin()
		c.run(committed - early)
		for _, h := range followers[2:] {
			c.cut[[2]site.ControllerID{leader.machine, h.machine}] = true
		}
		seated := c.until(100*ms, func() bool { return followers[1].standing() != consensus.Asking })
		if !seated || followers[2].members.Version > version {
			continue
		}
		shown++
		if leader.crash(); !c.commit(followers[3], 5*time.Second) {
			t.Errorf("cut off %v before the commit, the rest are stuck with the members %v", early, followers[3].members)
		}
	}
	if shown == 0 {
		t.Error("the others always heard of the commit")
	}
}

// With one of five dead and a link cut, most of the other voters hear no majority of four, and so never settle.
func TestAReadmittedControllerGetsItsVoteBackThoughNobodySettles(t *testing.T) {
	c, leader := running(t, 1, 5)
	c.others(leader)[0].crash()
	c.unsettled = true
	back := c.others(leader)[0]
	back.start()
	back.await(t, 2*time.Second, "it votes", func() bool { return back.node.Status().Votes })
}

// Otherwise one who has applied the change and one who has not could each count its vote.
func TestANewSeatOfARunningVoterBeginsInALaterTerm(t *testing.T) {
	c := newClusterOf(1, 3, true)
	c.keepVotes = true
	mustCommit(t, c.hosts[0], 2*time.Second)
	c.run(time.Second)
	leader := c.leader()
	old := c.others(leader)[0]
	moved := c.addTwin(old)
	leader.later(0, func() { _ = leader.node.Move(moved.id, moved.address()) })
	c.run(time.Second)
	old.crash()
	moved.start()
	moved.await(t, 2*time.Second, "it votes", func() bool { return moved.node.Status().Votes })
	before := moved.node.Status().Term
	c.run(time.Second)
	if member, _ := moved.members.Find(moved.id); member.Moved || moved.node.Status().Term <= before {
		t.Errorf("it has gone from term %d to %d, as %+v", before, moved.node.Status().Term, member)
	}
}

func TestASeatThatWasMadeForAnEarlierBootIsNotTaken(t *testing.T) {
	c, leader := running(t, 1, 5)
	c.others(leader)[0].crash()
	back := c.others(leader)[0]
	back.start()
	back.await(t, 2*time.Second, "it votes", func() bool { return back.node.Status().Votes })
	c.run(time.Second)
	for _, h := range c.others(back) {
		c.separate(back, h, true)
	}
	back.start()
	if c.run(time.Second); back.standing() != consensus.Asking {
		t.Errorf("with no word from anybody, it is %v", back.standing())
	}
}

// The third death falls in the moment for which a readmission of format 1 took the vote away.
func TestADeathAsAReadmissionBeginsLeavesAMajority(t *testing.T) {
	c, leader := running(t, 1, 5)
	for _, h := range c.hosts {
		h.node.KeepVotes()
	}
	c.keepVotes = true
	followers := c.others(leader)
	back := followers[1]
	followers[0].crash()
	back.start()
	c.await(t, 2*time.Second, "its readmission begins", func() bool {
		member, _ := leader.members.Find(back.id)
		return !member.Voter || back.node.Status().Votes
	})
	followers[2].crash()
	back.later(2*time.Second, func() { _ = back.node.TrustDisk() })
	if !c.commit(leader, 30*time.Second) {
		t.Error("three of five are up, and nothing was committed")
	}
}
