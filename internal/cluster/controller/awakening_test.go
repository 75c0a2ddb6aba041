package controller

import (
	"errors"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/power/allocator"
	"splay/internal/power/wire"
	"splay/test/openbug"
)

// restart starts some controllers again, and waits for a leader.
func (c *cluster) restart(members ...*member) {
	for _, m := range members {
		m.start()
	}
	c.run(2 * time.Second)
	c.until("a leader", func() bool { return c.leader() != nil })
}

// Nodes that have gone on with other controllers do not call former ones.
func TestControllersThatWakeAmongSilentNodesDoNothing(t *testing.T) {
	for name, witness := range map[string]func(*cluster){
		"a second node is heard": func(c *cluster) { c.leader().News(c.now, allocator.News{Alive: []site.NodeID{2}}) },
		"the disks are trusted": func(c *cluster) {
			for _, m := range c.members[:2] {
				if err := m.TrustDisk(); err != nil {
					t.Fatal(err)
				}
			}
		},
	} {
		for _, restarted := range []int{2, 3} {
			c := newCluster(t, 1, testSite(4))
			c.silent = map[site.NodeID]bool{2: true, 3: true, 4: true}
			c.run(time.Second) // until the first election is on record
			latest := c.leader().State().Recording().Latest
			c.restart(c.members[:restarted]...)
			for _, m := range c.members {
				_, submitted := m.try(submit("", 1))
				_, cut := m.try(state.Command{SetCap: &state.SetCap{Watts: 40_000}})
				view, read := m.read()
				for _, err := range []error{submitted, cut, read} {
					if !errors.Is(err, ErrUnwitnessed) {
						t.Fatalf("with one node of four heard, controller %d answers %v", m.id, err)
					}
				}
				if !view.Stale || view.Age < InTouch || !m.Status(c.now).NeedsTrust || m.State().Recording().Latest != latest {
					t.Fatalf("controller %d has stored something, or seems well: %+v", m.id, m.Status(c.now))
				}
			}
			witness(c)
			c.run(200 * time.Millisecond)
			if _, err := c.leader().try(submit("", 1)); err != nil {
				t.Errorf("though %s: %v", name, err)
			}
		}
	}
}

func TestControllersThatRestartInTurnNeedNoNodes(t *testing.T) {
	c := newCluster(t, 1, testSite(3))
	c.silent = map[site.NodeID]bool{1: true, 2: true, 3: true}
	for _, m := range append(c.members, c.leader()) {
		c.restart(m)
		c.do(submit("", 1))
	}
}

func TestARemovalNeedsMostNodesToHaveStoredTheMembership(t *testing.T) {
	c := newCluster(t, 1, testSite(4))
	m := c.leader()
	version := m.Members().Version
	for _, aware := range []wire.Aware{{Members: version - 1, Nodes: 4}, {Members: version, Nodes: 2}, {Members: version, Nodes: 2}} {
		if m.Telemetry(c.now, &wire.Telemetry{Aware: aware}); !errors.Is(m.CheckNodesAware(), ErrNodesUnaware) {
			t.Fatalf("%+v is enough", aware)
		}
	}
	if m.Telemetry(c.now, &wire.Telemetry{Aware: wire.Aware{Members: version, Nodes: 3}}); m.CheckNodesAware() != nil {
		t.Error(m.CheckNodesAware())
	}
}

// Nodes that were off during a removal could otherwise be all the witnesses that former members need.
func TestNodesThatAreOffCountAgainstBothQuorums(t *testing.T) {
	c := newCluster(t, 1, testSite(3))
	c.silent = map[site.NodeID]bool{2: true, 3: true}
	c.run(time.Second)
	m := c.leader()
	m.News(c.now, allocator.News{Silent: []site.NodeID{2, 3}})
	c.do(state.Command{Down: &state.Down{Node: 2}})
	c.do(state.Command{Down: &state.Down{Node: 3}})
	m.Telemetry(c.now, &wire.Telemetry{Aware: wire.Aware{Members: m.Members().Version, Nodes: 1}})
	if !errors.Is(m.CheckNodesAware(), ErrNodesUnaware) {
		t.Error("one node of three allows a removal")
	}
	c.restart(c.members...)
	if _, err := c.leader().try(submit("", 1)); !errors.Is(err, ErrUnwitnessed) {
		t.Errorf("with one node of three heard, the answer is %v", err)
	}
}

// To the controllers themselves, coming back from images is a restart.
func TestFormerMembersThatExpectNoNodeAreNoCluster(t *testing.T) {
	c := newCluster(t, 1, testSite(1))
	c.silent = map[site.NodeID]bool{1: true}
	c.run(time.Second)
	c.do(state.Command{Down: &state.Down{Node: 1}})
	c.restart(c.members...)
	_, err := c.leader().try(state.Command{SetCap: &state.SetCap{Watts: 40_000}})
	openbug.Expect(t, "former members that expect no node run as a second cluster", err == nil, "they take a change")
}
