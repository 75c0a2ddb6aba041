package consensus_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/consensus"
	"splay/internal/daemon/store"
)

// replaced returns a cluster in which 4 and 5 have replaced 1 and 2, and the disks of 1 to 3 from before.
// All but 4 and 5 are stopped. Those two are cut off from them, and are not in their configuration.
func replaced(t *testing.T) (c *cluster, before []store.Memory) {
	t.Helper()
	c, _ = running(t, 1, 3)
	c.run(time.Second)
	for _, h := range c.hosts {
		before = append(before, h.disk.Clone())
	}
	kept := c.hosts[2]
	for _, old := range c.hosts[:2] {
		added := c.addHost()
		added.start()
		for range 50 {
			kept.later(0, func() {
				if member, _ := kept.members.Find(added.id); member.Voter {
					_ = kept.node.Remove(old.id)
				} else {
					_ = kept.node.Add(added.id, "")
				}
			})
			c.run(100 * ms)
		}
		old.crash()
	}
	mustCommit(t, kept, time.Second)
	if voters := kept.members.Voters(); len(voters) != 3 || voters[0] != 3 {
		t.Fatalf("the voters are %v", voters)
	}
	kept.crash()
	for _, old := range c.hosts[:3] {
		c.separate(old, c.hosts[3], true)
		c.separate(old, c.hosts[4], true)
	}
	return c, before
}

// revive starts controllers 1 to 3 on these disks, with only each other as peers.
func revive(c *cluster, disks ...store.Memory) []*host {
	all := c.hosts
	c.hosts = all[:3]
	for i, h := range c.hosts {
		h.disk = disks[i]
		h.start()
	}
	c.hosts = all
	return all[:3]
}

func TestOneOldDiskAndTwoEmptyOnesAreNoCluster(t *testing.T) {
	c, before := replaced(t)
	old := revive(c, before[0], store.Memory{}, store.Memory{})
	if c.commit(old[2], 3*time.Second) || !old[0].node.Status().MostlyEmpty {
		t.Fatalf("they did not wait:%s", (&storm{cluster: c}).describe())
	}
	clear(c.cut)
	mustCommit(t, old[2], 3*time.Second) // in the true cluster, or the history would differ
	c.await(t, time.Second, "1 hears that it was removed", func() bool { return old[0].standing() == consensus.Outside })
}

func TestTheOperatorMayVouchForTheOnlyDiskThatIsLeft(t *testing.T) {
	c, leader := running(t, 1, 3)
	c.run(time.Second)
	for _, h := range c.others(leader) {
		h.disk = store.Memory{}
		h.start()
	}
	leader.start()
	if c.commit(leader, 2*time.Second) {
		t.Fatal("it went on by itself")
	}
	leader.later(0, func() { _ = leader.node.TrustDisk() })
	mustCommit(t, leader, 2*time.Second)
}

func TestAWitnessStopsASecondClusterForGood(t *testing.T) {
	c, before := replaced(t)
	version := c.hosts[3].members.Version
	c.hosts[3].crash()
	c.hosts[4].crash()
	clear(c.leaders)
	old := revive(c, before...)
	c.await(t, 2*time.Second, "rolled-back disks, which look whole, elect a leader", func() bool { return c.leader() != nil })

	told := c.others(c.leader())[0]
	told.later(0, func() { told.node.Witness(8, version) })
	if c.run(time.Second); c.leader() == nil {
		t.Fatal("word of another cluster was heeded")
	}
	told.later(0, func() { told.node.Witness(7, version) })
	c.run(10 * ms)
	if c.leader() != nil {
		t.Error("it still has a leader")
	}
	c.run(time.Second)
	for _, h := range revive(c, old[0].disk, old[1].disk, old[2].disk) {
		if c.commit(h, time.Second) || h.standing() != consensus.Superseded || h.node.TrustDisk() == nil {
			t.Errorf("after a restart, controller %d is %v", h.id, h.standing())
		}
	}

	// Controller 3 is a member still, and comes back on an empty disk while the other two run on.
	clear(c.cut)
	clear(c.leaders)
	old[2].disk = store.Memory{}
	for _, h := range c.hosts[2:] {
		h.start()
	}
	mustCommit(t, old[2], 3*time.Second)
}

func TestASecondClusterHasNoLeaderEvenIfOneOfItsVotersIsSilent(t *testing.T) {
	c, leader := running(t, 1, 3)
	c.others(leader)[0].crash()
	leader.later(0, func() { leader.node.Witness(7, 5) })
	if c.run(ms); c.commit(leader, 3*time.Second) {
		t.Error("it committed")
	}
}

// revived returns a cluster in which 4 to 6 have replaced 1 to 3, and those have then come
// back from images, cut off from the rest, and elected a leader.
func revived(t *testing.T) (c *cluster, old []*host) {
	t.Helper()
	c, _ = addressed(t, 3)
	old = slices.Clone(c.hosts)
	var images []store.Memory
	for _, h := range old {
		images = append(images, h.disk.Clone())
	}
	via := old[2]
	for _, h := range old {
		added := c.addHost()
		added.start()
		seat(t, via, added)
		via = added
		insist(t, via, func() error { return via.node.Remove(h.id) }, via.members.Voters()[1:]...)
		h.crash()
	}
	c.run(time.Second)
	for _, a := range old {
		for _, b := range c.hosts[3:] {
			c.separate(a, b, true)
		}
	}
	clear(c.leaders)
	revive(c, images...)
	c.run(2 * time.Second)
	return c, old
}

func leads(hosts []*host) bool {
	return slices.ContainsFunc(hosts, func(h *host) bool { return h.leader == h.id })
}

