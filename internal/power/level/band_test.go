package level

import (
	"math"
	"testing"
	"time"

	"splay/internal/base/site"
)

// swing runs the bench, and returns the highest less the lowest draw in the worst minute.
func (b *bench) swing(d time.Duration) (worst site.Watts) {
	var draws []site.Watts
	for range d / time.Second {
		draw, _ := b.draw()
		for _, earlier := range draws[max(len(draws)-60, 0):] {
			worst = max(worst, draw-earlier, earlier-draw)
		}
		draws = append(draws, draw)
		b.run(time.Second)
	}
	return worst
}

func TestTheDrawRisesByTheBudgetInAMinute(t *testing.T) {
	b := newBench(t, 2000, computing(), resting())
	b.feeder.Steer(b.now, Steering{Limit: 60_000})
	b.run(90 * time.Second)
	b.become(0, computing())
	b.run(time.Second)
	if got := b.swing(3 * time.Minute); got < 45_000 || got > 60_000 {
		t.Errorf("the draw rose by %v in a minute, with a budget of 60 kW", got)
	}
}

func TestBallastFillsAFallAndIsLetDownWithinTheBudget(t *testing.T) {
	b := newBench(t, 1800, computing(), computing())
	b.hw.Ballast = true
	b.feeder.Steer(b.now, Steering{Limit: 100_000, Ballast: true})
	b.run(90 * time.Second)
	before, burnt := b.draw()
	if burnt != 0 {
		t.Fatalf("%v are burnt on a steady feeder", burnt)
	}
	b.become(0, resting())
	b.run(time.Second)
	if after, _ := b.draw(); before-after > 100_000 {
		t.Errorf("the draw fell from %v to %v", before, after)
	}
	if got := b.swing(8 * time.Minute); got > 100_000 {
		t.Errorf("the ballast came down by %v in a minute", got)
	}
	if _, burnt := b.draw(); burnt != 0 {
		t.Errorf("%v are still burnt after eight minutes", burnt)
	}
}

func TestWattsMoveToOtherJobsBeforeAnyAreBurnt(t *testing.T) {
	b := newBench(t, 1400, computing(), computing())
	b.hw.Ballast = true
	b.feeder.Steer(b.now, Steering{Limit: 60_000, Ballast: true})
	b.run(90 * time.Second)
	b.become(30, resting()) // 90 kW less, which the other thirty can take
	b.run(3 * time.Second)
	if draw, burnt := b.draw(); burnt != 0 || draw < 540_000 {
		t.Errorf("the feeder draws %v, of which %v are burnt", draw, burnt)
	}
}

func TestNothingIsBurntIfTheOperatorSaysSo(t *testing.T) {
	b := newBench(t, 1800, computing())
	b.hw.Ballast = true
	b.feeder.Steer(b.now, Steering{Limit: 50_000})
	b.run(90 * time.Second)
	b.become(0, resting())
	b.run(5 * time.Second)
	if _, burnt := b.draw(); burnt != 0 {
		t.Errorf("%v are burnt", burnt)
	}
	b.become(0, computing())
	b.run(10 * time.Second)
	if b.nodes[0].limit < 1700 {
		t.Errorf("after a fall that nothing could stop, the limit is still %v", b.nodes[0].limit)
	}
}

// ready returns the offer to jobs that rest for a part of their time, and could lose so much of their swing unanswered.
func ready(t *testing.T, fall, standInFall, resting float32, atAnyCost bool) (Offer, Summary) {
	t.Helper()
	quick := computing()
	quick.Fall, quick.StandInFall, quick.Resting = fall, standInFall, resting
	b := newBench(t, 1800, quick)
	b.hw.Ballast = true
	b.feeder.Steer(b.now, Steering{Limit: 50_000, Ballast: true, Ready: atAnyCost})
	b.run(90 * time.Second)
	return b.nodes[0].offer, b.feeder.Summary(b.now)
}

