package controller

import (
	"slices"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/power/allocator"
	"splay/internal/power/wire"
)

const fenceAfter = 10 * time.Second

func (c *cluster) awaitFence() (order Fence, took time.Duration) {
	took = c.until("an order", func() bool {
		orders := c.leader().Fences(c.now, fenceAfter, 1)
		if len(orders) > 0 {
			order = orders[0]
		}
		return len(orders) > 0
	})
	return order, took
}

// expectNoFence plays a driver for a time, in which no node may be given up on.
func (c *cluster) expectNoFence(span time.Duration) {
	c.Helper()
	for range span / time.Second {
		orders := c.leader().Fences(c.now, fenceAfter, 9)
		if c.run(time.Second); len(orders) > 0 || c.leader().State().Count(state.Stopping) > 0 {
			c.Fatalf("%d jobs are stopped, and the orders are %+v", c.leader().State().Count(state.Stopping), orders)
		}
	}
}

func (c *cluster) hearAgain(node site.NodeID) {
	delete(c.silent, node)
	c.leader().News(c.now, allocator.News{Alive: []site.NodeID{node}})
}

func TestTheLastNodeBackFromAnOutageIsNotFenced(t *testing.T) {
	c := newCluster(t, 1, testSite(4))
	_, first := gangLosesANode(c, state.Spec{})
	gangLosesANode(c, state.Spec{})
	c.expectNoFence(3 * fenceAfter)
	c.hearAgain(first)
	c.expectNoFence(fenceAfter - 2*time.Second)
	c.awaitFence()
}

func TestANodeThatAnOverloadedServerMayBeSheddingIsNotGivenUpOn(t *testing.T) {
	c := newCluster(t, 1, testSite(4))
	gangLosesANode(c, state.Spec{RequeueAfter: 2 * fenceAfter})
	for range 3 * fenceAfter / time.Second {
		c.leader().News(c.now, allocator.News{Clock: &c.leader().clock, Unsure: true})
		c.expectNoFence(time.Second)
	}
	c.awaitFence()
}

func TestIdleNodesShowAnOutageTooUnlessTheyAreDrained(t *testing.T) {
	c := newCluster(t, 1, testSite(4))
	gangLosesANode(c, state.Spec{})
	var idle site.NodeID
	for node := range c.leader().State().Nodes(0) {
		if len(node.Assignment.Tasks) == 0 {
			idle = node.ID
		}
	}
	c.leader().News(c.now, allocator.News{Silent: []site.NodeID{idle}})
	c.expectNoFence(3 * fenceAfter)
	c.do(state.Command{Drain: &state.Drain{Node: idle, Reason: "switched off"}})
	c.awaitFence()
}

func TestANodeThatComesBackTakesNoJobWhileItMayBePoweredOff(t *testing.T) {
	for _, end := range []string{"success", "no word", "a new leader"} {
		c := newCluster(t, 1, testSite(2))
		id, node := gangLosesANode(c, state.Spec{})
		order, _ := c.awaitFence()
		c.hearAgain(node)
		c.endAll(wire.TaskStopped)
		c.await(id, state.Queued)
		if end == "a new leader" {
			c.leader().cut = true
		}
		if c.run(10 * time.Second); end == "success" {
			c.leader().Fenced(c.now, order)
		}
		if c.await(id, state.Running); c.now < order.Deadline != (end == "success") {
			t.Errorf("with %s, the node took a job %v after the command's deadline", end, c.now.Sub(order.Deadline))
		}
	}
}

func TestANodeThatWasFencedIsNoSignOfAnOutage(t *testing.T) {
	c := newCluster(t, 1, testSite(4))
	id, node := gangLosesANode(c, state.Spec{})
	order, _ := c.awaitFence()
	c.endAll(wire.TaskStopped)
	c.leader().Fenced(c.now, order)
	c.until("the next attempt", func() bool { return c.leader().State().Job(id).AttemptNumber == 2 })
	second := c.leader().State().Job(id).Placement[1].Node
	c.silent[second] = true
	c.leader().News(c.now, allocator.News{Silent: []site.NodeID{second}})
	if order, _ = c.awaitFence(); order.Node.ID != second {
		t.Errorf("node %d is to be fenced", order.Node.ID)
	}
	if c.do(state.Command{Enrol: new(c.leader().State().Node(node).NodeSpec)}); c.leader().State().Node(node).Off {
		t.Error("a node whose agent has started again counts as off")
	}
}

func TestAFencedNodeThatIsHeardAgainShowsAnOutage(t *testing.T) {
	c := newCluster(t, 1, testSite(4))
	id, node := gangLosesANode(c, state.Spec{})
	order, _ := c.awaitFence()
	c.hearAgain(node) // before the command has ended
	c.endAll(wire.TaskStopped)
	c.until("the next attempt", func() bool { return c.leader().State().Job(id).AttemptNumber == 2 })
	c.leader().Fenced(c.now, order)
	c.run(2 * time.Second)
	c.leader().News(c.now, allocator.News{Silent: []site.NodeID{node, c.leader().State().Job(id).Placement[1].Node}})
	c.expectNoFence(3 * fenceAfter)
}

func TestOnlyARestartAtTheSameAddressEndsAFencingCommand(t *testing.T) {
	for _, moved := range []bool{false, true} {
		c := newCluster(t, 1, testSite(2))
		_, node := gangLosesANode(c, state.Spec{})
		fencer := c.leader()
		order, _ := c.awaitFence()
		if moved {
			fencer.address = "elsewhere"
		}
		fencer.start()
		for range 10 {
			if c.run(2 * time.Second); !fencer.Leading() {
				c.leader().StepAside()
			}
		}
		if !fencer.Leading() || c.now >= order.Deadline {
			t.Fatal("the controller did not lead again within the command's time")
		}
		if closed := fencer.State().Node(node).BeingFenced(); closed != moved {
			t.Errorf("with moved %v, closed is %v", moved, closed)
		}
	}
}

func TestAnOutageOfAllTheWorkingNodesOfAMostlyDrainedSiteFencesNone(t *testing.T) {
	c := newCluster(t, 1, testSite(12))
	id, _ := gangLosesANode(c, state.Spec{})
	for _, node := range slices.Collect(c.leader().State().Nodes(0)) {
		if len(node.Assignment.Tasks) == 0 {
			c.do(state.Command{Drain: &state.Drain{Node: node.ID, Reason: "switched off"}})
		}
		c.silent[node.ID] = true
		c.leader().News(c.now, allocator.News{Silent: []site.NodeID{node.ID}})
	}
	if c.expectNoFence(3 * fenceAfter); c.leader().State().Job(id).Abandoned {
		t.Error("the job was given up on")
	}
}
