package consensus_test

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/consensus"
	"splay/internal/daemon/store"
)

// running returns a cluster that has committed something, and its leader.
func running(t *testing.T, seed uint64, size int) (*cluster, *host) {
	t.Helper()
	c := newCluster(seed, size)
	c.run(time.Second)
	mustCommit(t, c.hosts[0], time.Second)
	c.run(100 * ms)
	return c, c.leader()
}

func mustCommit(t *testing.T, h *host, limit time.Duration) {
	t.Helper()
	if !h.commit(h, limit) {
		t.Fatalf("controller %d committed nothing in %v: %+v", h.id, limit, h.node.Status())
	}
}

func (c *cluster) await(t *testing.T, limit time.Duration, what string, done func() bool) {
	t.Helper()
	if !c.until(limit, done) {
		t.Fatalf("not within %v: %s", limit, what)
	}
}

// insist repeats a change of membership until the voters are these.
func insist(t *testing.T, h *host, change func() error, voters ...site.ControllerID) {
	t.Helper()
	for range 50 {
		h.later(0, func() { _ = change() })
		if h.until(100*ms, func() bool { return slices.Equal(h.members.Voters(), voters) }) {
			return
		}
	}
	t.Fatalf("the voters are %v, want %v", h.members.Voters(), voters)
}

func TestCommandsResumeWithinASecondOfLosingTheLeader(t *testing.T) {
	for _, delay := range []time.Duration{ms / 4, 25 * ms} {
		var took []time.Duration
		for seed := range uint64(100) {
			c, leader := running(t, seed, 3+2*int(seed%3))
			c.delay = delay
			c.run(time.Second + c.upTo(50*ms))
			leader.crash()
			lost := c.now
			mustCommit(t, c.others()[seed%2], time.Second)
			took = append(took, c.now.Sub(lost))
		}
		slices.Sort(took)
		t.Logf("at %v one way: median %v, worst %v", delay, took[len(took)/2], took[len(took)-1])
	}
}

func TestALeaderLastsOnASlowLossyNetwork(t *testing.T) {
	c, leader := running(t, 1, 5)
	term := leader.node.Status().Term
	c.delay, c.jitter, c.loss = 25*ms, 10*ms, 0.01
	c.run(20 * time.Minute)
	if now := leader.node.Status().Term; now != term || c.leader() != leader {
		t.Errorf("the term went from %d to %d", term, now)
	}
}

func TestSlowDisksStillElect(t *testing.T) {
	c := newCluster(1, 5)
	c.sync = 350 * ms
	mustCommit(t, c.hosts[0], 20*time.Second)
}

func TestALeaderWithABadDiskGivesWayAndGoesOnApplying(t *testing.T) {
	for name, spoil := range map[string]func(*host){
		"stalled": func(h *host) { h.stalled = h.now.Add(time.Hour) },
		"full":    func(h *host) { h.disk.Full = true },
	} {
		t.Run(name, func(t *testing.T) {
			c, leader := running(t, 1, 3)
			spoil(leader)
			leader.propose()
			c.await(t, time.Second, "another leads", func() bool { return c.leader() != nil && c.leader() != leader })
			mustCommit(t, leader, time.Second)
			if leader.node.Status().Disk == nil {
				t.Error("its status does not show the trouble")
			}
		})
	}
}

func TestNothingCommitsOnAMinorityOfDisks(t *testing.T) {
	c, leader := running(t, 1, 3)
	for _, h := range c.others(leader) {
		h.stalled = c.now.Add(time.Hour)
	}
	if c.commit(leader, 3*time.Second) {
		t.Error("a command was applied that only one disk holds")
	}
}

func TestACutOffLeaderServesNoRead(t *testing.T) {
	c, leader := running(t, 1, 3)
	for _, h := range c.others(leader) {
		c.separate(leader, h, true)
	}
	leader.read()
	if c.run(3 * time.Second); leader.served > 0 {
		t.Error("it served one")
	}
	clear(c.cut)
	c.await(t, time.Second, "the read is served after healing", func() bool { return leader.served == 1 })
}

