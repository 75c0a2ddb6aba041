package history

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"splay/internal/daemon/archive"
	"splay/internal/power/curtail"
)

func TestAMeterThatSendsNothingIsAGap(t *testing.T) {
	r := newRig(t)
	r.draw(second, 900_000)
	r.ExpectMeters(r.now.time(), []string{"feed", "gone"})
	r.Meter("feed", r.now.time(), 50_000, Cap{InForce: 70_000}, 3*time.Second)
	r.draw(second, 900_000)
	r.ExpectMeters(r.now.time(), []string{"feed"})
	r.draw(minute, 900_000)
	report := must(r.reader().Report((midnight + 20*second).time(), (midnight + 50*second).time()))
	r.expect(report, "meter/feed", unmeasured, 0)
	if gaps := report.GetMeterGaps(); len(gaps) != 1 || gaps[0].GetLastedS() != 30 {
		t.Errorf("the gaps are %v", gaps)
	}
}

func TestACurtailmentThatHoldsAfterARestoreIsReported(t *testing.T) {
	for ended, want := range map[bool][]float64{true: {5, 10}, false: {30}} {
		r := newRig(t)
		r.order(700_000, 0, hour)
		backup := slices.Clone(r.orders)
		r.draw(5*second, 900_000)
		if ended {
			r.orders = slices.Clone(r.orders)
			r.orders[0].Course.Until = r.now.time()
		}
		r.draw(5*second, 900_000)
		r.kill(10 * second)
		r.orders, r.founded = backup, r.now.time()
		r.draw(10*second, 900_000)
		var due []float64
		for _, c := range must(r.reader().Report(midnight.time(), r.now.time())).GetCurtailments() {
			if c.GetFinding().GetCompliance() == exceeded {
				due = append(due, c.GetDueS())
			}
		}
		if !slices.Equal(due, want) {
			t.Errorf("with ended %v, it was missed for %v s, and not %v", ended, due, want)
		}
	}
}

func TestTheMostThatALimitDrewAllowsForARaiseInTheSameMinute(t *testing.T) {
	r := newRig(t)
	r.draw(second, 900_000)
	r.limits([]Load{{Scope: curtail.Scope{Limit: "feed"}, Cap: Cap{InForce: 6000}, Draw: 5900}})
	r.feed(30, 16_000)
	report := must(r.reader().Report((midnight + 10*second).time(), (midnight + 20*second).time()))
	if f := r.expect(report, "limit/feed", kept, 16_000); f.GetLimitW() == 6000 {
		t.Errorf("it found %v", f)
	}
}

func TestAnOrderThatTheLastReleaseStoredIsReportedAsItEnded(t *testing.T) {
	r := newRig(t)
	r.founded = (midnight - day).time()
	r.order(700_000, 0, hour)
	r.order(700_000, 10*second, hour)
	for _, order := range r.orders {
		r.store.Put(recordOf(order, 0))
	}
	must(0, r.store.Commit())
	r.draw(5*second, 900_000)
	r.orders = slices.Clone(r.orders)
	r.orders[0].Course.Until, r.orders[1].Course.Until = r.now.time(), r.now.time()
	r.store.Put(recordOf(r.orders[0], 0)) // that release leads as the first ends
	r.orders = r.orders[1:]
	r.draw(15*second, 900_000)
	if listed := r.report().GetCurtailments(); len(listed) != 1 || listed[0].GetDueS() != 5 {
		t.Errorf("it lists %v", listed)
	}
}

func TestLaterOrdersEraseNoMissedCurtailment(t *testing.T) {
	for _, held := range []bool{false, true} {
		streams := Streams()
		streams[slices.IndexFunc(streams, func(s archive.Stream) bool { return s.Name == curtailmentStream })].Bytes = 10_000
		r := rigOn(t, filepath.Join(t.TempDir(), "history"), streams)
		r.order(700_000, 0, 2*second)
		r.draw(5*second, 900_000)
		begins := day
		if held {
			begins = 6 * second
		}
		for range 100 {
			r.order(1e6, begins, begins+hour)
			r.step(tenth, 900_000)
		}
		r.store.Tell(r.now.time(), nil)
		report := must(r.reader().Report(midnight.time(), (midnight + 3*second).time()))
		if held { // its order had to make room, but not its readings
			r.expect(report, "curtailment/1", exceeded, 900_000)
		} else if listed := report.GetCurtailments(); len(listed) != 1 || listed[0].GetFinding().GetCompliance() != exceeded {
			t.Errorf("it lists %v", listed)
		}
	}
}
