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
		page.CancelsNext = &state.Selection{User: "u", To: named}
		r.apply(page)
		r.run(5*time.Second, nil)
		if r.started(named) {
			t.Fatal("a job of the next page has started")
		}
		r.await(other, time.Second, nil)
		if finished {
			r.apply(state.Command{Cancels: []state.Cancel{{Job: named}}})
			r.await(r.submit("u", 0, 1, 0), time.Second, nil)
		} else {
			r.await(named, state.CancelPause, nil)
		}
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
	page.CancelsNext = &state.Selection{User: "alice", To: r.submit("alice", 5, 8, 0)}
	kept := r.submit("alice", 5, 8, 0)
	later := r.submit("bob", 0, 8, 0)
	r.run(time.Second, nil)
	r.apply(page)
	r.run(5*time.Second, nil)
	if r.started(later) || !r.started(kept) {
		t.Errorf("the later job has started: %v; hers: %v", r.started(later), r.started(kept))
	}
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
	page.CancelsNext = &state.Selection{To: named}
	r.apply(page)
	r.run(state.CancelPause-time.Second, nil)
	if r.started(named) {
		t.Error("a job of the next page has started")
	}
	r.await(r.submit("bob", 0, 1, 0), time.Second, nil)
}

func TestAJobOfTheNextPageIsNotBackfilledAndPreemptsNothing(t *testing.T) {
	r := newRig(t, 1, 8, 1)
	r.limits = true
	victim := r.add(state.Spec{Accelerators: 4, Preemptible: true, TimeLimit: time.Hour}, 0)
	r.await(victim, time.Second, nil)
	r.submit("alice", 0, 8, time.Hour)
	r.tick()
	small, urgent := r.submit("bob", 0, 1, time.Minute), r.submit("bob", 5, 8, time.Minute)
	r.apply(state.Command{CancelsNext: &state.Selection{User: "bob", To: urgent}})
	r.run(state.CancelPause-time.Second, nil)
	if r.started(small) || r.state.Job(victim).Preemptions > 0 {
		t.Errorf("the small job has started: %v; the running one is %+v", r.started(small), r.state.Job(victim))
	}
}

func TestAControllerThatLoadsASnapshotBetweenPagesHoldsTheJobsBack(t *testing.T) {
	r := newRig(t, 1, 8, 1)
	named := r.submit("u", 0, 1, 0)
	r.apply(state.Command{CancelsNext: &state.Selection{User: "u", To: named}})
	loaded, err := state.Decode(r.state.Encode())
	if err != nil {
		t.Fatal(err)
	}
	r.Admitter = New(loaded)
	r.SetAlive(1, true)
	r.run(state.CancelPause-time.Second, nil)
	if r.started(named) {
		t.Fatal("a job of the next page has started")
	}
	r.await(named, 2*time.Second, nil)
}
