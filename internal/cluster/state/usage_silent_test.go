package state

import (
	"slices"
	"testing"
	"time"

	"splay/internal/cluster/usage"
	"splay/internal/power/wire"
)

// One of a job's two nodes is silent from 20:00 on the last day of January until 02:00, and then brings its count.
func TestASilentNodesEnergyGoesToTheMonthThatUsedIt(t *testing.T) {
	const hour = 8 * 3600_000
	r := newRig(t, 2)
	at := func(date string, c Command) {
		r.now = dateOf(date).Add(-time.Second)
		r.ok(c)
	}
	bill := func(date string, hours int64) {
		at(date, Command{Energy: []Energy{{Job: 1, Joules: 100 * hours}}, Measured: []Measured{{Job: 1, Attempt: 1, MS: hours * hour}}})
	}
	at("2027-01-31 20", submission(16))
	at("2027-01-31 20", Command{Starts: []Start{{Job: 1, Attempt: 1, Placement: []Piece{{Node: 1, Slots: 0xff}, {Node: 2, Slots: 0xff}}}}, BeginMetering: true})
	bill("2027-02-01 01", 5)
	bill("2027-02-01 02", 1+6)
	january := usage.MonthOf(time.Unix(0, int64(dateOf("2027-01-31 20"))))
	want := []usage.Row{
		{Key: usage.Key{Month: january, User: "ada"}, Amount: usage.Amount{HeldMS: 8 * hour, Joules: 800}},
		{Key: usage.Key{Month: january + 1, User: "ada"}, Amount: usage.Amount{HeldMS: 4 * hour, Joules: 400}},
	}
	if got := r.allUsage(); !slices.Equal(got, want) {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

func TestAGangThatNeverPassedItsBarrierIsChargedNothing(t *testing.T) {
	r := newRig(t, 2)
	r.add(Spec{Accelerators: 16, Command: []string{"train"}})
	r.ok(Command{Starts: []Start{{Job: 1, Attempt: 1, Placement: []Piece{{Node: 1, Slots: 0xff}, {Node: 2, Slots: 0xff}}}}, Phased: true, BeginMetering: true})
	r.claims(1)
	r.ok(Command{Cancel: &Cancel{Job: 1}})
	r.end(1, 1, wire.TaskUnstarted, 0)
	r.now = r.now.Add(72 * time.Hour)
	r.ok(Command{RemoveNode: &RemoveNode{Node: 2}})
	if got := r.allUsage(); len(got) != 0 || r.Job(1).State != Cancelled || r.Job(1).UnmeasuredMS(r.now) != 0 {
		t.Errorf("got %+v for %+v", got, r.Job(1))
	}
}
