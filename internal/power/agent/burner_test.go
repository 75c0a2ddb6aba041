package agent_test

import (
	"math"
	"slices"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/wire"
)

// burningBench has a job that rests for half of every 2 s, under an offer of ballast.
func burningBench(t *testing.T) *bench {
	t.Helper()
	b := newBench(0)
	b.natural = func(since time.Duration) float64 { return []float64{1800, 400}[since/time.Second%2] }
	b.surge, b.grant = site.Surge{}, 5600
	b.run(t, 20*time.Second)
	b.offer.Fill = 0.45
	return b
}

func TestBallastIsBilledToNoJob(t *testing.T) {
	b := burningBench(t)
	b.run(t, time.Minute)
	b.ended = []wire.TaskStatus{{Job: 1, Attempt: 1, State: wire.TaskDone}}
	used, burnt := b.jobJ, b.ballastJ
	if b.run(t, time.Second); burnt < used/10 || math.Abs(float64(b.billedJ)-used) > burnt/5 {
		t.Errorf("the job used %.0f J beside %.0f J of ballast, and was billed %d J", used, burnt, b.billedJ)
	}
}

func TestBallastIsReportedAndEndsWithTheOffer(t *testing.T) {
	b := burningBench(t)
	if b.run(t, time.Minute); b.ballastJ == 0 || math.Abs(b.reportedJ-b.ballastJ) > b.ballastJ/5 {
		t.Errorf("it burnt %.0f J, and reported %.0f J", b.ballastJ, b.reportedJ)
	}
	b.offer.Fill = 0
	if b.run(t, 2*time.Second); b.demand.Ballast != 0 || slices.Max(b.order.Least) != 0 {
		t.Errorf("with none on offer it reports %v, and the least draws are %v", b.demand.Ballast, b.order.Least)
	}
}

func TestBallastIsChargedToTheBucket(t *testing.T) {
	b := burningBench(t)
	b.surge, b.grant, b.offer.Fill = site.Surge{Ratio: 1.5, Duration: 2 * time.Second}, 0, 0.9
	b.offer.Level, b.offer.Rest = 0.5, 0.5 // the node hands back all that its bucket lets it
	if b.run(t, 5*time.Minute); b.ballastJ == 0 {
		t.Errorf("nothing was burnt under limits of %v and least draws of %v", b.order.Limits, b.order.Least)
	}
}
