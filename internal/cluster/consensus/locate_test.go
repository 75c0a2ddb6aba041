package consensus_test

import (
	"slices"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/consensus"
	"splay/internal/daemon/store"
)

// addressed is [running] for a cluster whose messages go by address.
func addressed(t *testing.T, size int) (*cluster, *host) {
	t.Helper()
	c := newClusterOf(1, size, true)
	mustCommit(t, c.hosts[0], 2*time.Second)
	c.run(time.Second)
	return c, c.leader()
}

// seat has via make h a voter at its address.
func seat(t *testing.T, via, h *host) {
	t.Helper()
	for range 50 {
		via.later(0, func() { _ = via.node.Move(h.id, h.address()) })
		if via.run(100 * ms); h.node.Status().Votes && h.node.Status().ListedAt == "" {
			return
		}
	}
	t.Fatalf("controller %d has no vote at %s: %+v", h.id, h.address(), h.node.Status())
}

func TestTheOldMachineOfAMovedControllerCountsForNothing(t *testing.T) {
	c, old := addressed(t, 3)
	left, right := c.others(old)[0], c.others(old)[1]
	twin := c.addTwin(old)
	for _, h := range c.hosts {
		c.separate(old, h, true)
	}
	c.run(time.Second)
	twin.start()
	seat(t, left, twin)
	clear(c.cut)
	c.run(time.Second)
	if status := old.node.Status(); status.ListedAt != twin.address() || status.Votes {
		t.Errorf("the old machine has not been told: %+v", status)
	}

	for _, a := range []*host{left, twin} {
		c.separate(a, old, true)
		c.separate(a, right, true)
	}
	mustCommit(t, left, 2*time.Second)
	if c.commit(right, 3*time.Second) {
		t.Error("both sides of a partition commit")
	}
}

func TestNoTrustRevivesTheOldMachineOfAMovedController(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		c, left := addressed(t, 3)
		old, right := c.others(left)[0], c.others(left)[1]
		twin := c.addTwin(old)
		twin.start()
		seat(t, left, twin)
		c.run(time.Second)
		for _, a := range []*host{left, twin} {
			c.separate(a, old, true)
			c.separate(a, right, true)
		}
		if restarts {
			old.crash()
			old.start()
		}
		old.later(3*time.Second, func() {
			if old.node.TrustDisk() == nil || old.node.TrustCarriedDisk() == nil {
				t.Errorf("restarts %v: the old machine is trusted", restarts)
			}
		})
		mustCommit(t, left, 2*time.Second)
		if c.commit(right, 10*time.Second) {
			t.Errorf("restarts %v: both sides of a partition commit", restarts)
		}
	}
}

func TestACarryTakesItsOwnWordAndShowsInTheStatus(t *testing.T) {
	c, survivor := addressed(t, 3)
	old := c.others(survivor)[0]
	for _, h := range c.hosts {
		h.crash()
	}
	spare := c.addTwin(old)
	spare.disk = old.disk.Clone()
	survivor.start()
	spare.start()
	spare.later(time.Second, func() { _ = spare.node.TrustDisk() })
	if c.run(3 * time.Second); len(survivor.node.Status().CarriedTo) > 0 {
		t.Fatal("plain trust has moved a controller")
	}
	spare.later(0, func() { _ = spare.node.TrustCarriedDisk() })
	if c.run(10 * time.Second); survivor.node.Status().CarriedTo[old.id] != spare.address() {
		t.Fatalf("the survivor does not say where the disk is: %+v", survivor.node.Status())
	}
	survivor.later(0, func() { _ = survivor.node.TrustDisk() })
	mustCommit(t, survivor, 5*time.Second)
}

// carry stops a controller, starts its disk on another machine, and trusts it there.
func carry(from, to *host) {
	from.crash()
	to.disk = from.disk.Clone()
	to.start()
	to.later(time.Second, func() { _ = to.node.TrustCarriedDisk() })
}

func TestADeathDuringAMoveNeedsOnlyTrust(t *testing.T) {
	for name, before := range map[string]bool{"just before it": true, "after it": false} {
		t.Run(name, func(t *testing.T) {
			c, leader := addressed(t, 3)
			old, third := c.others(leader)[0], c.others(leader)[1]
			moved := c.addTwin(old)
			if before {
				third.crash()
			}
			leader.later(0, func() { _ = leader.node.Move(moved.id, moved.address()) })
			c.run(time.Second)
			third.crash()
			carry(old, moved)
			mustCommit(t, moved, 5*time.Second)
		})
	}
}