func TestTheLeaderStopsFormerMembersThatItCanReach(t *testing.T) {
	c, old := revived(t)
	clear(c.cut)
	if c.run(2 * time.Second); leads(old) || c.commit(old[0], 3*time.Second) {
		t.Errorf("they go on:%s", (&storm{cluster: c}).describe())
	}
	mustCommit(t, c.hosts[3], time.Second)
}

func TestAWitnessOfAReissueStopsImagesOfThePresentMembers(t *testing.T) {
	c, leader := running(t, 1, 3)
	c.run(time.Second)
	var images []store.Memory
	for _, h := range c.hosts {
		images = append(images, h.disk.Clone())
	}
	leader.later(0, func() { leader.node.Reissue(1) })
	c.await(t, time.Second, "the reissue is committed", func() bool { return leader.members.Version == 2 })
	for _, h := range c.hosts {
		h.crash()
	}
	clear(c.leaders)

	c.hosts[0].disk, c.hosts[1].disk = images[0], images[1]
	first, second := c.hosts[0], c.hosts[1]
	first.start()
	second.start()
	c.run(10 * ms)
	first.later(0, func() { first.node.Witness(7, 2) })
	c.run(time.Second)
	if !second.node.Status().Stranded || second.node.TrustDisk() == nil {
		t.Errorf("two images do not wait for the third disk:%s", (&storm{cluster: c}).describe())
	}

	c.hosts[2].disk = images[2]
	c.hosts[2].start()
	c.run(time.Second)
	for _, h := range c.hosts {
		if h.standing() != consensus.Superseded {
			t.Errorf("controller %d is %v", h.id, h.standing())
		}
	}
}

// A version is only a count, so images that change their own membership reach the one that a silent node holds.
func TestImagesThatChangeTheirMembershipAreStillFoundOut(t *testing.T) {
	c, leader := running(t, 1, 3)
	c.run(time.Second)
	var images []store.Memory
	for _, h := range c.hosts {
		images = append(images, h.disk.Clone())
	}
	leader.later(0, func() { leader.node.Reissue(1) })
	c.await(t, time.Second, "the reissue is committed", func() bool { return leader.members.Version == 2 })
	seen := leader.members
	for _, h := range c.hosts {
		h.crash()
	}
	clear(c.leaders)
	revive(c, images...)
	c.run(2 * time.Second)

	first, third := c.hosts[0], c.hosts[2]
	insist(t, first, func() error { return first.node.Remove(third.id) }, 1, 2)
	if first.members.Version < seen.Version || first.members.Reissues >= seen.Reissues {
		t.Fatalf("%+v does not refute the images' %+v", seen, first.members)
	}
	first.later(0, func() { first.node.Refute(7) })
	c.run(2 * time.Second)
	if leads(c.hosts) || first.standing() != consensus.Superseded {
		t.Errorf("the images go on after a node has shown the lost version:%s", (&storm{cluster: c}).describe())
	}
}

func TestAControllerSaysWhenTheOthersHaveLostWhatItHolds(t *testing.T) {
	c, holder := running(t, 1, 3)
	others := c.others(holder)
	images := []store.Memory{others[0].disk.Clone(), others[1].disk.Clone()}
	index := holder.applied
	for range 10 {
		mustCommit(t, holder, time.Second)
	}
	holder.crash()
	maps.DeleteFunc(c.history, func(i, _ uint64) bool { return i > index }) // which is lost
	c.newest = index
	for i, h := range others {
		h.disk = images[i]
		h.start()
		h.later(100*ms, func() { _ = h.node.TrustDisk() })
	}
	c.await(t, 2*time.Second, "a leader", func() bool { return c.leader() != nil })
	holder.start()
	holder.stuck = true // or its history would be checked
	c.await(t, time.Second, "it says so", func() bool { return holder.node.Status().Diverged })
	mustCommit(t, others[0], time.Second)
}

// The change is committed, and seen by a node, just before all who hold it lose their memory of that.
func TestAWitnessRetiresNoDiskOfTheTrueCluster(t *testing.T) {
	c, leader := running(t, 1, 3)
	holder, ignorant := c.others(leader)[0], c.others(leader)[1]
	c.separate(leader, ignorant, true)
	c.run(100 * ms)
	added := c.addHost()
	leader.later(0, func() { _ = leader.node.Add(added.id, "") })
	c.await(t, time.Second, "the change is committed", func() bool { return leader.members.Version == 2 })
	leader.crash()
	holder.crash()
	c.run(10 * ms)
	clear(c.cut)
	leader.start()
	holder.start()
	ignorant.later(0, func() { ignorant.node.Witness(7, 2) })
	mustCommit(t, ignorant, 2*time.Second)
}

// A deposed leader's own change passes for the one that a node has seen, until its successor's log replaces it.
func TestAWitnessRetiresNoDiskOnAnswersFromBeforeItsWord(t *testing.T) {
	c, first := running(t, 1, 3)
	first.paused = c.now.Add(time.Second) // so that the next leader has asked the others, and been answered
	c.run(2 * time.Second)
	deposed := c.leader()
	others, added := c.others(deposed), c.addHost()
	for _, h := range others {
		c.cut[[2]site.ControllerID{deposed.id, h.id}] = true
	}
	deposed.later(0, func() { _ = deposed.node.Add(added.id, "") })
	c.run(ms)
	deposed.paused = c.now.Add(3 * time.Second)
	c.run(time.Second)
	for _, h := range others {
		c.separate(deposed, h, true)
	}
	others[0].later(0, func() { _ = others[0].node.Add(added.id, "") })
	c.await(t, time.Second, "the change is committed", func() bool { return others[0].members.Version == 2 })
	deposed.node.Witness(7, 2)
	c.run(3 * time.Second)
	clear(c.cut)
	mustCommit(t, deposed, 2*time.Second)
}