func TestTheLeaderLearnsOfAReaderWhoseOwnRoundWasLost(t *testing.T) {
	c, leader := running(t, 1, 3)
	follower := c.others(leader)[0]
	c.separate(leader, follower, true)
	follower.later(0, func() { follower.node.ReadFor(7) })
	c.run(20 * ms)
	clear(c.cut)
	follower.read()
	c.await(t, time.Second, "the later read is served", func() bool { return follower.served == 1 })
	c.run(100 * ms)
	follower.read()
	c.run(time.Second)
	if !slices.Equal(leader.sought, []site.NodeID{7}) {
		t.Errorf("the leader was told of the readers %v", leader.sought)
	}
}

// Two of three hold a command, and one of those loses its disk. It must not help
// the third, which lacks the command, to lead.
func TestALostDiskLosesNoCommand(t *testing.T) {
	for _, empty := range []bool{true, false} {
		c, leader := running(t, 1, 3)
		forgetful, ignorant := c.others(leader)[0], c.others(leader)[1]
		old := forgetful.disk.Clone()
		if empty {
			old = store.Memory{}
		}
		c.separate(leader, ignorant, true)
		mustCommit(t, leader, 100*ms)

		forgetful.disk = old
		forgetful.start()
		c.await(t, time.Second, "it hears from both", func() bool { return forgetful.standing() == consensus.Behind })
		c.separate(leader, forgetful, true)
		if c.commit(ignorant, 3*time.Second) {
			t.Fatal("the two that lack the command went on without it")
		}
		clear(c.cut)
		mustCommit(t, ignorant, 2*time.Second)
	}
}

func TestARestartIsReadmittedWhileAnotherIsDead(t *testing.T) {
	c, leader := running(t, 1, 5)
	c.others(leader)[0].crash()
	restarted := c.others(leader)[0]
	restarted.disk = store.Memory{}
	restarted.start()
	c.await(t, time.Second, "it votes again", func() bool {
		seat, _ := restarted.members.Find(restarted.id)
		return seat.Voter && seat.Seat > 1
	})
	c.run(100 * ms)
	leader.crash()
	mustCommit(t, restarted, time.Second) // which takes all three that are left
}

func TestWithoutAMajorityARestartWaitsForTheOperator(t *testing.T) {
	c, leader := running(t, 1, 3)
	leader.crash()
	restarted := c.others()[0]
	restarted.start()
	if c.commit(restarted, 5*time.Second) {
		t.Fatal("it went on by itself")
	}
	if awaited := restarted.node.Status().Awaited; !slices.Equal(awaited, []site.ControllerID{leader.id}) {
		t.Errorf("it says that it awaits %v, want %d", awaited, leader.id)
	}
	restarted.later(0, func() {
		if err := restarted.node.TrustDisk(); err != nil {
			t.Error(err)
		}
	})
	mustCommit(t, restarted, time.Second)
}

func TestEmptyDisksFoundNothing(t *testing.T) {
	c := newCluster(1, 3)
	for _, h := range c.hosts {
		h.disk = store.Memory{}
		h.start()
	}
	if c.commit(c.hosts[0], 3*time.Second) || c.hosts[0].node.TrustDisk() == nil {
		t.Error("they did")
	}
}

func TestRestoringOneControllerFromABackupFoundsANewCluster(t *testing.T) {
	c, leader := running(t, 1, 3)
	index, backup := leader.applied, leader.snapshot()
	survivor := c.hosts[2]
	for _, h := range c.others(survivor) {
		h.disk = store.Memory{}
	}
	_ = c.hosts[0].disk.Write(consensus.Found(8, consensus.Founders(1, 2), index, backup))
	c.separate(c.hosts[1], survivor, true)
	c.hosts[0].start()
	c.hosts[1].start()
	clear(c.leaders)
	mustCommit(t, c.hosts[1], 2*time.Second)
	clear(c.cut)
	if c.commit(survivor, 2*time.Second) {
		t.Error("a controller of the old cluster was heeded")
	}
}

