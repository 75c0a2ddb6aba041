package admit

import (
	"testing"
	"time"

	"splay/internal/cluster/state"
	"splay/test/openbug"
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

func TestALargeCancellationCostsItsUsersOtherJobsNoTurn(t *testing.T) {
	r := newRig(t, 1, 8, 1)
	r.await(r.submit("bob", 0, 8, 3*time.Second), time.Second, nil)
	var page state.Command
	for range state.CancelPage {
		page.Cancels = append(page.Cancels, state.Cancel{Job: r.submit("alice", 5, 8, 0)})
	}
	r.submit("alice", 5, 8, 0)
	later := r.submit("bob", 0, 8, 0)
	r.run(time.Second, nil)
	r.apply(page)
	r.run(5*time.Second, nil)
	openbug.Expect(t, "a later job passes those of a user who cancels many", r.started(later), "it has started")
}

func TestNoJobStartsBetweenThePagesOfACancellationOfSeveralUsers(t *testing.T) {
	r := newRig(t, 1, 8, 1)
	r.await(r.submit("alice", 0, 4, 0), time.Second, nil)
	var page state.Command
	for range state.CancelPage {
		page.Cancels = append(page.Cancels, state.Cancel{Job: r.submit("alice", 5, 8, 0)})
	}
	named := r.submit("bob", 0, 1, 0)
	r.run(10*time.Second, nil)
	r.apply(page)
	r.tick()
	openbug.Expect(t, "a job of a cancellation's next page starts", r.started(named), "it has started")
}
