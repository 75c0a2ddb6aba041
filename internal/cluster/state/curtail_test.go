package state

import (
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/lease"
)

func curtailing(by string, c Curtail) Command { return Command{By: by, Curtail: &c} }

func TestARepeatedCurtailmentIsOneEvenAfterItsEndAndARestore(t *testing.T) {
	r := newRig(t, 4)
	order := Curtail{Watts: 30_000, In: time.Minute, For: time.Hour, Key: "k"}
	id := r.ok(curtailing("grid", order)).Curtailment
	r.ok(Command{By: "grid", EndCurtailment: &EndCurtailment{ID: id}})
	r.State = must(Decode(r.Backup(1)))
	r.SkipAhead(r.now)
	order.Skew = time.Minute // by way of another controller
	if again := r.ok(curtailing("grid", order)); !again.Duplicate || again.Curtailment != id || !r.Curtailment(id).Cut.Over(r.now) {
		t.Errorf("the repeat gave %+v, and left %+v", again, r.Curtailments())
	}
	if other := r.ok(curtailing("building", order)); other.Duplicate || other.Curtailment < 1e9 {
		t.Errorf("another's order with the same key gave %+v, which the lost cluster may have given too", other)
	}
	order.Watts++
	r.refuses(curtailing("grid", order), Conflict, "already names curtailment 1")
}

func TestOnlyItsOrdererOrAnOperatorEndsACurtailment(t *testing.T) {
	r := newRig(t, 4)
	grid, operators := r.ok(curtailing("grid", Curtail{Watts: 1})).Curtailment, r.ok(curtailing("grid", Curtail{Watts: 1, Operator: true})).Curtailment
	r.refuses(Command{By: "building", EndCurtailment: &EndCurtailment{ID: grid}}, Forbidden, "not yours")
	r.refuses(Command{By: "grid", EndCurtailment: &EndCurtailment{ID: operators}}, Forbidden, "not yours")
	r.refuses(Command{By: "grid", EndCurtailment: &EndCurtailment{ID: 9}}, NotFound, "no curtailment 9")
	r.ok(Command{By: "ada", EndCurtailment: &EndCurtailment{ID: grid, Operator: true}})
	if c, _ := r.Curtailing(r.now, time.Hour); c.ID != operators || r.Curtailment(grid).EndedBy != "ada" {
		t.Errorf("%+v", r.Curtailments())
	}
}

func TestAFloodOfCurtailmentsPushesOutNobodyElses(t *testing.T) {
	r := newRig(t, 4)
	kept := r.ok(curtailing("building", Curtail{Watts: 1, For: time.Second})).Curtailment
	for range 2 * OwnCurtailments {
		r.ok(curtailing("grid", Curtail{Watts: 1, For: time.Second}))
	}
	for range OwnCurtailments {
		r.ok(curtailing("grid", Curtail{Watts: 1}))
	}
	r.refuses(curtailing("grid", Curtail{Watts: 1}), Conflict, "the limit")
	if r.ok(curtailing("building", Curtail{Watts: 1})); r.Curtailment(kept) == nil || len(r.Curtailments()) != OwnCurtailments+2 {
		t.Errorf("%d are kept, and of the first %+v", len(r.Curtailments()), r.Curtailment(kept))
	}
}

func TestACurtailmentCoversItsDatesByBothClocks(t *testing.T) {
	r := newRig(t, 4)
	start, end := r.now.Add(time.Hour), r.now.Add(2*time.Hour)
	for skew, want := range map[time.Duration]lease.Cut{
		time.Minute:  {Watts: 1, Start: start, End: end.Add(time.Minute)},
		-time.Minute: {Watts: 1, Start: start.Add(-time.Minute), End: end},
	} {
		for _, order := range []Curtail{{Watts: 1, Start: start, End: end, Skew: skew}, {Watts: 1, Start: start, For: time.Hour, Skew: skew}} {
			if got := r.Curtailment(r.ok(curtailing("grid", order)).Curtailment).Cut; got != want {
				t.Errorf("%+v gave %+v, want %+v", order, got, want)
			}
		}
	}
	r.refuses(curtailing("grid", Curtail{Watts: 1, End: r.now}), Invalid, "passed")
	r.refuses(curtailing("grid", Curtail{Watts: 1, Start: end, End: start}), Invalid, "not after the start")
	r.refuses(curtailing("grid", Curtail{Watts: 1, Ramp: time.Hour, For: time.Minute}), Invalid, "never reach")
}

func TestACutUnderTheFloorsRefusesNoJobAndNoNode(t *testing.T) {
	r := newRig(t, 4)
	r.ok(Command{Curb: &lease.Curb{Watts: 10_000}})
	job := r.ok(submission(32)).Job
	r.ok(Command{Misfits: []site.JobID{job}})
	r.ok(Command{Enrol: &NodeSpec{Name: "late", Hardware: hardware}})
	book := r.Book()
	if r.want(job, Queued, ""); r.Powerable() != 0 || book.InForce != 24_000 || book.Unshed(10_000) != 14_000 || book.Check() != nil {
		t.Errorf("%d accelerators can be powered under %+v", r.Powerable(), book)
	}
	r.refuses(Command{SetCap: &SetCap{Watts: 10_000}}, NeverFits, "floors")
}

func TestTheOtherLoadIsTheMostUntilTheLeaderSaysLessAndAfterARestore(t *testing.T) {
	r := newRig(t, 4)
	target := func(want site.Watts) {
		if t.Helper(); r.Book().Target() != want {
			t.Errorf("the target is %v, want %v", r.Book().Target(), want)
		}
	}
	r.refuses(Command{SetMeter: &Meter{Most: 48_000, Patience: time.Minute}}, NeverFits, "other load alone")
	r.ok(Command{SetMeter: &Meter{Most: 8000, Least: 1000, Patience: time.Minute}})
	target(40_000)
	r.ok(Command{Other: new(site.Watts(0))})
	target(47_000)
	r.ok(Command{Curb: &lease.Curb{Watts: 30_000}})
	target(29_000)
	r.SkipAhead(r.now)
	target(22_000)
	r.ok(Command{SetMeter: &Meter{}})
	r.ok(Command{Other: new(site.Watts(5000))}) // it was on its way
	target(30_000)
}