func TestReplacingTheLeader(t *testing.T) {
	c, leader := running(t, 1, 3)
	for range 300 { // enough for a snapshot
		mustCommit(t, leader, time.Second)
	}
	newcomer := c.addHost()
	newcomer.start()
	via := c.others(leader)[0]
	insist(t, via, func() error { return via.node.Add(4, "there") }, 1, 2, 3, 4)
	insist(t, via, func() error { return via.node.Remove(leader.id) },
		slices.DeleteFunc([]site.ControllerID{1, 2, 3, 4}, func(id site.ControllerID) bool { return id == leader.id })...)
	c.await(t, 2*time.Second, "the old one knows", func() bool { return leader.standing() == consensus.Outside })
	leader.crash()
	via.crash()
	mustCommit(t, newcomer, time.Second)
}

func TestALearnerWithASlowDiskGetsItsVoteUnderLoad(t *testing.T) {
	c, leader := running(t, 1, 3)
	newcomer := c.addHost()
	newcomer.start()
	newcomer.slower = 300 * ms
	for end := c.now.Add(5 * time.Second); len(leader.members.Voters()) < 4; c.run(10 * ms) {
		leader.later(0, func() { _ = leader.node.Add(newcomer.id, "") })
		if leader.propose(); c.now > end {
			t.Fatal("it is still a learner")
		}
	}
}

func TestARemovalThatWouldStopTheClusterIsRefused(t *testing.T) {
	c, leader := running(t, 1, 3)
	c.others(leader)[0].crash()
	c.run(time.Second)
	if err := leader.node.Remove(c.others(leader)[0].id); !errors.Is(err, consensus.ErrNoMajority) {
		t.Errorf("got %v", err)
	}
}

func TestARollingRestartHardlyPauses(t *testing.T) {
	c, _ := running(t, 1, 3)
	for _, h := range slices.Concat(c.hosts, c.hosts) {
		via := c.others(h)[0]
		h.later(0, h.node.Retire)
		c.await(t, 20*ms, "another leads", func() bool { return h.leader != 0 && h.leader != h.id })
		h.start()
		for range 100 {
			mustCommit(t, via, 50*ms)
		}
	}
}

func TestTheLogIsCompacted(t *testing.T) {
	c, leader := running(t, 1, 3)
	for range 1000 {
		mustCommit(t, leader, time.Second)
	}
	for _, h := range c.hosts {
		if kept := len(h.disk.Load().Entries); kept > 200 {
			t.Errorf("controller %d stores %d entries", h.id, kept)
		}
	}
}

func FuzzMessage(f *testing.F) {
	seed, _ := (&consensus.Message{From: 1, To: 2}).MarshalBinary()
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		var m consensus.Message
		if m.UnmarshalBinary(data) != nil {
			return
		}
		if _, err := m.MarshalBinary(); err != nil {
			t.Errorf("decoded a message that does not encode: %v", err)
		}
	})
}