func TestBallastIsSetAheadOfAFallThatWouldBeTooQuick(t *testing.T) {
	if o, _ := ready(t, 0.04, 0.04, 0.005, false); o.Readiness != 0 || o.Cushion != 0 || o.Fill != 0 {
		t.Errorf("a fall that fits the band is met with %+v", o)
	}
	if o, _ := ready(t, 0.8, 0.05, 0.005, false); o.Readiness < 0.8 || o.Cushion != 0 {
		t.Errorf("a fall that standing in can stop is met with %+v", o)
	}
	if o, s := ready(t, 0.8, 0.8, 0.005, false); o.Cushion*0.8 < 0.5 || s.Burning != ForReadiness {
		t.Errorf("a fall that standing in cannot stop is met with %+v, for reason %v", o, s.Burning)
	}
}

func TestReadinessThatWouldBurnMuchIsReportedAndNotBoughtUnasked(t *testing.T) {
	if o, s := ready(t, 0.8, 0.8, 0.12, false); o.Cushion != 0 || s.Unready < 100_000 {
		t.Errorf("unasked, the cushion is %v and a stall would pass the band by %v", o.Cushion, s.Unready)
	}
	if o, s := ready(t, 0.8, 0.8, 0.12, true); o.Cushion == 0 || s.Unready > 50_000 {
		t.Errorf("when asked, the cushion is %v and a stall would pass the band by %v", o.Cushion, s.Unready)
	}
}

func TestTheFallFromJobsThatEndIsFilledUnderAnyBudget(t *testing.T) {
	for _, limit := range []site.Watts{0, 100_000} {
		job := computing()
		job.Swing = 750 // 3 U is 100 kW
		b := newBench(t, 2000, job)
		b.hw.Ballast = true
		b.feeder.Steer(b.now, Steering{Limit: limit, Ballast: true})
		b.run(90 * time.Second)
		b.become(5, Claim{RestDraw: hardware.Idle})
		b.run(2 * time.Second)
		if least := b.nodes[0].offer.Least; least == 0 {
			t.Errorf("under a limit of %v the least draw is %v", limit, least)
		}
	}
}

func TestStalledJobsAreHeldToWhatTheyCanAllResumeAt(t *testing.T) {
	b := newBench(t, 2000, computing(), resting())
	b.hw.Ballast = true
	b.feeder.Steer(b.now, Steering{Limit: 100_000, Ballast: true})
	b.run(90 * time.Second)
	before, _ := b.draw()
	stalled := resting()
	stalled.Paused, stalled.Resting = true, 0.5
	b.become(0, stalled)
	b.run(5 * time.Second)
	low, _ := b.draw()
	var resumed site.Watts
	for _, n := range b.nodes {
		resumed += 10 * n.claim.ComputeLimit(&n.offer, &b.hw)
	}
	if before-low > 100_000 || resumed-low > 100_000 || resumed-low < 20_000 {
		t.Errorf("the draw went from %v to %v, and would resume at %v", before, low, resumed)
	}
	if s := b.feeder.Summary(b.now); s.Bound != ByBand || s.Burning != ForStalledJobs {
		t.Errorf("the summary gives bound %v and reason %v", s.Bound, s.Burning)
	}
}

func TestTheLastJobsEndIsFilledUnderAnOperatorsBudget(t *testing.T) {
	b := newBench(t, 2000, computing())
	b.hw.Ballast = true
	b.feeder.Steer(b.now, Steering{Limit: 100_000, Ballast: true})
	b.run(90 * time.Second)
	b.become(0, Claim{RestDraw: hardware.Idle})
	b.feeder.Steer(b.now, Steering{Limit: 100_000, Ballast: true, Free: true})
	if b.run(2 * time.Second); b.nodes[0].offer.Least == 0 {
		t.Error("no least draw was set")
	}
}

