package otherload

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/telemetry"
)

// rig is a site of 10 MW whose nodes swing by 1% every 3 s, beside 1 MW of other load.
type rig struct {
	Gauge
	site   Limit
	random *rand.Rand
	tick   int
	moves  int

	nodes, other func(s float64) float64
	lag, noise   float64
	age          time.Duration
	report       func(watts float64) (float64, bool)
}

func newRig() *rig {
	return &rig{
		site:   Limit{Settings: Settings{Most: 2e6, Lag: 10 * time.Second, Patience: 30 * time.Second}, Cap: 11e6, Kept: 2e6},
		random: rand.New(rand.NewPCG(1, 2)),
		nodes:  func(float64) float64 { return 9e6 }, other: func(float64) float64 { return 1e6 },
		report: func(watts float64) (float64, bool) { return watts, true },
	}
}

// runTo returns the least and the most that is kept from now to a second.
func (r *rig) runTo(second int) (least, most site.Watts) {
	draw := func(s float64) float64 { return r.nodes(s) + 9e4*math.Sin(2*math.Pi*s/3.07) }
	for least = math.MaxInt64; r.tick < 10*second; r.tick++ {
		now, s := site.Time(1e18).Add(time.Duration(r.tick)*telemetry.Interval), float64(r.tick)/10
		r.site.History = append(r.site.History, telemetry.Sample{At: now, Draw: site.Watts(draw(s))})
		if r.tick%10 == 0 {
			if watts, sent := r.report((draw(s-r.lag) + r.other(s-r.lag)) * (1 + r.noise*r.random.NormFloat64())); sent {
				r.Read(now, watts, r.age, r.site.Patience)
			}
		}
		if kept := r.Keep(now, &r.site); kept != r.site.Kept {
			r.site.Kept, r.moves = kept, r.moves+1
		}
		least, most = min(least, r.site.Kept), max(most, r.site.Kept)
	}
	return least, most
}

func TestASteadySiteKeepsLittleMoreThanItsLoadAndSeldomWrites(t *testing.T) {
	for _, c := range []struct{ lag, noise, within float64 }{{0, 0, 5e4}, {1.5, 0, 8e4}, {9, 0.002, 8e4}, {2, 0.03, 2e5}} {
		r := newRig()
		r.lag, r.noise = c.lag, c.noise
		r.runTo(300)
		r.moves = 0
		if least, most := r.runTo(1200); least < 1e6 || float64(most) > 1e6+c.within || r.moves > 5 || r.Status().Standing != Trusted {
			t.Errorf("%+v: kept %v to %v, in %d moves; %+v", c, least, most, r.moves, r.Status())
		}
	}
}

// While the nodes' draw rises, a late meter shows less other load than there is, and while it falls, more.
func TestALateMeterIsNotTakenForAChangeInTheLoad(t *testing.T) {
	for lag := 0.0; lag <= 10; lag += 2.5 {
		r := newRig()
		r.lag, r.nodes = lag, func(s float64) float64 { return 9e6 - 3e4*min(max(s-200, 0), 120) + 3e4*min(max(s-400, 0), 120) }
		r.runTo(150)
		if least, most := r.runTo(700); least < 1e6 || most > 1.1e6 {
			t.Errorf("%v s late: kept %v to %v", lag, least, most)
		}
	}
}

func TestARiseIsFollowedAtOnceEvenPastTheMostAndAFallLater(t *testing.T) {
	r := newRig()
	r.lag, r.other = 1.5, func(s float64) float64 {
		if s >= 200 && s < 230 {
			return 3e6
		}
		return 1e6
	}
	r.runTo(206)
	if least, most := r.runTo(260); least < 3e6 || most > 3.3e6 {
		t.Errorf("kept %v to %v of 3 MW", least, most)
	}
	if r.runTo(350); r.site.Kept > 1.1e6 {
		t.Errorf("still keeps %v", r.site.Kept)
	}
}

func TestADeepCutIsNotTakenForARiseInTheLoad(t *testing.T) {
	for lag := 0.0; lag <= 10; lag++ {
		r := newRig()
		r.lag, r.nodes = lag, func(s float64) float64 { return 9e6 - 5e6*min(max(s-200, 0), 1) }
		r.runTo(190)
		if least, most := r.runTo(300); least < 1e6 || most > 1.2e6 {
			t.Errorf("%v s late: kept %v to %v", lag, least, most)
		}
	}
}

func TestARiseUnderTheFigureKeepsThatFromFallingPastIt(t *testing.T) {
	for rise := 10.0; rise < 25; rise++ {
		r := newRig()
		r.other = func(s float64) float64 { return 1e6 + 5e5*min(max(s-rise, 0), 1) }
		if least, _ := r.runTo(200); least < 1.48e6 { // the jobs' swing leaves the mean so much in doubt
			t.Errorf("after a rise at %v s, kept as little as %v", rise, least)
		}
	}
}

func TestOneWildReadingMovesNothing(t *testing.T) {
	r := newRig()
	r.report = func(watts float64) (float64, bool) {
		if r.tick%200 == 0 {
			return 2 * watts, true
		}
		return watts, true
	}
	r.runTo(150)
	if least, most := r.runTo(400); least < 1e6 || most > 1.1e6 {
		t.Errorf("kept %v to %v", least, most)
	}
}

func TestAMeterThatIsNotTrustedCostsTheMostAndNeverLess(t *testing.T) {
	sending := func(change func(float64) float64) func(*rig) {
		return func(r *rig) { r.report = func(watts float64) (float64, bool) { return change(watts), true } }
	}
	for name, c := range map[string]struct {
		fault func(*rig)
		want  Standing
	}{
		"silent":               {func(r *rig) { r.report = func(float64) (float64, bool) { return 0, false } }, Silent},
		"frozen":               {sending(func(float64) float64 { return 9.5e6 }), Frozen},
		"late":                 {func(r *rig) { r.age = time.Minute }, Late},
		"in kilowatts":         {sending(func(watts float64) float64 { return watts / 1000 }), Implausible},
		"vast":                 {sending(func(watts float64) float64 { return watts * 1000 }), Implausible},
		"just under the nodes": {sending(func(watts float64) float64 { return watts * 0.85 }), Implausible},
	} {
		r := newRig()
		r.runTo(150)
		c.fault(r)
		if least, _ := r.runTo(182); least < 1e6 || r.site.Kept != 2e6 || r.Status().Standing != c.want {
			t.Errorf("%s: kept as little as %v, and then %v; %+v", name, least, r.site.Kept, r.Status())
		}
		r.report, r.age = newRig().report, 0
		if r.runTo(300); r.site.Kept > 1.1e6 || r.Status().Standing != Trusted {
			t.Errorf("%s, and mended: keeps %v; %+v", name, r.site.Kept, r.Status())
		}
	}
}

func TestElectionsDoNotHideASilence(t *testing.T) {
	r := newRig()
	r.runTo(150)
	r.report = func(float64) (float64, bool) { return 0, false }
	for second := 160; second <= 190; second += 10 {
		r.TakeOver()
		r.runTo(second)
	}
	if r.site.Kept != 2e6 {
		t.Errorf("keeps %v", r.site.Kept)
	}
}
