package telemetry

import (
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/lease"
	"splay/internal/power/level"
	"splay/internal/power/wire"
)

func TestTheBoundOnTheSwing(t *testing.T) {
	steady := Sample{Nodes: 1, Draw: 50_000, Cap: 90_000, load: load{peak: 80_000, squares: 1e6, spans: 4e6, startSquares: 4e6}}
	for name, c := range map[string]struct {
		change              func(before, now *Sample)
		limit, want, budget site.Watts
	}{
		"3 U":                   {func(_, _ *Sample) {}, 0, 3000, 3000},
		"the operator's limit":  {func(_, _ *Sample) {}, 1200, 1200, 1200},
		"a job started":         {func(before, _ *Sample) { before.started = true }, 0, 6000, 3000},
		"but over a minute ago": {func(before, _ *Sample) { before.started, before.At = true, before.At.Add(-time.Minute) }, 0, 3000, 3000},
		"jobs ended":            {func(_, now *Sample) { now.load.peak, now.load.squares = 70_000, 1 }, 0, 13_000, 3000},
		"with as many queued":   {func(_, now *Sample) { now.load.peak, now.replaced = 70_000, 10_000 }, 0, 3000, 3000},
		"the cap was cut":       {func(_, now *Sample) { now.capsMoved = 5000 }, 0, 8000, 3000},
		"no swing is seen":      {func(before, now *Sample) { before.load.squares, now.load.squares, now.load.spans = 0, 0, 1e8 }, 0, 1500, 0},
		"no job runs":           {func(before, now *Sample) { before.load, now.load = load{}, load{} }, 0, 500, 0},
	} {
		history := []Sample{steady, steady}
		history[0].At, history[1].At = epoch, epoch.Add(time.Second)
		c.change(&history[0], &history[1])
		_, budget, allowed := swing(history, c.limit)
		if bound := budget + allowed.Ended + allowed.Cap + allowed.Unseen; bound != c.want || budget != c.budget {
			t.Errorf("%s: the bound is %v and the budget %v, want %v and %v", name, bound, budget, c.want, c.budget)
		}
	}
}

func TestALostNodeHidesNoSwing(t *testing.T) {
	history := []Sample{{Nodes: 24, Draw: 300_000}, {Nodes: 24, Draw: 100_000}, {Nodes: 23, Draw: 96_000}}
	for i := range history {
		history[i].At = epoch.Add(time.Duration(i) * time.Second)
	}
	if got, _, _ := swing(history, 0); got != 200_000 {
		t.Errorf("the swing is %v", got)
	}
}

func TestNodesThatComeOrGoInAStepHideOnlyTheirPeak(t *testing.T) {
	type word struct {
		nodes      int
		draw, peak site.Watts
	}
	for name, c := range map[string]struct {
		before, after word
		swing, ended  site.Watts
	}{
		"one is lost":                {word{16, 140_000, 256_000}, word{15, 130_000, 240_000}, 0, 0},
		"half are lost":              {word{16, 250_000, 256_000}, word{8, 125_000, 128_000}, 0, 0},
		"one is lost in a stall":     {word{16, 140_000, 256_000}, word{15, 54_000, 240_000}, 70_000, 0},
		"one is lost as jobs end":    {word{16, 140_000, 256_000}, word{15, 54_000, 100_000}, 70_000, 140_000},
		"one is lost as jobs resume": {word{16, 60_000, 256_000}, word{15, 130_000, 240_000}, 70_000, 0},
		"one comes":                  {word{15, 130_000, 240_000}, word{16, 140_000, 256_000}, 0, 0},
		"one comes as jobs resume":   {word{15, 54_000, 240_000}, word{16, 140_000, 256_000}, 70_000, 0},
	} {
		s := New()
		for i, w := range []word{c.before, c.after} {
			at := epoch.Add(time.Duration(2*i) * time.Second)
			s.Record(at, &wire.Telemetry{At: at, Nodes: w.nodes, Draw: w.draw, Level: level.Summary{Running: w.peak}})
			s.Sample(both[:1], w.nodes, Limits{NodePeak: 16_000})
		}
		if p := s.Picture(); p.Swing != c.swing || p.Allowed.Ended != c.ended || p.SteepestSecond() != c.swing/2 {
			t.Errorf("%s: the swing is %v with %v allowed, and the steepest second %v", name, p.Swing, p.Allowed.Ended, p.SteepestSecond())
		}
	}
}

