package history

import (
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"slices"
	"testing"
	"time"

	pb "splay/api/splayv1"
	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/daemon/archive"
	"splay/internal/power/corridor"
	"splay/internal/power/curtail"
)

func TestAnElectionHidesNoSwingAndNoUseOfTheRating(t *testing.T) {
	r := newRig(t)
	r.sample.Limits = []corridor.Limit{{Window: time.Minute, Watts: 30_000}, {Window: time.Second, Watts: 30_000}}
	r.sample.Cap.Surge = site.Surge{Ratio: 1.2, Duration: 10 * time.Second}
	r.draw(10*second+2*tenth, 1_100_000)
	r.kill(2 * second)
	r.draw(10*second+tenth, 1_150_000)
	report := r.report()
	r.expect(report, "swing/60s", exceeded, 50_000)
	r.expect(report, "swing/1s", kept, 0)
	r.expect(report, "rating/site", exceeded, 250_000)
	if f := r.expect(report, Site, kept, 1_150_000); f.GetLimitW() != 1_200_000 || len(report.GetGaps()) != 1 {
		t.Errorf("it found %v, with the gaps %v", f, report.GetGaps())
	}
}

func TestSilentNodesAreNeitherASwingNorProofOfNone(t *testing.T) {
	r := newRig(t)
	r.sample.Limits = []corridor.Limit{{Window: time.Minute, Watts: 50_000}, {Window: 10 * time.Second, FromHz: 0.2, ToHz: 1, Watts: 20_000}}
	for range 10 {
		r.silent = 0
		r.draw(second, 900_000)
		r.silent = 40
		r.draw(second, 540_000)
	}
	report := r.report()
	r.expect(report, "swing/60s", unproven, 0)
	r.expect(report, "band/0.2-1Hz/10s", unproven, 0)
	if f := r.expect(report, Site, unproven, 900_000); f.GetLowW() != 900_000 || f.GetMeanW() != 900_000 || f.GetSilentNodes() != 40 {
		t.Errorf("it found %v", f)
	}
}

func TestANodeThatStaysSilentTakesNothingOffASwingOrAnAmplitude(t *testing.T) {
	r := newRig(t)
	r.silent = 5
	r.sample.Limits = []corridor.Limit{{Window: 20 * time.Second, FromHz: 0.2, ToHz: 1, Watts: 20_000}, {Window: 20 * time.Second, FromHz: 2, ToHz: 3, Watts: 20_000}}
	for i := range 600 {
		if i == 300 {
			r.now += 2 * second
		}
		r.step(tenth, site.Watts(800_000+25_000*math.Sin(2*math.Pi*float64(i)/20)))
	}
	report := r.report()
	r.expect(report, "swing/60s", pb.Compliance_COMPLIANCE_NO_LIMIT, 50_000)
	r.expect(report, "band/2-3Hz/20s", unproven, 0)
	if f := r.expect(report, "band/0.2-1Hz/20s", exceeded, 25_000); f.GetMeasuredS() != 20 {
		t.Errorf("only 20 s of windows have no gap, and it found %v", f)
	}
}

func TestACutIsJudgedFromItsOrder(t *testing.T) {
	r := newRig(t)
	r.draw(second, 900_000)
	r.sample.Cap.Ordered = 700_000
	r.draw(5*second, 900_000)
	r.sample.Cap.InForce = 700_000
	r.draw(second, 690_000)
	report := r.report()
	r.expect(report, Site, kept, 690_000)
	if f := r.expect(report, "ordered/site", exceeded, 900_000); f.GetOverS() != 5 {
		t.Errorf("it found %v", f)
	}
}

func (r *rig) order(watts site.Watts, by, until millis) {
	course := curtail.Course{Watts: watts, By: (midnight + by).time(), Until: (midnight + until).time()}
	r.orders = append(r.orders, state.Curtailment{ID: uint64(1 + len(r.orders)), Ordered: r.now.time(), Course: course})
}

func TestEachCurtailmentIsJudgedAgainstItsTarget(t *testing.T) {
	r := newRig(t)
	r.order(700_000, 10*second, 20*second)
	r.order(699_999, 20*second, 30*second)
	r.order(700_000, 30*second, 45*second)
	r.order(700_000, 45*second, 48*second)
	r.order(700_000, 55*second, hour)
	r.order(700_000, hour, 2*hour)
	r.draw(10*second-tenth, 900_000)
	r.draw(30*second, 700_000)
	r.kill(10 * second)
	r.draw(10*second, 700_000)
	r.orders = slices.Clone(r.orders)
	r.orders[4].Course.Until = r.now.time()
	r.draw(10*second, 900_000)
	// A restored cluster gives out the first id again.
	r.kill(10 * second)
	r.orders = nil
	r.order(600_000, 85*second, 88*second)
	r.draw(10*second, 900_000)

	var outcomes []pb.Compliance
	for _, c := range r.report().GetCurtailments() {
		outcomes = append(outcomes, c.GetFinding().GetCompliance())
	}
	if want := []pb.Compliance{kept, exceeded, unproven, unmeasured, kept, exceeded}; !slices.Equal(outcomes, want) {
		t.Errorf("got %v, and want %v", outcomes, want)
	}
}

