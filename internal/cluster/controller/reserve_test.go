package controller

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/reserve"
	"splay/internal/cluster/state"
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

func TestNothingIsReservedUntilAnUpgradeEnds(t *testing.T) {
	g := testSite(1)
	g.Behind = state.Newest - state.V2
	c := newCluster(t, 1, g)
	if _, err := c.leader().Reserve(c.now, reserve.Request{Scheduler: "s/"}); !errors.Is(err, ErrOutdated) {
		t.Error(err)
	}
}
