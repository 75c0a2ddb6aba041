package consensus_test

import (
	"maps"
	"testing"
	"time"

	"splay/internal/cluster/consensus"
	"splay/internal/daemon/store"
)

// A stale controller misses some commands. Then one of the others falls silent, the other loses its disk, and the operator trusts what is left.
func TestTheHolderOfALostHistoryStopsAndTheRestGoOn(t *testing.T) {
	missed := map[string]func(t *testing.T, holder, wiped *host){
		"one election": func(*testing.T, *host, *host) {},
		"many elections": func(t *testing.T, holder, wiped *host) {
			for range 6 {
				holder.separate(holder, wiped, true)
				holder.run(2 * time.Second)
				holder.separate(holder, wiped, false)
				mustCommit(t, holder, 3*time.Second)
			}
		},
		"earlier trust": func(t *testing.T, holder, wiped *host) {
			for range 3 {
				for _, h := range []*host{holder, wiped} {
					h.start()
					h.later(time.Second, func() { _ = h.node.TrustDisk() })
				}
				mustCommit(t, holder, 3*time.Second)
				holder.run(5 * time.Second)
			}
		},
	}
	for name, miss := range missed {
		for seed := range uint64(16) {
			staleRestarts, holderRestarts, later := seed&1 != 0, seed&2 != 0, 1+int(seed&4)*20
			c, stale := running(t, seed, 3)
			c.run(time.Second)
			holder, wiped, index := c.others(stale)[0], c.others(stale)[1], stale.applied
			c.separate(stale, holder, true)
			c.separate(stale, wiped, true)
			miss(t, holder, wiped)
			for range 10 {
				mustCommit(t, holder, 3*time.Second)
			}
			c.run(time.Second)

			c.separate(holder, wiped, true)
			c.separate(stale, wiped, false)
			maps.DeleteFunc(c.history, func(i, _ uint64) bool { return i > index }) // which is lost
			clear(c.leaders)
			c.newest, holder.stuck, wiped.disk = index, true, store.Memory{} // or its history would be checked
			if wiped.start(); staleRestarts {
				stale.start()
			}
			for _, h := range []*host{stale, wiped} {
				h.later(time.Second, func() { _ = h.node.TrustDisk() })
			}
			c.run(3 * time.Second)
			for range later {
				mustCommit(t, stale, 3*time.Second)
			}

			if clear(c.cut); holderRestarts {
				holder.start()
				holder.stuck = true
			}
			c.run(3 * time.Second)
			if !holder.node.Status().Diverged || stale.node.Status().Diverged || wiped.node.Status().Diverged {
				t.Fatalf("%s, seed %d:%s", name, seed, (&storm{cluster: c}).describe())
			}
			mustCommit(t, stale, 3*time.Second)
		}
	}
}

// losing returns five controllers of which the first has missed ten commands, and a readmission if asked.
// The next two have just started on empty disks. The last two hold what was missed, and are cut off from the rest.
func losing(t *testing.T, seed uint64, readmission bool) (*cluster, []*host) {
	t.Helper()
	c, leader := running(t, seed, 5)
	c.run(time.Second)
	hosts := append(c.others(leader), leader)
	stale, index := hosts[0], hosts[0].applied
	for _, h := range hosts[1:] {
		c.separate(stale, h, true)
	}
	if readmission {
		hosts[1].start()
		c.run(3 * time.Second)
	}
	for range 10 {
		mustCommit(t, leader, time.Second)
	}
	c.run(time.Second)
	if missed := leader.members.Version > stale.members.Version; missed != readmission {
		t.Fatalf("seed %d:%s", seed, (&storm{cluster: c}).describe())
	}

	clear(c.cut)
	for _, holder := range hosts[3:] {
		holder.stuck = true // or its history would be checked
		for _, h := range hosts[:3] {
			c.separate(holder, h, true)
		}
	}
	c.run(time.Millisecond)
	maps.DeleteFunc(c.history, func(i, _ uint64) bool { return i > index }) // which is lost
	clear(c.leaders)
	c.newest, hosts[1].disk, hosts[2].disk = index, store.Memory{}, store.Memory{}
	for _, h := range hosts[:3] {
		h.start()
	}
	c.run(time.Second)
	return c, hosts
}

func TestTheHoldersOfALostHistoryDoNotDeposeLeadersForEver(t *testing.T) {
	for seed := range uint64(16) {
		unaware, restart := seed&1 != 0, seed&2 != 0
		c, hosts := losing(t, seed, !unaware)
		c.encode, c.unaware = true, unaware
		for _, h := range hosts[:3] {
			h.later(0, func() { _ = h.node.TrustDisk() })
		}
		mustCommit(t, hosts[0], 3*time.Second)
		term := hosts[0].node.Status().Term
		clear(c.cut)
		for _, h := range hosts[3:] {
			if restart {
				h.start()
				h.stuck = true
			}
		}
		c.run(3 * time.Second)
		if unaware {
			term += 12 // each holder rejoins at most twice
		}
		for i, h := range hosts {
			if status := h.node.Status(); status.Diverged != (i >= 3) || status.Term > term {
				t.Fatalf("seed %d, the term should be at most %d:%s", seed, term, (&storm{cluster: c}).describe())
			}
		}
		mustCommit(t, hosts[0], time.Second)
	}
}

