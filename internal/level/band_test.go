package level

import (
	"testing"
	"time"

	"splay/internal/site"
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

func TestBallastIsSetAheadOfAFallThatWouldBeTooQuick(t *testing.T) {
	for fall, ahead := range map[float32]bool{0.05: false, 0.8: true} {
		quick := computing()
		quick.Fall, quick.StandInFall = fall, fall
		b := newBench(t, 1800, quick)
		b.hw.Ballast = true
		b.feeder.Steer(b.now, Steering{Limit: 50_000, Ballast: true})
		b.run(90 * time.Second)
		if least := b.nodes[0].offer.Least; least > 0.5 != ahead {
			t.Errorf("jobs that could lose %v of their swing unanswered have a least draw of %v", fall, least)
		}
	}
}

func TestTheFallFromJobsThatEndIsFilledOnlyUnderAnOperatorsBudget(t *testing.T) {
	for limit, filled := range map[site.Watts]bool{0: false, 100_000: true} {
		job := computing()
		job.Swing = 750 // 3 U is 100 kW
		b := newBench(t, 2000, job)
		b.hw.Ballast = true
		b.feeder.Steer(b.now, Steering{Limit: limit, Ballast: true})
		b.run(90 * time.Second)
		b.become(5, Claim{RestDraw: hardware.Idle})
		b.run(2 * time.Second)
		if least := b.nodes[0].offer.Least; least > 0 != filled {
			t.Errorf("under a limit of %v the least draw is %v", limit, least)
		}
	}
}

// Were the cap taken for the jobs' need, the next offer would lift it again.
func TestTheResumeLevelHoldsWhileJobsKeepToIt(t *testing.T) {
	job := computing()
	job.Swing, job.Shift = 2000-job.RestDraw, 0.2
	b := newBench(t, 2000, resting())
	b.feeder.Steer(b.now, Steering{Limit: 100_000})
	b.run(90 * time.Second)
	job.Need, job.Raised, job.Busy = 700, false, 0
	b.become(0, job)
	b.run(time.Second)
	offer := b.nodes[0].offer
	if limit := job.ResumeLimit(&offer, &b.hw); limit < 650 || limit > 1000 {
		t.Errorf("jobs may resume at %v", limit)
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
	hw, job := hardware, resting()
	hw.Ballast = true
	low, all := Offer{Least: 0.35}, Offer{Least: 1}
	if job.Least(&low, &hw) == 0 || IdleLeast(1, &low, &hw) != 0 || IdleLeast(1, &all, &hw) < hw.Peak*98/100 {
		t.Errorf("an idle card burns to %v and %v", IdleLeast(1, &low, &hw), IdleLeast(1, &all, &hw))
	}
	if hw.SensorAverage = time.Second; job.Least(&all, &hw) != 0 || IdleLeast(1, &all, &hw) != 0 {
		t.Error("a card whose sensor averages is asked for ballast")
	}
}
