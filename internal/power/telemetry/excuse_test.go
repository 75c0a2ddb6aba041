package telemetry

import (
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/level"
	"splay/internal/power/wire"
)

// tell samples a site of one node at a second, and returns the allowance for jobs that ended.
func tell(s *Site, second int, draw, peak, undrawn site.Watts) site.Watts {
	at := epoch.Add(time.Duration(second) * time.Second)
	s.Record(at, &wire.Telemetry{At: at, Nodes: 1, Draw: draw, Level: level.Summary{Running: peak, Undrawn: undrawn}})
	s.Sample(both[:1], 1, Limits{Swing: 1500})
	return s.Picture().Allowed.Ended
}

func TestTheEndOfAJobThatDrewNothingExcusesNoSwing(t *testing.T) {
	s := New()
	tell(s, 0, 55_000, 80_000, 20_000)
	tell(s, 1, 50_000, 80_000, 20_000)
	if allowed := tell(s, 2, 50_000, 74_000, 14_000); allowed != 0 || s.Picture().Swing != 5000 {
		t.Errorf("%v is allowed of a swing of %v", allowed, s.Picture().Swing)
	}
}

func TestJobsThatEndAreAllowedTheirDraw(t *testing.T) {
	for name, c := range map[string]struct {
		undrawn [3]site.Watts // before anything happens, and then before and after a peak of 6 kW ends
		want    site.Watts
	}{
		"it drew 4 kW":                 {[3]site.Watts{20_000, 20_000, 18_000}, 4000},
		"others had come to draw less": {[3]site.Watts{20_000, 30_000, 28_000}, 4000},
		"others had come to draw more": {[3]site.Watts{30_000, 20_000, 18_000}, 4000},
		"its node does not say":        {[3]site.Watts{20_000, 20_000, 20_000}, 6000},
		"no allocator says":            {want: 6000},
	} {
		s, during, after := New(), New(), New()
		tell(s, 0, 50_000, 80_000, c.undrawn[0])
		tell(s, 1, 50_000, 80_000, c.undrawn[1])
		during.Inherit(s.Minute())
		if got := tell(s, 2, 46_000, 74_000, c.undrawn[2]); got != c.want {
			t.Errorf("%s: %v is allowed, want %v", name, got, c.want)
		}
		after.Inherit(s.Minute())
		for when, next := range map[string]*Site{"during": during, "after": after} {
			if got := tell(next, 3, 46_000, 74_000, c.undrawn[2]); got != c.want {
				t.Errorf("%s: %v is allowed with an election %s the end, want %v", name, got, when, c.want)
			}
		}
	}
}

// turn is tell with the feeder's count of the turnover.
func turn(s *Site, tenth int, peak, undrawn site.Watts, turnover float64) site.Watts {
	at := epoch.Add(time.Duration(tenth) * Interval)
	s.Record(at, &wire.Telemetry{At: at, Nodes: 1, Draw: 50_000, Level: level.Summary{Line: 1, Running: peak, Undrawn: undrawn, Turnover: turnover}})
	s.Sample(both[:1], 1, Limits{Swing: 1500})
	return s.Picture().Allowed.Ended
}

func TestJobsThatEndAsOthersStartAreAllowedTheirDraw(t *testing.T) {
	s := New()
	turn(s, 0, 80_000, 20_000, 0)
	turn(s, 5, 80_000, 20_000, 0)
	// A job of 4 kW ends, and one of the same peak starts, which draws nothing. Then that ends too.
	if got := turn(s, 10, 80_000, 24_000, -4000); got != 4000 {
		t.Errorf("%v is allowed while the newcomer runs", got)
	}
	if got := turn(s, 15, 74_000, 18_000, -4000); got != 4000 {
		t.Errorf("%v is allowed once both have ended", got)
	}
	if got := turn(elect(s), 20, 74_000, 18_000, 0); got != 4000 {
		t.Errorf("%v is allowed after an election", got)
	}
}

func TestTheTurnoverOfReplacedJobsExcusesNoSwingOfAnother(t *testing.T) {
	s := New()
	turn(s, 0, 80_000, 20_000, 0)
	// A job's high of 5 kW is forgotten. Others of 600 W end in turn, and are replaced in the same sample.
	for tenth := 1; tenth < 24; tenth += 2 {
		turn(s, tenth, 80_000, 25_600, -600)
		turn(s, tenth+1, 80_000, 25_000, 0)
	}
	if allowed := turn(s, 25, 80_000, 20_000, 0); allowed != 600 {
		t.Errorf("%v is allowed of the quiet job's rise", allowed)
	}
}

func TestReplacedJobsExcuseNoSwingOfAnother(t *testing.T) {
	s := New()
	tell(s, 0, 50_000, 80_000, 20_000)
	// A job has been quiet for a minute, and its high of 5 kW is forgotten. Others of 600 W end in turn, and are replaced.
	for second := 1; second < 24; second += 2 {
		tell(s, second, 49_400, 79_300, 24_900)
		tell(s, second+1, 50_000, 80_000, 25_000)
	}
	if allowed := tell(s, 25, 55_000, 80_000, 20_000); allowed > 700 {
		t.Errorf("%v is allowed of the quiet job's rise", allowed)
	}
}

// A small job swings beside a large steady one.
func TestNoFallIsExcusedThatBallastCouldHold(t *testing.T) {
	before := level.Summary{Running: 80_000, Squares: 1e6, Spans: 1e9, PlainlySwinging: true, Ballast: 9000}
	after := level.Summary{Running: 60_000, Squares: 1e6, Spans: 1e9, PlainlySwinging: true}
	s := New()
	for second, summary := range []level.Summary{before, after, after} {
		at := epoch.Add(time.Duration(second) * time.Second)
		s.Record(at, &wire.Telemetry{At: at, Nodes: 1, Draw: 50_000, Level: summary})
		s.Sample(both[:1], 1, Limits{})
		if allowed := s.Picture().Allowed.Ended; allowed != 0 {
			t.Errorf("%v is allowed after %d s", allowed, second)
		}
		if second == 1 {
			s = elect(s)
		}
	}
}
