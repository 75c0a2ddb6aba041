package history

import (
	"slices"
	"strings"
	"testing"
	"time"

	pb "splay/api/splayv1"
	"splay/internal/base/site"
	"splay/internal/power/corridor"
	"splay/internal/power/curtail"
)

func TestWhatWasNotMeasuredProvesNothingEitherWay(t *testing.T) {
	for name, load := range map[string]Load{
		"a base that was lately unused": {Draw: 110_000, Unused: 20_000},
		"a meter's other load":          {Draw: 90_000, Other: 20_000},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			load.Scope.Limit, load.Cap.InForce = "feed", 100_000
			r.draw(second, 900_000)
			r.limits([]Load{load})
			r.expect(r.report(), "limit/feed", unproven, 90_000)
		})
	}
}

func TestSensorsThatFailMakeNoSwing(t *testing.T) {
	r := newRig(t)
	r.sample.Limits = []corridor.Limit{{Window: time.Minute, Watts: 1000}, {Window: 10 * time.Second, FromHz: 0.2, ToHz: 1, Watts: 1000}}
	for i := range 200 {
		r.now += tenth
		unread := site.Watts(i / 10 % 2)
		r.sample.At, r.sample.Feeders = r.now.time(), []Load{{Scope: curtail.OnFeeder(0), Nodes: 100, Draw: 900_000 - 8000*unread, Unheard: 9000 * unread}}
		r.Lead(r.sample.At, 0, nil)
		r.Sample(&r.sample)
	}
	r.expect(r.report(), "swing/60s", unproven, 0)
	r.expect(r.report(), "band/0.2-1Hz/10s", unproven, 0)
}

func TestACurtailmentOfALimitAnswersToItsMeterAndToItsGaps(t *testing.T) {
	for _, c := range []struct {
		meter  site.Watts
		missed int
		want   pb.Compliance
	}{{60_000, -1, kept}, {60_001, -1, exceeded}, {60_000, 5, unproven}} {
		r := newRig(t)
		r.order(60_000, 2*second, 8*second)
		r.orders[0].Scope.Limit = "feed"
		for i := range 10 {
			r.draw(second, 900_000)
			r.Meter("feed", r.now.time(), c.meter, Cap{InForce: 70_000}, 3*time.Second)
			if i != c.missed {
				r.limits([]Load{{Scope: r.orders[0].Scope, Draw: 50_000}})
			}
		}
		if got := r.report().GetCurtailments()[0].GetFinding(); got.GetCompliance() != c.want {
			t.Errorf("%+v gave %v", c, got)
		}
	}
}

func TestAMetersGapsAreListedAndTheEndsOfAPeriodAreNone(t *testing.T) {
	r := newRig(t)
	for i := range 20 {
		r.draw(10*second, 900_000)
		if i != 8 {
			r.Meter("feed", r.now.time(), 50_000, Cap{InForce: 70_000}, 15*time.Second)
		}
	}
	gaps := must(r.reader().Report((midnight + 15*second).time(), (midnight + 175*second).time())).GetMeterGaps()
	if len(gaps) != 1 || millisAt(gaps[0].GetFrom()) != midnight+80*second || gaps[0].GetLastedS() != 20 {
		t.Errorf("the gaps are %v", gaps)
	}
}

func TestAReportSaysItselfThatItIsStaleOrWidened(t *testing.T) {
	r := newRig(t)
	for range 180 {
		r.draw(second, 900_000)
		r.limits([]Load{{Scope: curtail.Scope{Limit: "feed"}, Draw: 50_000}})
	}
	for from, widened := range map[millis]bool{minute: false, 90 * second: true} {
		report := must(r.reader().Report((midnight + from).time(), (midnight + 2*minute).time()))
		if summary := strings.Join(Summary(report), " "); strings.Contains(summary, "outside the period") != widened {
			t.Errorf("from %v on it says: %s", from.duration(), summary)
		}
		report.StaleReason = "it is cut off"
		if !strings.Contains(must(r.reader().CSV(report)), "it is cut off") || !strings.Contains(must(r.reader().HTML(report)), "it is cut off") {
			t.Error("a stale report does not say so")
		}
	}
}

func TestTheLastLeadersSamplesCountEvenIfTheyComeLate(t *testing.T) {
	r := newRig(t)
	r.draw(5*second, 900_000)
	r.kill(2 * second)
	r.diskPatience = 0
	r.draw(second, 800_000)
	for !slices.ContainsFunc(r.window.samples, func(s reading) bool { return s.value == 900_000 }) && len(r.inherited) == 0 {
		time.Sleep(time.Millisecond)
	}
	r.draw(second, 800_000)
	r.expect(r.report(), "swing/60s", pb.Compliance_COMPLIANCE_NO_LIMIT, 100_000)
}
