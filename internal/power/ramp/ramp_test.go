package ramp

import (
	"math"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/level"
	"splay/internal/power/wire"
)

var hardware = site.Hardware{Accelerators: 10, Peak: 2000, Floor: 600, Idle: 300}

const (
	span  = 10 * 1400.0 // of one job
	start = site.Time(time.Hour)
)

func job(id, accelerators int) Job {
	return Job{ID: site.JobID(id), Accelerators: accelerators, Hardware: &hardware}
}

// running returns a governor of jobs that have run for long.
func running(jobs int) *Governor {
	g := New()
	for id := range jobs {
		g.Started(start.Add(-time.Hour/2), job(id, 10))
	}
	return g
}

// seen is the summary of jobs whose swing was seen to be a part of their span, and
// that have drawn so much for a minute.
func seen(jobs int, part float64, draw site.Watts) level.Summary {
	squares := float64(jobs) * span * span
	return level.Summary{
		Running: site.Watts(jobs) * 10 * hardware.Peak, Swings: site.Watts(float64(jobs) * span * part),
		Squares: squares * part * part, Spans: squares, StartSquares: squares,
		Expected: draw, Lowest: draw, Highest: draw,
	}
}

// fill admits jobs as fast as they fit, and returns how many run after each second.
// They draw what they are admitted at.
func fill(t *testing.T, swing float64, seconds int) []int {
	t.Helper()
	g, jobs := New(), 0
	counts, draws := []int{}, []site.Watts{0}
	for tick := range seconds * 10 {
		now := start.Add(time.Duration(tick) * 100 * time.Millisecond)
		draws = append(draws, site.Watts(float64(jobs)*10*(g.entry()*float64(hardware.Peak)-float64(hardware.Idle))))
		summary := seen(jobs, swing, draws[len(draws)-1])
		summary.Lowest, summary.Fixed = max(draws[max(len(draws)-601, 0)], 1), -site.Watts(jobs)*10*hardware.Idle
		g.Observe(&wire.Telemetry{At: now, Draw: summary.Expected, Level: summary})
		for g.Fits(now, job(jobs, 10)) {
			g.Started(now, job(jobs, 10))
			jobs++
		}
		if tick%10 == 0 {
			counts = append(counts, jobs)
		}
	}
	return counts
}

// calm returns a governor that has seen its jobs draw 15 kW each for a minute.
func calm(jobs int) *Governor {
	g := running(jobs)
	g.Observe(&wire.Telemetry{At: start, Draw: site.Watts(jobs) * 15_000, Level: seen(jobs, 1, site.Watts(jobs)*15_000)})
	return g
}

func TestJobsThatHardlySwingAreAdmittedAtFullDraw(t *testing.T) {
	counts := fill(t, 0.05, 1200)
	for second := 60; second < len(counts); second++ {
		rise := float64(counts[second]-counts[second-60]) * 10 * float64(hardware.Peak-hardware.Idle)
		if unit := span * math.Sqrt(float64(counts[second])); rise > 2.5*unit {
			t.Fatalf("the minute to %d s added %.2f U", second, rise/unit)
		}
	}
	if last := counts[len(counts)-1]; last < 250 {
		t.Errorf("only %d jobs run after 20 minutes", last)
	}
}

func TestJobsThatSwingWidelyAreAdmittedSooner(t *testing.T) {
	gentle, wide := fill(t, 0.05, 600), fill(t, 1, 600)
	if wide[599] < 4*gentle[599] {
		t.Errorf("%d wide and %d gentle jobs run after 10 minutes", wide[599], gentle[599])
	}
}

func TestAFewJobsStartAtOnce(t *testing.T) {
	if got := fill(t, 1, 1)[0]; got != 5 {
		t.Errorf("%d jobs started at once on an empty site, want 5", got)
	}
}

func TestAJobThatEndsMakesRoomForAnother(t *testing.T) {
	g := running(1000)
	for i := range 3000 {
		now := start.Add(time.Duration(i) * 20 * time.Millisecond)
		g.Observe(&wire.Telemetry{At: now, Draw: 15e6, Level: seen(1000, 1, 15e6)})
		g.Ended(now, site.JobID(i))
		if !g.Fits(now, job(1000+i, 10)) {
			t.Fatalf("replacement %d does not fit", i)
		}
		g.Started(now, job(1000+i, 10))
	}
}

func TestManyJobsThatEndTogetherAreReplacedOnTheRamp(t *testing.T) {
	g := calm(1000)
	for id := range 500 {
		g.Ended(start, site.JobID(id))
	}
	started := 0
	for ; g.Fits(start, job(1000+started, 10)); started++ {
		g.Started(start, job(1000+started, 10))
	}
	if started == 0 || started > 10 {
		t.Errorf("%d jobs started at once", started)
	}
}

func TestAGiantStartsOnACalmSite(t *testing.T) {
	if !calm(1000).Fits(start, job(1000, 4096)) {
		t.Error("the giant does not fit")
	}
}

func TestNoJobStartsOnTopOfARiseThatHasUsedTheBudget(t *testing.T) {
	for lowest, fits := range map[site.Watts]bool{9e6: true, 7.8e6: false} { // 3 U is 1.33 MW
		g, summary := running(1000), seen(1000, 1, 9e6)
		g.Started(start.Add(-time.Second), job(1000, 1))
		summary.Lowest = lowest
		g.Observe(&wire.Telemetry{At: start, Draw: 9e6, Level: summary})
		if g.Fits(start, job(1001, 10)) != fits {
			t.Errorf("with the minute's lowest draw at %v, the job fits: %v", lowest, !fits)
		}
	}
}

