package controller

import (
	"strings"
	"testing"
	"time"

	"splay/internal/cluster/consensus"
	"splay/internal/cluster/state"
)

// distant are the ports of a Raft node whose messages take 100 ms longer.
type distant struct{ *member }

func (d distant) Send(message *consensus.Message) {
	d.later(100, func() { d.member.Send(message) })
}

func (m *member) startDistant() {
	m.start()
	m.config.Consensus.SnapshotBytes = 0
	m.raft = NewRaft(m.cluster.now, m.config, m.disk.Load(), distant{m})
}

// The round trip is 200 ms, and there are 20 entries of 60 kB a second. The link has room for them.
func TestADistantFollowerIsSoonBackInTouchUnderLargeEntries(t *testing.T) {
	for seed := range uint64(4) {
		c := foundCluster(t, seed, testSite(1), 0)
		for _, m := range c.members {
			m.startDistant()
		}
		c.until("a leader", func() bool { return c.leader() != nil })
		far := c.follower()
		// load returns for how long the follower had a problem.
		load := func(d time.Duration) (troubled time.Duration) {
			const step = 50 * time.Millisecond
			for range d / step {
				large := submit("large", 8)
				large.Submit.Spec.Command = []string{strings.Repeat("x", 60_000)}
				if m := c.leader(); m != nil {
					m.Propose(c.now, &large, func(state.Result, error) {})
				}
				c.run(step)
				if status := far.Status(c.now); status.Problem() != "" {
					troubled += step
				}
			}
			return troubled
		}
		load(3 * time.Second)
		far.cut = true
		load(8 * time.Second)
		far.cut = false
		if seed%2 == 1 {
			far.startDistant()
		}
		if troubled := load(14 * time.Second); troubled == 0 || troubled > 3*time.Second {
			t.Errorf("seed %d: it was out of touch for %v after its return", seed, troubled)
		}
	}
}