func TestIdleCardsBurnLastAndCardsWhoseSensorsAverageNever(t *testing.T) {
	b := newBench(t, 1800, computing(), Claim{RestDraw: hardware.Idle})
	b.hw.Ballast = true
	b.feeder.Steer(b.now, Steering{Limit: 100_000, Ballast: true})
	b.run(90 * time.Second)
	for i := 0; i < len(b.nodes); i += 2 {
		b.nodes[i].claim.Raised, b.nodes[i].claim.Paused, b.nodes[i].claim.Compute = false, true, Span{}
	}
	if b.run(2 * time.Second); b.nodes[0].burnt == 0 || b.nodes[1].burnt != 0 {
		t.Errorf("a stalled job burns %v, and a node with no job %v", b.nodes[0].burnt, b.nodes[1].burnt)
	}
	hw, job, all := b.hw, resting(), Offer{Least: 1, Fill: 1}
	if IdleLeast(1, &all, &hw) < hw.Peak*98/100 {
		t.Errorf("an idle card burns to only %v", IdleLeast(1, &all, &hw))
	}
	if hw.SensorAverage = time.Second; job.Fill(&all, &hw) != 0 || IdleLeast(1, &all, &hw) != 0 {
		t.Error("a card whose sensor averages is asked for ballast")
	}
}

// The minutes that begin after the start would hold a low that it allowed, and they have no wider budget.
func TestAStartsBudgetDoesNotLetTheBottomDown(t *testing.T) {
	b := newBench(t, 1800, computing(), computing())
	b.hw.Ballast = true
	b.feeder.Steer(b.now, Steering{Limit: 100_000, Ballast: true})
	b.run(90 * time.Second)
	b.become(0, resting())
	b.run(5 * time.Second)
	before, _ := b.draw()
	b.feeder.Steer(b.now, Steering{Limit: 100_000, Ballast: true, StartBudget: 300_000})
	b.run(5 * time.Second)
	if after, _ := b.draw(); before-after > 20_000 {
		t.Errorf("the draw fell from %v to %v", before, after)
	}
}

func TestBallastThatFallsShortIsMadeUpAtOnce(t *testing.T) {
	b := newBench(t, 1800, computing(), computing())
	b.hw.Ballast, b.wasted = true, 0.2
	b.feeder.Steer(b.now, Steering{Limit: 250_000, Ballast: true})
	b.run(90 * time.Second)
	before, _ := b.draw()
	b.become(0, resting())
	b.run(2 * time.Second)
	if after, _ := b.draw(); before-after > 250_000 {
		t.Errorf("the draw fell from %v to %v", before, after)
	}
}

// A fill is free while the jobs compute, and their first end after a stall may come sooner than foreseen.
func TestTheFillStaysUpThroughTheFirstCycleAfterAStall(t *testing.T) {
	b := newBench(t, 1800, computing(), computing())
	b.hw.Ballast = true
	b.feeder.Steer(b.now, Steering{Limit: 100_000, Ballast: true})
	b.run(90 * time.Second)
	stalled := resting()
	stalled.Paused, stalled.Resting = true, 0
	b.become(0, stalled)
	b.run(10 * time.Second)
	b.become(0, computing())
	if b.run(4 * time.Second); b.nodes[0].offer.Fill < 0.5 {
		t.Errorf("4 s after the stall the fill is %v", b.nodes[0].offer.Fill)
	}
	if b.run(time.Minute); b.nodes[0].offer.Fill != 0 {
		t.Errorf("a minute later it is still %v", b.nodes[0].offer.Fill)
	}
}

func TestADipAfterUFellHasTheSmallerBudget(t *testing.T) {
	b := newBench(t, 2000, computing(), computing())
	b.feeder.Steer(b.now, Steering{Squares: 130_000 * 130_000})
	b.run(90 * time.Second)
	// A job's end, the fall of U and the whole dip are in one second of the history.
	for _, part := math.Modf(b.feeder.band.age); part < 0.05 || part > 0.2; _, part = math.Modf(b.feeder.band.age) {
		b.run(100 * time.Millisecond)
	}
	b.feeder.Steer(b.now, Steering{Squares: 20_000 * 20_000})
	b.become(34, resting())
	b.become(39, Claim{})
	b.run(400 * time.Millisecond)
	dip, _ := b.draw()
	b.become(34, computing())
	b.become(39, Claim{})
	b.run(20 * time.Second)
	if draw, _ := b.draw(); draw-dip > 60_000 {
		t.Errorf("the draw rose from %v to %v, with a budget of 60 kW", dip, draw)
	}
}