// budgets returns the budget 1 s and 61 s after it is changed, with an election in between. 3 U is 30 kW.
func budgets(from, to site.Watts) (soon, later site.Watts) {
	s := New()
	sample := func(second int, limit site.Watts) site.Watts {
		at := epoch.Add(time.Duration(second) * time.Second)
		s.Record(at, &wire.Telemetry{At: at, Nodes: 1, Draw: 50_000, Level: level.Summary{Squares: 1e8}})
		s.Sample(both[:1], 1, Limits{Swing: limit})
		return s.Picture().SwingBudget
	}
	sample(0, from)
	s = elect(s)
	return sample(1, to), sample(61, to)
}

func TestATighterBudgetDoesNotJudgeTheMinuteBeforeIt(t *testing.T) {
	for from, want := range map[site.Watts]site.Watts{100_000: 100_000, 0: 30_000, 1000: 5000} {
		if soon, later := budgets(from, 5000); soon != want || later != 5000 {
			t.Errorf("from %v: the budget is %v at once and %v a minute later, want %v and 5 kW", from, soon, later, want)
		}
	}
}

func TestAReturnToThreeUDoesNotJudgeTheMinuteBeforeIt(t *testing.T) {
	if soon, later := budgets(100_000, 0); soon != 100_000 || later != 30_000 {
		t.Errorf("the budget is %v at once, and %v a minute later", soon, later)
	}
}

func TestPowerThatHasReturnedHidesNoEarlierSwing(t *testing.T) {
	at := func(second int, draw site.Watts, returning bool) Sample {
		return Sample{At: epoch.Add(time.Duration(second) * time.Second), Nodes: 24, Draw: draw, Returning: returning}
	}
	history := []Sample{
		at(0, 300_000, false), at(5, 200_000, false), at(15, 300_000, false),
		at(20, 50_000, false), at(21, 60_000, true), at(45, 310_000, true), at(47, 320_000, false),
	}
	// The earlier swing of 100 kW is no part of what the return is allowed.
	if got, _, allowed := swing(history, 0); got != 270_000 || allowed.Returned != 170_000 {
		t.Errorf("the swing is %v, with %+v allowed", got, allowed)
	}
}

func TestASwingThatWasNotAllHeardIsSaidToBeALeast(t *testing.T) {
	for name, c := range map[string]struct {
		tenth, nodes int
		want         bool
	}{"all are heard": {11, 16, false}, "one falls silent": {11, 15, true}, "all are silent for a time": {60, 16, true}} {
		s, limits := New(), Limits{NodePeak: 16_000}
		for tenth := -590; tenth <= 10; tenth++ {
			hear(s, tenth, 16, 100_000, limits)
			if tenth == -100 && !s.Picture().PartlyHeard {
				t.Errorf("%s: a first 49 s pass for the whole minute", name)
			}
		}
		hear(s, c.tenth, c.nodes, 100_000, limits)
		if got := s.Picture().PartlyHeard; got != c.want {
			t.Errorf("%s: partly heard is %t", name, got)
		}
		for tenth := c.tenth + 1; tenth < 700; tenth++ {
			hear(s, tenth, c.nodes, 100_000, limits)
		}
		if s.Picture().PartlyHeard {
			t.Errorf("%s: it still is a minute later", name)
		}
	}
}

func TestTheSteepestSecondNeverExceedsTheSwing(t *testing.T) {
	s := New()
	for tenth := range 700 {
		hear(s, tenth, 1, site.Watts(50_000-5000*min(max(tenth-20, 0), 5)), Limits{})
		if p := s.Picture(); p.SteepestSecond() > p.Swing || tenth == 600 && p.SteepestSecond() != 25_000 {
			t.Fatalf("after %d tenths, the steepest second is %v and the swing %v", tenth, p.SteepestSecond(), p.Swing)
		}
	}
}

// hear samples a site of one feeder, some tenths of a second after the epoch.
func hear(s *Site, tenth, nodes int, draw site.Watts, limits Limits) {
	at := epoch.Add(time.Duration(tenth) * Interval)
	s.Record(at, &wire.Telemetry{At: at, Nodes: nodes, Draw: draw, Level: level.Summary{Want: 100_000}})
	s.Sample(both[:1], nodes, limits)
}