func TestAClockThatIsSetBackLosesNothingAndIsReported(t *testing.T) {
	r := newRig(t)
	r.draw(20*second, 900_000)
	r.draw(second, 1_100_000)
	r.draw(20*second, 900_000)
	r.Follow()
	r.now -= 30 * second
	r.draw(50*second, 500_000)
	report := r.report()
	r.expect(report, "swing/60s", pb.Compliance_COMPLIANCE_NO_LIMIT, 200_000)
	f := r.expect(report, Site, exceeded, 1_100_000)
	if len(report.GetOverlaps()) != 1 || report.GetOverlaps()[0].GetLastedS() != 29.9 || len(report.GetGaps()) > 0 || f.GetMeasuredS() > 61 {
		t.Errorf("it reports %v", report)
	}
}

func manyLimits() []Load {
	loads := make([]Load, 12_000)
	for i := range loads {
		loads[i] = Load{Scope: curtail.Scope{Limit: fmt.Sprint("pdu", i)}, Cap: Cap{InForce: 50_000}, Draw: site.Watts(30_000 + i)}
	}
	return loads
}

func TestOneSecondOverOneOfTheMostLimitsOutlivesItsLeader(t *testing.T) {
	r, loads := newRig(t), manyLimits()
	for i := range 8 {
		loads[7777].Draw = 40_000
		if i == 5 {
			loads[7777].Draw = 50_001
		}
		r.draw(second, 900_000)
		r.limits(loads)
	}
	r.kill(2 * day)
	report := r.report()
	r.expect(report, "limit/pdu7777", exceeded, 50_001)
	if all := report.GetExcursions(); len(all) != 1 || millisAt(all[0].GetTo()) != midnight+6*second || all[0].GetLastedS() != 1 {
		t.Errorf("the excursions are %v", all)
	}
	h := must(r.reader().Read(Query{Series: "limit/pdu7777", From: midnight.time(), To: r.now.time()}))
	if len(h.GetPoints()) != 1 || h.GetPoints()[0].GetLowW() != 40_000 || h.GetPoints()[0].GetHighW() != 50_001 {
		t.Errorf("its history is %v", h)
	}
}

func TestTooManyExcursionsAreJoinedAndNoneIsDropped(t *testing.T) {
	r, loads := newRig(t), manyLimits()[:3000]
	for i := range 31 {
		for k := range loads {
			loads[k].Draw = site.Watts(49_999 + i%3)
		}
		r.draw(second, 900_000)
		r.limits(loads)
	}
	rows, lasted := r.report().GetExcursions(), 0.0
	for _, row := range rows {
		lasted += row.GetLastedS()
	}
	if len(rows) > mostRows || lasted != 30_000 {
		t.Errorf("%d rows have %v s of excursions", len(rows), lasted)
	}
}

func TestAMeterThatFloodsMakesNoHugePage(t *testing.T) {
	r := newRig(t)
	r.draw(second, 900_000)
	for i := range 100_000 {
		r.Meter("feed", r.now.time(), site.Watts(i), Cap{InForce: 1e6}, time.Second)
	}
	r.expect(r.report(), "meter/feed", kept, 99_999)
	for page, err := range r.store.Scan(archive.Range{Stream: "meters/readings", To: archive.End}, nil) {
		if err != nil || len(page.Value) > 2*mostReadingBytes {
			t.Errorf("a page has %d bytes: %v", len(page.Value), err)
		}
	}
}

func TestWhereSamplesHaveBeenDroppedTheirExtremesRemain(t *testing.T) {
	streams := Streams()
	streams[slices.IndexFunc(streams, func(s archive.Stream) bool { return s.Name == "site/readings" })].Bytes = 2000
	r := rigOn(t, filepath.Join(t.TempDir(), "history"), streams)
	r.draw(30*second, 900_000)
	r.draw(tenth, 1_100_000)
	r.draw(5*minute, 900_000)
	q := Query{Series: Site, From: (midnight + 20*second).time(), To: (midnight + 40*second).time()}
	report := must(r.reader().Report(q.From, q.To))
	r.expect(report, Site, exceeded, 1_100_000)
	if h := must(r.reader().Read(q)); h.GetStepS() != 60 || h.GetPoints()[0].GetHighW() != 1_100_000 || len(report.GetGaps()) > 0 {
		t.Errorf("the history is %v, and the report's gaps are %v", h, report.GetGaps())
	}
	q.Samples = true
	if _, err := r.reader().Read(q); !errors.Is(err, ErrNotKept) {
		t.Errorf("asking for the samples gave %v", err)
	}
}

// BenchmarkASecondOfTheLargestSite is what the leader spends on 512 feeders, 12,000 limits and the longest windows.
func BenchmarkASecondOfTheLargestSite(b *testing.B) {
	r, loads := newRig(b), manyLimits()
	for i := range corridor.MaxLimits {
		r.sample.Limits = append(r.sample.Limits, corridor.Limit{Window: corridor.LongestWindow - time.Duration(i)*time.Minute/2, ToHz: float64(i % 2), Watts: 1e6})
	}
	for i := range 512 {
		r.sample.Feeders = append(r.sample.Feeders, Load{Scope: curtail.OnFeeder(site.FeederID(i)), Draw: 1000, Nodes: 100})
	}
	for b.Loop() {
		for range 10 {
			r.now += tenth
			r.sample.At = r.now.time()
			r.Lead(r.sample.At, 0, nil)
			r.Sample(&r.sample)
		}
		r.limits(loads)
	}
}
