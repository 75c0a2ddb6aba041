package controller

import (
	"fmt"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/reserve"
	"splay/internal/cluster/state"
	"splay/internal/power/allocator"
	"splay/internal/power/wire"
)

// claim repeats another scheduler's claims for a while, and returns how many are then held.
func (c *cluster) claim(lasting time.Duration, claims ...reserve.Claim) (held int) {
	c.Helper()
	var answer Reserved
	for range lasting / (100 * time.Millisecond) {
		c.run(100 * time.Millisecond)
		var err error
		if answer, err = c.leader().Reserve(c.now, reserve.Request{Scheduler: "s/", Claims: claims}); err != nil {
			c.Fatal(err)
		}
	}
	for _, j := range answer.Judgements {
		if j.Verdict == reserve.Held {
			held++
		}
	}
	return held
}

func TestTheQueuesSmallJobsDoNotStarveAnotherSchedulersLargeOne(t *testing.T) {
	g := testSite(3)
	g.Nodes[2].Mode = site.Adopt
	g.Cap = 3*g.Nodes[0].Hardware.NodeFloor() + 9*400 // which powers 9
	c := newCluster(t, 1, g)
	c.await(c.do(submit("first", 4)).Job, state.Running)
	large := reserve.Claim{Gang: "s/large", Nodes: map[site.NodeID]int{3: 8}}
	if c.claim(time.Second, large) != 0 {
		t.Fatal("12 accelerators have the watts of 9")
	}
	later := c.do(submit("later", 4)).Job
	if c.claim(2*time.Second, large); c.leader().State().Job(later).State != state.Queued {
		t.Fatal("a later job has taken the watts that were kept")
	}
	c.endAll(wire.TaskDone)
	if c.claim(time.Second, large) != 1 || c.leader().State().Job(later).State != state.Queued {
		t.Error("the watts did not go to the older job")
	}
}

func TestAnotherSchedulersStartsArePacedAsTheQueuesAre(t *testing.T) {
	const nodes = 40
	own := newCluster(t, 1, testSite(nodes))
	g := testSite(nodes)
	var claims []reserve.Claim
	for i := range nodes {
		own.do(submit("job", 8))
		g.Nodes[i].Mode = site.Adopt
		claims = append(claims, reserve.Claim{Gang: fmt.Sprint("s/", i), Nodes: map[site.NodeID]int{site.NodeID(i + 1): 8}})
	}
	own.run(3 * time.Second)
	started := own.leader().State().Count(state.Running)
	if held := newCluster(t, 1, g).claim(3*time.Second, claims...); held != started || held == 0 || held == nodes {
		t.Errorf("%d of %d are held, where the queue has started %d", held, nodes, started)
	}
}

// The cap has 13 kW for jobs. That is room for two gangs beside the silent node's allocation, and for neither beside its peak of 11.2 kW.
func TestAnotherSchedulersJobDoesNotStartBesideAnUncoveredPeak(t *testing.T) {
	g := testSite(4)
	for i := range g.Nodes {
		g.Nodes[i].Mode = site.Adopt
	}
	g.Cap = 4*g.Nodes[0].Hardware.NodeFloor() + 13_000
	c := newCluster(t, 1, g)
	c.run(5 * time.Second)
	c.silent[4] = true
	c.leader().News(c.now, allocator.News{Silent: []site.NodeID{4}})
	full := reserve.Claim{Gang: "s/full", Nodes: map[site.NodeID]int{1: 8}}
	half := reserve.Claim{Gang: "s/half", Nodes: map[site.NodeID]int{2: 4}}
	c.claim(3*time.Second, full, half)
	if s := c.leader().State(); s.Reservation(full.Gang) != nil || s.Reservation(half.Gang) == nil {
		t.Fatalf("the reservations are %+v and %+v", s.Reservation(full.Gang), s.Reservation(half.Gang))
	}
	c.do(state.Command{Down: &state.Down{Node: 4}})
	if held := c.claim(3*time.Second, full, half); held != 2 {
		t.Errorf("%d are held once the node is declared off", held)
	}
}

// The cap has 8 kW for jobs, which the silent node's peak alone would pass.
func TestAnotherSchedulersJobDoesNotWaitForAPeakThatNothingCouldCover(t *testing.T) {
	g := testSite(4)
	for i := range g.Nodes {
		g.Nodes[i].Mode = site.Adopt
	}
	g.Cap = 4*g.Nodes[0].Hardware.NodeFloor() + 8000
	c := newCluster(t, 1, g)
	c.run(5 * time.Second)
	c.silent[4] = true
	c.leader().News(c.now, allocator.News{Silent: []site.NodeID{4}})
	if c.claim(3*time.Second, reserve.Claim{Gang: "s/full", Nodes: map[site.NodeID]int{1: 8}}) != 1 {
		t.Error("the gang is not held")
	}
}