func TestTheHolderOfALostHistoryStopsAfterTheRestHaveCompactedTheirLogs(t *testing.T) {
	for seed := range uint64(8) {
		holderRestarts, restRestart, restAreCopies := seed&1 != 0, seed&2 != 0, seed&4 != 0
		c, hosts := losing(t, seed, false)
		c.encode = true
		rest, holder, held := hosts[:3], hosts[4], hosts[4].applied
		trust := func() {
			for _, h := range rest {
				h.later(time.Second, func() { _ = h.node.TrustDisk() })
			}
			mustCommit(t, rest[0], 5*time.Second)
			c.run(2 * time.Second)
		}
		trust()
		for range 2000 {
			mustCommit(t, rest[0], 3*time.Second)
		}
		for _, h := range rest {
			if restAreCopies {
				h.disk = store.Memory{}
			}
			if restAreCopies || restRestart {
				h.start()
				trust()
			}
		}
		term := rest[0].node.Status().Term
		if clear(c.cut); holderRestarts {
			holder.start()
			holder.stuck = true
		}
		c.run(5 * time.Second)
		mustCommit(t, rest[0], 3*time.Second)
		if status := holder.node.Status(); status.Snapshot > held || !status.Diverged || rest[0].node.Status().Term != term {
			t.Fatalf("seed %d:%s", seed, (&storm{cluster: c}).describe())
		}
	}
}

// A controller that merely fell behind holds nothing that a leap has lost.
func TestAControllerThatMissedALeapFollows(t *testing.T) {
	for seed := range uint64(8) {
		c, leader := running(t, seed, 3)
		absent, restarted := c.others(leader)[0], c.others(leader)[1]
		c.run(time.Second)
		if absent.crash(); seed&1 != 0 {
			mustCommit(t, leader, time.Second)
		}
		restarted.start()
		restarted.later(time.Second, func() { _ = restarted.node.TrustDisk() })
		for range 2000 {
			mustCommit(t, leader, 3*time.Second)
		}
		absent.start()
		mustCommit(t, absent, 3*time.Second)
	}
}

// outliveHolders stops the holders of [losing], trusts the other three disks, and lets those commit.
func outliveHolders(t *testing.T, seed uint64, readmission bool) (c *cluster, rest, holders []*host) {
	t.Helper()
	c, hosts := losing(t, seed, readmission)
	rest, holders = hosts[:3], hosts[3:]
	for _, h := range holders {
		h.crash()
	}
	clear(c.cut)
	for _, h := range rest {
		h.later(0, func() { _ = h.node.TrustDisk() })
	}
	mustCommit(t, rest[0], 3*time.Second)
	c.run(2 * time.Second)
	return c, rest, holders
}

// awaitStop starts the holders of a lost history, and waits until they have stopped.
func awaitStop(t *testing.T, holders ...*host) {
	t.Helper()
	for _, h := range holders {
		h.start()
		h.stuck = true // or its history would be checked
	}
	for _, h := range holders {
		h.await(t, 5*time.Second, "a holder stops", func() bool { return h.node.Status().Diverged })
	}
}

func TestALostMembershipDoesNotStopAMajorityThatHasNoLeader(t *testing.T) {
	faults := map[string]func(rest []*host){
		"the leader restarts": func(rest []*host) { rest[0].cluster.leader().start() },
		"all restart": func(rest []*host) {
			for _, h := range rest {
				h.start()
			}
		},
		"the readmitted one loses its disk": func(rest []*host) { // so it cannot tell which history is lost
			rest[1].disk = store.Memory{}
			rest[1].start()
		},
	}
	for name, fault := range faults {
		for seed := range uint64(16) {
			c, rest, holders := outliveHolders(t, seed, seed%4 != 0)
			c.encode = true
			fault(rest)
			c.run(time.Duration(seed&1) * time.Second)
			if awaitStop(t, holders...); !c.commit(rest[0], 5*time.Second) {
				t.Fatalf("%s, seed %d:%s", name, seed, (&storm{cluster: c}).describe())
			}
		}
	}
}

// The other holder stays down, so a controller that left its seat for the lost one would have to wait for trust.
func TestALostMembershipUnseatsNobodyDuringAnElection(t *testing.T) {
	for seed := range uint64(8) {
		c, rest, holders := outliveHolders(t, seed, true)
		part := func(cut bool) {
			for i, h := range rest {
				c.separate(h, rest[(i+1)%len(rest)], cut)
			}
		}
		part(true)
		c.run(2 * time.Second)
		awaitStop(t, holders[0])
		c.run(time.Second)
		if part(false); !c.commit(rest[0], 5*time.Second) {
			t.Fatalf("seed %d:%s", seed, (&storm{cluster: c}).describe())
		}
	}
}

func TestADiskThatLacksAWitnessedMembershipIsTrustedOnlyBesideOneThatHoldsIt(t *testing.T) {
	c, hosts := losing(t, 1, true)
	stale, holder := hosts[0], hosts[4]
	stale.later(0, func() { stale.node.Witness(7, holder.members.Version) })
	if c.run(time.Second); stale.node.TrustDisk() == nil {
		t.Fatal("it took the operator's word, and can never lead")
	}
	for _, h := range hosts[:3] {
		c.separate(holder, h, false)
	}
	if c.run(time.Second); stale.standing() != consensus.Asking || stale.node.TrustDisk() != nil {
		t.Errorf("it cannot be trusted to vote for the holder:%s", (&storm{cluster: c}).describe())
	}
}