func TestAMoveBackGivesTheSeatToNoMachineThatHasRunOn(t *testing.T) {
	c, leader := addressed(t, 3)
	old, third := c.others(leader)[0], c.others(leader)[1]
	seatOf := func() uint64 { member, _ := leader.members.Find(old.id); return member.Seat }
	twin := c.addTwin(old)
	first := seatOf()
	for _, to := range []*host{twin, old} {
		leader.later(0, func() { _ = leader.node.Move(to.id, to.address()) })
		c.run(time.Second)
	}
	second := seatOf()
	twin.start()
	seat(t, third, twin)
	if c.run(time.Second); second == first || seatOf() == second || !twin.node.Status().Votes {
		t.Errorf("its seat was %d, %d after a move and back, and %d after an arrival: %+v", first, second, seatOf(), twin.node.Status())
	}
}

func TestADiskAtANewAddressRestoresAMajority(t *testing.T) {
	c, leader := addressed(t, 3)
	c.others(leader)[0].crash()
	old := c.others(leader)[0]
	carry(old, c.addTwin(old))
	mustCommit(t, leader, 10*time.Second)
}

func TestTheAddressesOfCarriedDisksAreCommitted(t *testing.T) {
	for seed := range uint64(40) {
		c := newClusterOf(seed, 3+2*int(seed%2), true)
		mustCommit(t, c.hosts[0], 2*time.Second)
		c.run(time.Second)
		founders, survivor := slices.Clone(c.hosts), c.hosts[0]
		for _, h := range founders[1:] {
			h.crash()
		}
		if seed%4 < 2 {
			survivor.start()
			survivor.later(2*time.Second, func() { _ = survivor.node.TrustDisk() })
		}
		var carried []*host
		for _, old := range founders[1 : 1+len(founders)/2] {
			carried = append(carried, c.addTwin(old))
			carry(old, carried[len(carried)-1])
		}
		c.run(6 * time.Second)
		for _, h := range carried {
			mustCommit(t, h, time.Second)
			if member, _ := survivor.members.Find(h.id); member.Address != h.address() || !member.Voter {
				t.Errorf("seed %d: controller %d is at %s, and listed as %+v", seed, h.id, h.address(), member)
			}
		}
	}
}

// The original may be on the other side of a partition, and so only the operator's word lets the copy count.
func TestACopyAtANewAddressMakesNoMajorityByItself(t *testing.T) {
	c, leader := addressed(t, 3)
	original, third := c.others(leader)[0], c.others(leader)[1]
	copied := c.addTwin(original)
	copied.disk = original.disk.Clone()
	copied.start()
	copied.later(time.Second, func() { _ = copied.node.TrustCarriedDisk() }) // which has lapsed by the time of the partition
	c.run(10 * time.Second)
	for _, h := range []*host{original, third} {
		c.separate(h, leader, true)
		c.separate(h, copied, true)
	}
	mustCommit(t, third, 3*time.Second)
	if c.commit(leader, 10*time.Second) {
		t.Error("both sides of a partition commit")
	}
}

func TestACopyOfAControllerDisturbsNobody(t *testing.T) {
	c, leader := addressed(t, 3)
	c.others(leader)[0].crash()
	needed, term := c.others(leader)[0], leader.node.Status().Term
	c.addTwin(needed).start()
	for range 500 {
		mustCommit(t, leader, 10*ms)
	}
	if now := leader.node.Status().Term; now != term {
		t.Errorf("the term went from %d to %d", term, now)
	}
}

func TestACopyDisturbsNoMemberThatSpellsItsAddressDifferently(t *testing.T) {
	c, leader := addressed(t, 3)
	c.others(leader)[0].crash()
	needed := c.others(leader)[0]
	needed.spelt = "by its number"
	c.run(time.Second)
	c.addTwin(needed).start()
	for range 500 {
		mustCommit(t, leader, 10*ms)
	}
}

func TestAMemberRejoinsThoughItKnowsNoRightAddress(t *testing.T) {
	for name, successor := range map[string]func(*host) *host{
		"replaced": func(old *host) *host { return old.addHost() },
		"moved":    func(old *host) *host { return old.addTwin(old) },
	} {
		t.Run(name, func(t *testing.T) {
			c, _ := addressed(t, 5)
			founders, absent := slices.Clone(c.hosts), c.hosts[0]
			absent.crash()
			c.run(time.Second)
			via := founders[4]
			for _, old := range founders[1:] {
				h := successor(old)
				h.start()
				seat(t, via, h)
				if via = h; h.id != old.id {
					voters := slices.DeleteFunc(h.members.Voters(), func(id site.ControllerID) bool { return id == old.id })
					insist(t, h, func() error { return h.node.Remove(old.id) }, voters...)
				}
				old.crash()
			}
			absent.startWith(founders...)
			mustCommit(t, absent, 3*time.Second)
		})
	}
}

