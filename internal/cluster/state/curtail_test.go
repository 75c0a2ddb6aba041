package state

import (
	"testing"
	"time"

	"splay/internal/power/curtail"
	"splay/internal/power/wire"
)

func curtailment(by, key string, revision int64, intervals ...Interval) Command {
	return Command{By: by, Curtail: &Curtail{Key: key, Revision: revision, Intervals: intervals, Ramp: time.Minute, Operator: by == "admin"}}
}

func TestAKeyNamesOneOrderAndOnlyALaterRevisionReplacesIt(t *testing.T) {
	r, hour := newRig(t, 2), Interval{Watts: 15000, In: time.Hour, For: time.Hour}
	r.ok(curtailment("bms", "k", 5, hour))
	repeat := curtailment("bms", "k", 5, hour)
	repeat.Curtail.Skew = time.Second
	if !r.ok(repeat).Duplicate {
		t.Error("a repeat at another controller is a new order")
	}
	r.refuses(curtailment("bms", "k", 5, Interval{Watts: 1}), Conflict, "different")
	r.ok(curtailment("other", "k", 5, Interval{Watts: 1}))
	r.ok(curtailment("bms", "k", 6))
	r.refuses(curtailment("bms", "k", 5, hour), Conflict, "later revision")
	if all := r.Curtailments(); len(all) != 2 || !all[0].Course.Over(r.now) || !all[1].Course.Holds(r.now) {
		t.Errorf("got %+v", all)
	}
	r.refuses(Command{By: "bms", EndCurtailment: &EndCurtailment{ID: 2}}, Forbidden, "not yours")
	r.ok(Command{By: "admin", EndCurtailment: &EndCurtailment{ID: 2, Operator: true}})
}

func TestACurtailmentCoversItsDatesByBothClocks(t *testing.T) {
	r := newRig(t, 2)
	by := r.now.Add(time.Hour)
	for i, skew := range []time.Duration{-time.Minute, time.Minute} {
		order := curtailment("bms", "", 0, Interval{Watts: 15000, By: by, For: time.Hour})
		order.Curtail.Skew = skew
		r.ok(order)
		if course := r.Curtailments()[i].Course; course.By != min(by, by.Add(skew)) || course.Until.Sub(course.By) != 61*time.Minute {
			t.Errorf("with a skew of %v it is %+v", skew, course)
		}
	}
	r.refuses(curtailment("bms", "", 0, Interval{Watts: 1, Until: r.now}), Invalid, "has passed")
	r.refuses(curtailment("bms", "", 0, Interval{Watts: 1, By: by, Until: by}), Invalid, "not after")
}

func TestNoFloodOfOrdersKeepsAnOperatorOut(t *testing.T) {
	r := newRig(t, 2)
	for range MaxCurtailments {
		r.ok(curtailment("bms", "", 0, Interval{Watts: 15000}))
	}
	r.refuses(curtailment("bms", "", 0, Interval{Watts: 15000}), Conflict, "the limit")
	r.ok(curtailment("admin", "", 0, Interval{Watts: 1}))
}

func TestALoweredCapRefusesNoJobAndKeepsTheStandingOne(t *testing.T) {
	r := newRig(t, 2)
	r.ok(Command{Curb: &Curb{Lowered: []Lowered{{Watts: 1}, {Scope: curtail.OnFeeder(1), Watts: 1}}}})
	r.ok(submission(16))
	r.ok(Command{SetCap: &SetCap{Watts: 30000}})
	r.ok(Command{Enrol: &NodeSpec{Name: "n3", Feeder: 1, Hardware: hardware}})
	if book := r.Book(); book.Cap != book.Floors() || book.Check() != nil {
		t.Errorf("the cap is %v, the floors %v: %v", book.Cap, book.Floors(), book.Check())
	}
	r.ok(Command{Curb: &Curb{Lowered: []Lowered{{}, {Scope: curtail.OnFeeder(1)}}}})
	if book := r.Book(); book.Cap != 30000 || book.Feeders[1].Cap != 0 || book.Lowered() {
		t.Errorf("afterwards the Book is %+v", book)
	}
	r.ok(Command{SetCap: &SetCap{Watts: 100, Sheds: true}})
	r.ok(submission(16))
	if book := r.Book(); book.InForce != book.Floors() || len(r.CapsUnderFloors()) != 1 {
		t.Errorf("under the floors the Book is %+v", book)
	}
}

func TestARankThatFailsAsItsGangIsShedCostsNoRetry(t *testing.T) {
	r := newRig(t, 2)
	c := submission(16)
	c.Submit.Spec.Preemptible = true
	id := r.ok(c).Job
	r.start(id, 1, 2)
	r.ok(Command{Curb: &Curb{Sheds: []Shed{{Job: id, Attempt: 1, Shedding: Shedding{At: r.now.Add(time.Minute), For: 7}}}}})
	r.want(id, Running, "")
	r.now = r.now.Add(time.Hour)
	r.end(id, 1, wire.TaskFailed, 1)
	r.end(id, 2, wire.TaskStopped, 143)
	r.want(id, Queued, "shed for curtailment 7")
}

func TestNoOtherJobIsShed(t *testing.T) {
	r := newRig(t, 2)
	id := r.ok(submission(16)).Job
	r.start(id, 1, 2)
	r.ok(Command{Curb: &Curb{Sheds: []Shed{{Job: id, Attempt: 1, Shedding: Shedding{At: 1}}}}})
	r.want(id, Running, "")
}

func TestAJobThatIsKilledOrShedEarlyByItsNodesIsQueuedAgain(t *testing.T) {
	for ahead, how := range map[time.Duration]wire.TaskState{0: wire.TaskFailed, time.Hour: wire.TaskStopped} {
		r := newRig(t, 2)
		c := submission(16)
		c.Submit.Spec.Preemptible = true
		id := r.ok(c).Job
		r.start(id, 1, 2)
		r.ok(Command{Curb: &Curb{Sheds: []Shed{{Job: id, Attempt: 1, Shedding: Shedding{At: r.now.Add(ahead), KillAt: r.now.Add(ahead), For: 7}}}}})
		r.now = r.now.Add(max(ahead-15*time.Second, 0))
		r.end(id, 1, how, 137)
		r.end(id, 2, wire.TaskFailed, 1)
		r.want(id, Queued, "shed for curtailment 7")
	}
}

func TestAWithdrawalEndsItsOrderOrIsRefused(t *testing.T) {
	r := newRig(t, 2)
	r.ok(curtailment("bms", "k", 5, Interval{Watts: 15000}))
	r.refuses(curtailment("bms", "unknown", 6), NotFound, "nothing was ended")
	r.refuses(curtailment("other", "k", 6), Forbidden, "not yours")
	r.refuses(curtailment("admin", "k", 5), Conflict, "no later revision")
	if r.ok(curtailment("admin", "k", 6)).Duplicate || r.Curtailments()[0].EndedBy != "admin" {
		t.Errorf("an operator's left %+v", r.Curtailments())
	}
	if !r.ok(curtailment("admin", "k", 6)).Duplicate {
		t.Error("its repeat is a new order")
	}
	r.ok(curtailment("bms", "k", 6))
	r.refuses(curtailment("bms", "k", 5, Interval{Watts: 15000}), Conflict, "later revision")
}
