package state

import (
	"slices"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/events"
	"splay/internal/power/curtail"
)

func TestAnEventIsOneOrderWhoeverGivesIt(t *testing.T) {
	r := newRig(t, 2)
	today, tomorrow := Interval{Watts: 15000, In: time.Hour, For: time.Hour}, Interval{Watts: 15000, In: 25 * time.Hour, For: time.Hour}
	r.ok(curtailment("bms", "k", 5, today))
	if !r.ok(curtailment("admin", "k", 5, today)).Duplicate {
		t.Error("an operator's copy is a new order")
	}
	r.refuses(curtailment("other", "k", 6, tomorrow), Forbidden, "not yours")
	r.refuses(curtailment("admin", "k", 4, tomorrow), Conflict, "later revision")
	r.ok(curtailment("admin", "k", 6, tomorrow))
	r.refuses(curtailment("bms", "k", 7), Forbidden, "not yours")
	r.refuses(curtailment("bms", "k", 7, today), Forbidden, "not yours")
	if all := r.Curtailments(); len(all) != 2 || !all[0].Course.Over(r.now) || all[1].Course.Over(r.now) {
		t.Errorf("got %+v", all)
	}
}

func TestOnlyAnEventMayEndMoreThanAYearAhead(t *testing.T) {
	r := newRig(t, 2)
	contract := Interval{Watts: 15000, Until: r.now.Add(2 * MaxAhead)}
	r.refuses(curtailment("bms", "k", 0, contract), Invalid, "a year ahead")
	r.ok(curtailment("bms", "k", 1, contract))
	if got := r.Curtailments()[0].Course.Until; got != contract.Until {
		t.Errorf("it ends at %v", got)
	}
}

func TestACancelledEventIsRecordedAsAnEnd(t *testing.T) {
	r := newRig(t, 2)
	r.ok(curtailment("bms", "k", 5, Interval{Watts: 15000, In: time.Hour}))
	r.ok(curtailment("bms", "k", 6))
	recorded := slices.Collect(r.Events().Find(events.Query{}))
	if !slices.ContainsFunc(recorded, func(e *events.Event) bool { return e.Kind == events.CurtailmentEnded && e.Subject == "1" }) {
		t.Errorf("none of %d events says so", len(recorded))
	}
}

func TestARevisionLeavesAnothersOrderStanding(t *testing.T) {
	for name, c := range map[string]struct {
		reviser   string
		elsewhere bool
	}{
		"automation, for another scope":  {"bms", true},
		"automation, for the same scope": {"bms", false},
		"an operator, for another scope": {"admin", true},
	} {
		r := newRig(t, 2)
		others := func(revision int64) Command {
			order := curtailment("other", "k", revision, Interval{Watts: 14000})
			order.Curtail.Scope.OnFeeder = c.elsewhere
			return order
		}
		r.ok(curtailment("bms", "k", 5, Interval{Watts: 15000}))
		r.ok(others(5))
		r.ok(curtailment(c.reviser, "k", 6, Interval{Watts: 16000}))
		if all := r.Curtailments(); len(all) != 3 || all[0].EndedBy != c.reviser || all[1].EndedBy != "" {
			t.Errorf("%s: got %+v", name, all)
		}
		r.ok(others(6))
		if all := r.Curtailments(); len(all) != 4 || all[1].EndedBy != "other" || all[2].EndedBy != "" {
			t.Errorf("%s: after the other's revision, got %+v", name, all)
		}
	}
}

// forFeeder gives an event for one feeder.
func forFeeder(feeder site.FeederID, by string, revision int64, intervals ...Interval) Command {
	order := curtailment(by, "k", revision, intervals...)
	order.Curtail.Scope = curtail.Scope{OnFeeder: true, Feeder: feeder}
	return order
}

// sharedEvent has one that two tokens have passed on, each for its feeder. standing lists the watts of those that have not been ended.
func sharedEvent(t *testing.T) (r *rig, standing func() []site.Watts) {
	r = newRig(t, 2)
	r.ok(forFeeder(0, "bms", 1, Interval{Watts: 10000}))
	r.ok(forFeeder(1, "other", 1, Interval{Watts: 10000}))
	return r, func() (watts []site.Watts) {
		for _, c := range r.Curtailments() {
			if c.EndedBy == "" {
				watts = append(watts, c.Course.Watts)
			}
		}
		return watts
	}
}

func TestAnOperatorRevisesASharedEventOneScopeAtATime(t *testing.T) {
	for _, second := range []int64{2, 3} {
		r, standing := sharedEvent(t)
		r.ok(forFeeder(0, "admin", 2, Interval{Watts: 9000}))
		r.ok(forFeeder(1, "admin", second, Interval{Watts: 8000}))
		if got := standing(); !slices.Equal(got, []site.Watts{9000, 8000}) {
			t.Errorf("after revision %d, %v stand", second, got)
		}
	}
}

func TestAnOperatorsWithdrawalIsNoRepeatOfAnothersForOneScope(t *testing.T) {
	r, standing := sharedEvent(t)
	r.ok(forFeeder(0, "bms", 2))
	if result := r.ok(forFeeder(0, "admin", 2)); result.Duplicate || len(standing()) > 0 {
		t.Errorf("got %+v, and %v stand", result, standing())
	}
	r, _ = sharedEvent(t)
	r.ok(forFeeder(0, "bms", 2))
	r.ok(forFeeder(1, "other", 2))
	if !r.ok(forFeeder(0, "admin", 2)).Duplicate {
		t.Error("one that ended nothing is not called a repeat")
	}
}

func TestAWithdrawalEndsItsGiversOrderThoughItNamesAnothersScope(t *testing.T) {
	for _, givers := range [][]string{{"bms", "other"}, {"other", "bms"}} {
		r, standing := sharedEvent(t)
		for i, by := range givers {
			if result := r.ok(forFeeder(0, by, 2)); result.Duplicate || len(standing()) != 1-i {
				t.Errorf("of %v, %s got %+v, and %v stand", givers, by, result, standing())
			}
			if !r.ok(forFeeder(0, by, 2)).Duplicate {
				t.Errorf("of %v, the repeat of %s is a new order", givers, by)
			}
		}
	}
}

func TestAnIntervalThatHasRunOutStopsNoWithdrawal(t *testing.T) {
	r := newRig(t, 2)
	r.ok(forFeeder(0, "bms", 1, Interval{Watts: 10000, For: time.Minute}, Interval{Watts: 9000, In: time.Minute}))
	r.now = r.now.Add(2 * time.Minute)
	r.ok(forFeeder(0, "bms", 2))
	r.ok(forFeeder(0, "admin", 2))
}
