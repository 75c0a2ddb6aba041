package controller

import (
	"testing"
	"time"

	"splay/internal/cluster/state"
)

func TestACallThatAFrozenControllerFindsIsAsOldAsTheFreeze(t *testing.T) {
	c := newCluster(t, 1, testSite(1))
	frozen := c.follower()
	frozen.stuck = true
	if _, err := c.leader().try(state.Command{DrawTicket: true}); err != nil {
		t.Fatal(err)
	}
	if _, err := c.leader().try(submit("later", 1)); err != nil {
		t.Fatal(err)
	}
	c.run(time.Second)
	expect := func(when string, want uint64) {
		if place, delayed := frozen.Arrival(c.now); place.Number != want || uint64(place.LastJob) != want || delayed != (want == 0) {
			t.Errorf("%s, a call comes after %+v; delayed: %v", when, place, delayed)
		}
	}
	expect("as it wakes", 0)
	frozen.stuck = false
	c.until("it has caught up", func() bool { return frozen.State().Tickets() == 1 })
	expect("just after it has caught up", 0)
	c.run(time.Second)
	expect("later", 1)
}
