package consensus_test

import (
	"encoding/binary"
	"errors"
	"testing"
	"time"

	"splay/internal/cluster/consensus"
	"splay/internal/daemon/store"
)

// oneFull returns a running cluster of three, in which one follower has failed to write.
func oneFull(t *testing.T) (leader, sound, full *host) {
	t.Helper()
	c, leader := addressed(t, 3)
	sound, full = c.others(leader)[0], c.others(leader)[1]
	full.disk.Full = true
	mustCommit(t, leader, time.Second)
	c.run(100 * ms)
	return leader, sound, full
}

func TestNoChangeLeavesAMajorityThatCannotWrite(t *testing.T) {
	leader, sound, full := oneFull(t)
	for name, err := range map[string]error{
		"remove the follower": leader.node.Remove(sound.id),
		"remove the leader":   leader.node.Remove(leader.id),
		"move":                leader.node.Move(sound.id, "elsewhere"),
		"change the address":  leader.node.Add(sound.id, "elsewhere"),
	} {
		if !errors.Is(err, consensus.ErrNoMajority) {
			t.Errorf("%s: got %v", name, err)
		}
	}
	if err := leader.node.Remove(full.id); err != nil {
		t.Errorf("the one with the full disk cannot be removed: %v", err)
	}
}

func TestARestartBesideAFullDiskKeepsItsVote(t *testing.T) {
	leader, sound, full := oneFull(t)
	leader.separate(sound, full, true) // for long enough that it asks for a new seat
	sound.start()
	leader.run(450 * ms)
	clear(leader.cut)
	leader.run(time.Second)
	mustCommit(t, sound, time.Second)
}

// keepLogs restarts the controllers so that none compacts its log, and so none is sent a snapshot.
func keepLogs(h *host) {
	h.snapshotBytes = 1 << 30
	for _, h := range h.hosts {
		h.start()
	}
	h.run(3 * time.Second)
}

func TestAFullDiskGoesOnApplying(t *testing.T) {
	for name, test := range map[string]struct {
		commands, bytes int
		restart         func(*host)
	}{
		"past Raft's window":        {1500, 0, func(*host) {}},
		"past what may wait for it": {100, 1 << 20, keepLogs},
		"after a restart":           {100, 0, (*host).start},
		"from an empty directory":   {100, 0, func(h *host) { h.disk = store.Memory{Full: true}; h.start() }},
	} {
		t.Run(name, func(t *testing.T) {
			_, _, full := oneFull(t)
			test.restart(full)
			leader, sound := full.others(full)[0], full.others(full)[1]
			for range test.commands {
				leader.commands++
				command := append(binary.BigEndian.AppendUint64(nil, leader.commands), make([]byte, test.bytes)...)
				leader.later(0, func() { _ = leader.node.Propose(command) })
				leader.run(25 * ms)
			}
			full.read()
			if !leader.until(5*time.Second, func() bool { return full.served == 1 }) {
				t.Fatalf("it serves no read:%s", (&storm{cluster: leader.cluster}).describe())
			}

			full.disk.Full = false
			sound.crash()
			mustCommit(t, full, 2*time.Second)
			applied := full.applied
			if full.start(); full.node.Status().Last < applied {
				t.Errorf("its disk holds %d entries of %d", full.node.Status().Last, applied)
			}
		})
	}
}

func TestTheBestLogIsCopiedFromAFullDisk(t *testing.T) {
	c, leader := running(t, 1, 3)
	followers := c.others(leader)
	for _, h := range followers {
		h.crash()
	}
	leader.propose()
	c.run(10 * ms)
	leader.disk.Full = true
	for _, h := range c.hosts {
		h.start()
	}
	mustCommit(t, followers[0], 5*time.Second)
	c.await(t, 2*time.Second, "a sound disk leads", func() bool { return c.leader() != nil && c.leader() != leader })
}
