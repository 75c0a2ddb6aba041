package admit

import (
	"testing"
	"time"

	"splay/internal/cluster/state"
)

func TestNoJobOfAUserStartsBetweenThePagesOfACancellation(t *testing.T) {
	for _, finished := range []bool{true, false} {
		r := newRig(t, 1, 8, 1)
		r.await(r.submit("u", 0, 4, 0), time.Second, nil)
		var page state.Command
		for range state.CancelPage {
			page.Cancels = append(page.Cancels, state.Cancel{Job: r.submit("u", 5, 8, 0)})
		}
		named, other := r.submit("u", 0, 1, 0), r.submit("u", 0, 1, 0)
		r.run(10*time.Second, nil)
		r.apply(page)
		r.run(5*time.Second, nil)
		if r.started(named) {
			t.Fatal("a job of the next page has started")
		}
		wait := cancelPause
		if finished {
			r.apply(state.Command{Cancels: []state.Cancel{{Job: named}}})
			wait = time.Second
		}
		r.await(other, wait, nil)
	}
}

func TestALargeCancellationLeavesTheFrontJobItsRoom(t *testing.T) {
	r := newRig(t, 2, 8, 1)
	r.await(r.add(state.Spec{User: "bob", Accelerators: 8, TimeLimit: 5 * time.Minute}, time.Minute), time.Second, nil)
	wide := r.submit("alice", 0, 16, 0)
	var page state.Command
	for range state.CancelPage {
		page.Cancels = append(page.Cancels, state.Cancel{Job: r.submit("alice", 0, 16, 0)})
	}
	r.submit("bob", 0, 8, 0)
	r.run(time.Second, nil)
	r.apply(page)
	r.await(wide, time.Minute, nil)
}
