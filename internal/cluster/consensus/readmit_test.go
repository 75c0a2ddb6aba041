package consensus_test

import (
	"testing"
	"time"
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
