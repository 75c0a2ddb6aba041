package telemetry

import (
	"slices"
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

// turnover is what one allocator says of a site of one node in each second.
type turnover []level.Summary

// allowed returns the allowance for jobs that ended after each second. A new leader takes over at the second given as election.
func (words turnover) allowed(limits Limits, election int) (allowed []site.Watts) {
	s := New()
	for second, word := range words {
		if second == election {
			minute := s.Minute()
			s = New()
			s.Inherit(minute)
		}
		at := epoch.Add(time.Duration(second) * time.Second)
		s.Record(at, &wire.Telemetry{At: at, Nodes: 1, Draw: 50_000, Level: word})
		s.Sample(both[:1], 1, limits)
		allowed = append(allowed, s.Picture().Allowed.Ended)
	}
	return allowed
}

func TestJobsThatEndAsOthersStartAreAllowedTheirDraw(t *testing.T) {
	// A job of 4 kW ends, and one of the same peak starts. That draws nothing, and then ends too.
	words := turnover{
		{Running: 80_000, Undrawn: 20_000, Ended: 9000},
		{Running: 80_000, Undrawn: 24_000, Ended: 13_000},
		{Running: 74_000, Undrawn: 18_000, Ended: 13_000},
	}
	for _, election := range []int{0, 2} {
		for limits, want := range map[*Limits][]site.Watts{
			{Swing: 1500, NoBallast: true}: {0, 4000, 4000},
			{}:                             {0, 0, 4000},
			{Replaced: 6000}:               {0, 0, 0},
		} {
			if got := words.allowed(*limits, election); !slices.Equal(got, want) {
				t.Errorf("under %+v, with an election at %d: %v are allowed, want %v", *limits, election, got, want)
			}
		}
	}
}

func TestEndsThatMadeNoFallExcuseNoSwing(t *testing.T) {
	for name, words := range map[string]turnover{
		"the next job drew as much": {{Running: 80_000, Undrawn: 20_000}, {Running: 80_000, Undrawn: 20_000, Ended: 4000}},
		"jobs only drew less":       {{Running: 80_000, Undrawn: 20_000, Ended: 9000}, {Running: 80_000, Undrawn: 30_000, Ended: 9000}},
		"the allocator restarted":   {{Running: 80_000, Undrawn: 20_000, Ended: 9000}, {Running: 80_000, Undrawn: 30_000}},
	} {
		if got := words.allowed(Limits{Swing: 1500, NoBallast: true}, 0); slices.Max(got) > 0 {
			t.Errorf("%s: %v are allowed", name, got)
		}
	}
}