func TestALeaderThatWakesIsSentWhatItMissedAboutOnce(t *testing.T) {
	const rounds, commandBytes = 1000, 1000
	c := newCluster(1, 3)
	c.encode, c.snapshotBytes = true, 1<<30
	for _, h := range c.hosts { // so that the log is sent, and not a snapshot
		h.crash()
		h.start()
	}
	c.await(t, 5*time.Second, "a leader", func() bool { return c.leader() != nil })
	frozen := c.leader()
	frozen.paused, frozen.leader = c.now.Add(3*time.Second), 0
	c.await(t, time.Second, "a new leader", func() bool { return c.leader() != nil })
	leader := c.leader()
	for range rounds {
		c.commands++
		command := append(binary.BigEndian.AppendUint64(nil, c.commands), make([]byte, commandBytes)...)
		leader.later(0, func() { _ = leader.node.Propose(command) })
		leader.read()
		c.run(2 * ms)
	}
	c.run(frozen.paused.Sub(c.now) - ms)

	term, before := leader.node.Status().Term, c.sentBytes
	c.await(t, 200*ms, "it catches up", func() bool { return frozen.applied == leader.applied })
	c.run(time.Second)
	if sent := c.sentBytes - before; sent > 4*rounds*commandBytes || leader.node.Status().Term != term || leader.served != rounds {
		t.Errorf("%d bytes were sent for %d, the term went from %d to %d, and %d reads were served",
			sent, rounds*commandBytes, term, leader.node.Status().Term, leader.served)
	}
}

func TestAnElectionOutlastsLostVotes(t *testing.T) {
	for seed := range uint64(100) {
		c, leader := running(t, seed, 3)
		c.run(time.Second)
		c.loss = 0.1
		leader.crash()
		c.await(t, time.Second, fmt.Sprint("another leads, with seed ", seed), func() bool { return c.leader() != nil })
	}
}

func TestALeaderOutlastsABusyMachineButNotAStuckOne(t *testing.T) {
	c, leader := running(t, 1, 3)
	follower, term := c.others(leader)[0], leader.node.Status().Term
	leader.stuck = true
	c.run(4 * time.Second)
	mustCommit(t, follower, 100*ms)
	if now := follower.node.Status().Term; now != term {
		t.Errorf("the term went from %d to %d", term, now)
	}
	c.await(t, 2*time.Second, "another leads", func() bool { return follower.leader != 0 && follower.leader != leader.id })
}

func TestALeadersOwnCommandReachesNoSuccessor(t *testing.T) {
	c, leader := running(t, 1, 3)
	term := leader.node.Status().Term
	leader.stuck = true // so it never learns that it has lost the lead
	leader.later(0, leader.node.StepAside)
	c.run(100 * ms)
	successor := c.others(leader)[0]
	applied := successor.applied
	leader.later(0, func() { _ = leader.node.ProposeAsLeader(term, make([]byte, 8)) })
	if c.run(time.Second); successor.leader == leader.id || successor.applied != applied {
		t.Errorf("controller %d leads, and the log went from %d to %d", successor.leader, applied, successor.applied)
	}
}

func TestRepeatedHandOversReachEveryController(t *testing.T) {
	c, leader := running(t, 1, 5)
	for range 5 {
		heir := c.hosts[int(leader.id)%5]
		leader.later(0, leader.node.StepAside)
		if c.run(2 * time.Second); leader.node.Status().Leader != heir.id {
			t.Fatalf("%d handed the lead to %d", leader.id, leader.node.Status().Leader)
		}
		leader = heir
	}
}

func TestAFailedHandOverLosesNoCommand(t *testing.T) {
	c, leader := running(t, 1, 3)
	term, heir := leader.node.Status().Term, c.hosts[leader.id%3]
	heir.crash()
	leader.later(0, leader.node.StepAside)
	c.run(100 * ms)
	c.commands++
	command := c.commands
	leader.later(0, func() { _ = leader.node.ProposeAsLeader(term, binary.BigEndian.AppendUint64(nil, command)) })
	c.await(t, time.Second, "it is applied", func() bool { return leader.command == command })
}

func TestCommandsDoNotPileUpForAStuckMachine(t *testing.T) {
	c, leader := running(t, 1, 1)
	leader.stuck = true
	taken, command := 0, make([]byte, 1<<20)
	for range 100 {
		leader.later(0, func() {
			if leader.node.Propose(command) == nil {
				taken++
			}
		})
		c.run(10 * ms)
	}
	if taken != 64 {
		t.Errorf("it took %d MiB of commands, want 64", taken)
	}
}
