package level

import (
	"testing"
	"time"

	"splay/internal/base/site"
)

// curved returns the worth of a job whose speed at a level x is 1 − k(1 − x)².
func curved(k, x float64) Worth {
	speed := func(x float64) float32 { return float32(1 - k*(1-x)*(1-x)) }
	return Worth{Gain: float32(2 * k * (1 - x)), Draw: 1, Hold: 1, Speed: speed(x), Static: speed(0.7), Trust: 1}
}

// unprotected is curved for a job that would do nothing under a static cap, so that the price alone sets its limit.
func unprotected(k, x float64) Worth {
	w := curved(k, x)
	w.Static = 0
	return w
}

func TestWattsGoWhereTheyBuyTheMostWork(t *testing.T) {
	b := newBench(t, 1400, computing(), computing())
	b.worth = func(node int, x float64) Worth { return unprotected([]float64{1, 4}[node%2], x) }
	b.run(2 * time.Minute)
	b.within = 25
	b.expect(1082, 1718) // 2(1 − x) − 8(1 − y) = doubt × (x − y), with a mean of 0.7 and a doubt of 0.66
}

func TestNoJobIsSlowedBelowTheMeanOfAStaticCap(t *testing.T) {
	b := newBench(t, 1400, computing(), computing())
	b.worth = func(node int, x float64) Worth {
		if node%2 == 0 { // slow, and no faster for more watts
			return Worth{Gain: 0.1, Draw: 1, Hold: 1, Speed: 0.5, Static: 0.5, Trust: 1}
		}
		return curved(2, x)
	}
	b.run(2 * time.Minute)
	b.expect(1400, 1400)
}

func TestAGangHasOneShiftWhateverItsMembersBelieve(t *testing.T) {
	b := newBench(t, 1400, computing(), computing(), computing())
	for i := range b.nodes {
		b.nodes[i].claim.Job = site.JobID(1 + i/3*2 + i%3/2)
	}
	b.worth = func(node int, x float64) Worth { return unprotected([]float64{0.5, 1.5, 3}[node%3], x) }
	b.run(time.Minute)
	if a, c := b.nodes[0].limit, b.nodes[1].limit; a != c || a > 1300 {
		t.Errorf("the members have limits of %v and %v", a, c)
	}
}

func TestCostlyWritesAreFew(t *testing.T) {
	writes := func(writing time.Duration) (all int) {
		slack := computing()
		slack.Slack = 0.2
		b := newBench(t, 1400, slack, slack)
		b.cover, b.writing = Cover{0.25, 10_000}, writing
		b.run(time.Minute)
		for i := range 100 { // one job rests and computes by turns
			all -= b.nodes[i%39].writes
			b.become(39, []Claim{resting(), slack}[i%2])
			b.run(500 * time.Millisecond)
			all += b.nodes[i%39].writes
		}
		return all
	}
	if free, costly := writes(0), writes(50*time.Millisecond); free < 80 || costly > free/5 {
		t.Errorf("%d free writes and %d costly ones", free, costly)
	}
}

// Half of the jobs of one kind have learnt that their curve is twice as steep as is assumed.
func TestAJobTakesWhatTheOthersOfItsKindHaveLearnt(t *testing.T) {
	other := computing()
	other.RestDraw = 300
	b := newBench(t, 1400, computing(), computing(), other)
	b.worth = func(node int, x float64) Worth {
		w := curved(1, x)
		if node%3 == 0 {
			w = curved(2, x)
			w.Steeper, w.Sure = 2, 1
		}
		return w
	}
	b.run(2 * time.Minute)
	if sure, alike, unlike := b.nodes[0].limit, b.nodes[1].limit, b.nodes[2].limit; sure-alike > 60 || alike-unlike < 80 {
		t.Errorf("the job that knows has %v, one of its kind %v, and one of another kind %v", sure, alike, unlike)
	}
}

// Every kind that has learnt its curve has found it twice as steep as is assumed.
func TestAKindThatHasLearntNothingIsTakenToBeLikeTheOthers(t *testing.T) {
	m := market{}
	for size := range 5 {
		m.jobs = append(m.jobs, bidder{accelerators: 1, gain: 2, steeper: 2, sure: 1, kind: kind{size: size}})
	}
	m.jobs[0].gain, m.jobs[0].steeper, m.jobs[0].sure = 1, 1, 0
	if m.pool(); m.jobs[0].gain < 1.5 || m.jobs[1].gain != 2 {
		t.Errorf("it bids %.2f, and the others %.2f", m.jobs[0].gain, m.jobs[1].gain)
	}
}

func TestAJobOnSeveralFeedersStaysNearTheLevel(t *testing.T) {
	split := computing()
	split.Size = 20
	b := newBench(t, 1400, computing(), split, computing())
	b.worth = func(node int, x float64) Worth { return curved([]float64{3, 3, 1}[node%3], x) }
	b.run(2 * time.Minute)
	if whole, half := b.nodes[0].claim.Shift, b.nodes[1].claim.Shift; half <= 0 || half > 0.75*whole {
		t.Errorf("the whole job has a shift of %.3f, and the half of one %.3f", whole, half)
	}
}

func TestAFastJobGivesUpLittleOfItsSpeedUnderAStaticCap(t *testing.T) {
	b := newBench(t, 1400, computing(), computing())
	b.worth = func(node int, x float64) Worth { return curved([]float64{1, 4}[node%2], x) }
	b.run(2 * time.Minute)
	fast := curved(1, float64(b.nodes[0].limit)/2000)
	lost := fast.Static - fast.Speed
	if lost < 0.02 || lost > 0.04 {
		t.Errorf("at %v, the fast job has lost %.3f of its speed", b.nodes[0].limit, lost)
	}
}

// As on a dense site, a static cap would leave no job any speed. One job gains ten times what it believes.
func TestAJobThatLagsFarGivesUpNoWatts(t *testing.T) {
	b := newBench(t, 1400, computing(), computing())
	b.worth = func(node int, x float64) Worth {
		w := unprotected(2, x)
		if node == 0 {
			w.Gain /= 10
		}
		return w
	}
	b.run(2 * time.Minute)
	speed := func(node int) float32 { return curved(2, float64(b.nodes[node].limit)/2000).Speed }
	if lag := speed(1) - speed(0); lag < 0.03 || lag > 0.1 {
		t.Errorf("the job that misjudges its gain is %.3f slower than the others", lag)
	}
}