func TestEmptyDisksLeaveTheOldClusterForTheRestoredOne(t *testing.T) {
	c, _ := addressed(t, 3)
	last := c.hosts[0]
	index, backup := last.applied, last.snapshot()
	c.hosts[1].disk, c.hosts[2].disk = store.Memory{}, store.Memory{}
	var founders []consensus.Member
	for _, h := range c.hosts {
		founders = append(founders, consensus.Member{ID: h.id, Address: h.address()})
		h.start()
	}
	c.run(time.Second)

	last.disk = store.Memory{}
	_ = last.disk.Write(consensus.Found(8, founders, index, backup))
	clear(c.leaders)
	last.start()
	mustCommit(t, c.hosts[2], 5*time.Second)
}

func TestAControllerOfAnotherClusterIsNamed(t *testing.T) {
	c, leader := addressed(t, 3)
	restored := c.others(leader)[0]
	restored.disk = store.Memory{}
	_ = restored.disk.Write(consensus.Found(8, leader.members.Members, leader.applied, leader.snapshot()))
	restored.start()
	c.run(time.Second)
	if foreign := restored.node.Status().Foreign; !slices.Contains(foreign, leader.id) {
		t.Errorf("it names %v, and not %d", foreign, leader.id)
	}
}

// The operator's words may be far apart, and each disk needs its own.
func TestDisksThatAllHaveNewAddressesRestoreAMajority(t *testing.T) {
	for _, between := range []time.Duration{0, time.Minute} {
		c, _ := addressed(t, 3)
		founders := slices.Clone(c.hosts)
		for _, h := range founders {
			h.crash()
		}
		carried := []*host{c.addTwin(founders[0]), c.addTwin(founders[1])}
		for i, h := range carried {
			h.disk = founders[i].disk.Clone()
			h.startWith(carried[0], carried[1], founders[2])
			h.later(time.Second+time.Duration(i)*between, func() {
				if err := h.node.TrustCarriedDisk(); err != nil {
					t.Error(err)
				}
			})
		}
		if c.commit(carried[0], time.Second+between-ms) {
			t.Errorf("%v between the words: a disk counts without one", between)
		}
		mustCommit(t, carried[0], 30*time.Second)
		c.run(time.Second)
		for _, h := range carried {
			if status := h.node.Status(); status.ListedAt != "" || !status.Votes {
				t.Errorf("%v between the words: controller %d is %+v", between, h.id, status)
			}
		}
	}
}

func TestTwoCarriedDisksMeetThroughOneThatIsBehindThem(t *testing.T) {
	for seed := range uint64(20) {
		c := newClusterOf(seed, 5, true)
		c.encode = true
		mustCommit(t, c.hosts[0], 2*time.Second)
		founders, behind := slices.Clone(c.hosts), c.hosts[2]
		behind.crash()
		mustCommit(t, c.hosts[0], 5*time.Second)
		c.run(time.Second)
		for _, h := range founders {
			h.crash()
		}
		behind.startWith(founders...)
		for _, old := range founders[:2] {
			h := c.addTwin(old)
			h.disk = old.disk.Clone()
			h.startWith(founders...)
			h.later(time.Duration(old.id)*10*time.Second, func() { _ = h.node.TrustCarriedDisk() })
		}
		behind.later(30*time.Second, func() { _ = behind.node.TrustDisk() })
		c.run(30 * time.Second)
		mustCommit(t, behind, 5*time.Second)
	}
}

func TestCopiesThatFindEachOtherMakeNoMajorityByThemselves(t *testing.T) {
	c, leader := addressed(t, 3)
	originals := c.others(leader)
	copies := []*host{c.addTwin(originals[0]), c.addTwin(originals[1])}
	for i, h := range copies {
		h.disk = originals[i].disk.Clone()
		h.startWith(copies[0], copies[1], leader)
		for _, other := range c.hosts[:3] {
			c.separate(h, other, true)
		}
		h.later(time.Second, func() { _ = h.node.TrustDisk() })
	}
	mustCommit(t, leader, time.Second)
	if c.commit(copies[0], 30*time.Second) {
		t.Error("both sides of a partition commit")
	}
}