func TestTheOperatorsBudgetSetsThePace(t *testing.T) {
	started := func(budget site.Watts) (jobs int) {
		g := New()
		g.SetPolicy(Policy{Budget: budget, Ballast: true})
		g.Observe(&wire.Telemetry{At: start, Level: level.Summary{Lowest: 1}})
		for now := start; now < start.Add(5*time.Second); now = now.Add(100 * time.Millisecond) {
			for ; jobs < 200 && g.Fits(now, job(jobs, 10)); jobs++ {
				g.Started(now, job(jobs, 10))
			}
		}
		return jobs
	}
	if tight, loose := started(30_000), started(4e6); tight > 4 || loose != 200 {
		t.Errorf("%d jobs start under a tight budget, and %d under a loose one", tight, loose)
	}
}

func TestTheFeedersPartsAddUpToTheBudget(t *testing.T) {
	g := running(300)
	for feeder, jobs := range []int{200, 100, 0} {
		g.Observe(&wire.Telemetry{Feeder: site.FeederID(feeder), At: start, Level: seen(jobs, 1, 1e6)})
	}
	s := g.Steering(start, 3, 1e7)
	if sum := s[0].Part + s[1].Part + s[2].Part; sum > 1 || sum < 0.999 || s[0].Part < 0.66 || s[2].Part == 0 {
		t.Errorf("the parts are %v, %v and %v", s[0].Part, s[1].Part, s[2].Part)
	}
}

// wobbling has two feeders report a wobble of 50 kW for some seconds, and returns the advice.
func wobbling(g *Governor, from site.Time, seconds int, opposed bool, told float64) level.Steering {
	for tick := range seconds * 10 {
		for feeder := range 2 {
			summary := seen(500, 1, 7e6)
			summary.Deviation, summary.Reach, summary.Apart = site.Watts(50e3*math.Sin(float64(tick)*math.Pi/20)), 50e3, told
			if opposed && feeder == 1 {
				summary.Deviation = -summary.Deviation
			}
			at := from.Add(time.Duration(tick) * 100 * time.Millisecond)
			g.Observe(&wire.Telemetry{Feeder: site.FeederID(feeder), At: at, Draw: 7e6 + summary.Deviation, Level: summary})
		}
	}
	return g.Steering(from, 2, 2e7)[0]
}

func TestFeedersWhoseExtremesDoNotCoincideGetAWiderBand(t *testing.T) {
	together, opposed := wobbling(running(1000), start, 90, false, 0).Apart, wobbling(running(1000), start, 90, true, 0).Apart
	if together > 0.05 || opposed < 0.9 {
		t.Errorf("%v of their wobbles cancels if they coincide, and %v if not", together, opposed)
	}
}

func TestFeedersThatFallIntoStepLoseTheirWiderBandAtOnce(t *testing.T) {
	g := running(1000)
	wobbling(g, start, 90, true, 0)
	if apart := wobbling(g, start.Add(90*time.Second), 2, false, 0.9).Apart; apart > 0.05 {
		t.Errorf("after half a cycle in step, %v of their wobbles is still taken to cancel", apart)
	}
}

func TestANewLeaderNarrowsNoBandAtOnce(t *testing.T) {
	if apart := wobbling(running(1000), start, 2, true, 0.6).Apart; apart < 0.59 || apart > 0.65 {
		t.Errorf("the last leader said that 0.6 of the wobbles cancels, and the new one says %v", apart)
	}
}

func TestASiteWithNoNodesYetNeedsNoSteering(t *testing.T) {
	if steering := New().Steering(1, 0, 1000); len(steering) != 0 {
		t.Errorf("got %+v", steering)
	}
}

func TestTelemetryThatOvertakesOlderTelemetryLeavesEachFeederItsPart(t *testing.T) {
	g := running(200)
	for tick := range 30 {
		for feeder, lag := range []time.Duration{0, 1500 * time.Millisecond, 0, 1500 * time.Millisecond} {
			at := start.Add(time.Duration(tick)*100*time.Millisecond - lag)
			g.Observe(&wire.Telemetry{Feeder: site.FeederID(feeder / 2), At: at, Level: seen(100, 1, 1e6)})
			for _, s := range g.Steering(start, 2, 1e7) {
				if math.Abs(s.Part-0.5) > 0.01 {
					t.Fatalf("a feeder has %v of the budget", s.Part)
				}
			}
		}
	}
}

func TestAFeederThatChangesAllocatorsWidensNoBand(t *testing.T) {
	const feeders = 4
	g, now := running(100*feeders), start
	report := func(feeder site.FeederID, from site.ControllerID) {
		g.Observe(&wire.Telemetry{From: from, Feeder: feeder, At: now, Nodes: 100, Draw: 1e6, Level: seen(100, 1, 1e6)})
	}
	for ; now < start.Add(time.Minute); now = now.Add(100 * time.Millisecond) {
		for feeder := range site.FeederID(feeders) {
			report(feeder, 1)
		}
	}
	before := g.Steering(now, feeders, 1e7)[1]
	report(0, 2)
	if s := g.Steering(now, feeders, 1e7)[1]; s.Apart != before.Apart || s.Squares != before.Squares || s.Part != before.Part {
		t.Errorf("another feeder's advice went from %+v to %+v", before, s)
	}
}