func TestALeaderWithNoSampleYetDoesNotCallItsSwingWhole(t *testing.T) {
	s := New()
	hear(s, 0, 2, 1000, Limits{})
	hear(s, 10, 2, 9000, Limits{})
	if p := elect(s).Picture(); !p.PartlyHeard {
		t.Errorf("it says that the swing was %v", p.Swing)
	}
}

func TestANewLeaderKnowsThePeakOfANodeThatWasRemoved(t *testing.T) {
	s, small, large := New(), Limits{NodePeak: 2000}, Limits{NodePeak: 16_000}
	hear(s, 0, 2, 1000, small)
	hear(s, 10, 3, 17_000, large)
	hear(s, 20, 2, 1000, large)
	for _, tenth := range []int{30, 40} {
		s = elect(s)
		if hear(s, tenth, 2, 1000, small); s.Picture().Swing != 0 {
			t.Errorf("the swing is %v", s.Picture().Swing)
		}
	}
	hear(s, 650, 3, 6000, small)
	if hear(s, 660, 2, 1000, small); s.Picture().Swing != 3000 {
		t.Errorf("a minute later, the swing is %v, want 3 kW", s.Picture().Swing)
	}
}

func TestNodesThatComeOrGoWithinASecondAreNoSwingToTheNextLeader(t *testing.T) {
	for name, nodes := range map[string]func(tenth int) int{
		"one joins":           func(tenth int) int { return 1 + min(tenth/15, 1) },
		"one is lost":         func(tenth int) int { return 2 - min(tenth/15, 1) },
		"some come and go on": func(tenth int) int { return 1 + (tenth+tenth/10)%3 },
	} {
		s, limits := New(), Limits{NodePeak: 16_000}
		for tenth := range 600 {
			if tenth >= 598 {
				s = elect(s)
			}
			hear(s, tenth, nodes(tenth), site.Watts(nodes(tenth))*2400, limits)
		}
		if got, seconds := s.Picture().Swing, len(s.Minute()); got != 0 || seconds > 130 {
			t.Errorf("%s: the swing is %v, and %d seconds are handed on", name, got, seconds)
		}
	}
}

func TestAnElectionHidesNoSwingInTheSecondThatANodeJoined(t *testing.T) {
	s, limits := New(), Limits{NodePeak: 16_000}
	hear(s, 0, 1, 2400, limits)
	hear(s, 1, 2, 14_800, limits)
	hear(s, 2, 2, 4800, limits)
	s = elect(s)
	if hear(s, 20, 2, 4800, limits); s.Picture().Swing != 10_000 {
		t.Errorf("the swing is %v, want 10 kW", s.Picture().Swing)
	}
}

func TestAFirstBudgetLeavesWhatWasAllowedForEarlierStarts(t *testing.T) {
	s := New()
	// A job starts in every sample, and 3 U would be 30 kW if the jobs swung as far as they can.
	bound := func(second int, limit site.Watts, startSquares float64) site.Watts {
		at := epoch.Add(time.Duration(second) * time.Second)
		s.Record(at, &wire.Telemetry{At: at, Nodes: 1, Draw: 50_000, Level: level.Summary{StartSquares: startSquares}})
		s.started = true
		s.Sample(both[:1], 1, Limits{Swing: limit})
		return s.Picture().SwingBound
	}
	bound(0, 0, 1e8)
	if got := bound(1, 5000, 4e8); got != 30_000 {
		t.Errorf("the bound is %v at once, want 30 kW", got)
	}
	s = elect(s)
	if got := bound(2, 5000, 4e8); got != 30_000 {
		t.Errorf("the bound is %v after an election, want 30 kW", got)
	}
	if got := bound(61, 5000, 4e8); got != 5000 {
		t.Errorf("the bound is %v a minute later, want 5 kW", got)
	}
}

func TestNodesThatComeAndGoTakeNoRoomFromTheAdviceOfManyFeeders(t *testing.T) {
	s, limits := New(), Limits{NodePeak: 16_000, Feeders: make([]FeederLimits, lease.MaxFeeders)}
	for tenth := range 600 {
		hear(s, tenth, 1+tenth%2, 2400, limits)
	}
	if seconds := len(s.Minute()); seconds != 60 {
		t.Errorf("%d seconds are handed on", seconds)
	}
}
