package telemetry

import (
	"testing"

	"splay/internal/power/lease"
	"splay/internal/power/level"
	"splay/internal/power/wire"
)

func TestTheBoundThatHasHeldMostIsShownAndDoesNotFlicker(t *testing.T) {
	s, at := New(), epoch
	pages := []lease.Feeder{{Charge: 1000}, {Charge: 1000}}
	const none, grants, target, band = level.Unbound, level.ByGrants, level.ByTarget, level.ByBand
	for _, c := range []struct {
		pattern []level.Bound
		want    Bound
	}{
		{[]level.Bound{band, band, grants, band, none}, BySwing},
		{[]level.Bound{none, none, band, none}, Unbound},
		{[]level.Bound{grants, grants, none, none, target}, ByCap},
		{[]level.Bound{target, target, band}, ByPeaks},
	} {
		for i := range 200 {
			at = at.Add(Interval)
			s.Record(at, &wire.Telemetry{At: at, Nodes: 1, Level: level.Summary{Running: 1000, Line: 500, Bound: c.pattern[i%len(c.pattern)]}})
			s.Record(at, &wire.Telemetry{At: at, Nodes: 9, Feeder: 1, Level: level.Summary{Running: 9000}})
			p := s.Picture()
			if got, on, of := p.Bound(pages); i >= 100 && (got != c.want || of != 2 || got != Unbound && on != 1) {
				t.Fatalf("after %d reports of %v, the bound is %d on %d of %d feeders", i, c.pattern, got, on, of)
			}
		}
	}
}

func TestWhatHoldsAFeedersFirstJobDownIsShownAtOnce(t *testing.T) {
	s, at := New(), epoch
	for range 200 {
		at = at.Add(Interval)
		s.Record(at, &wire.Telemetry{At: at, Nodes: 1})
	}
	at = at.Add(Interval)
	s.Record(at, &wire.Telemetry{At: at, Nodes: 1, Level: level.Summary{Running: 1000, Line: 500, Bound: level.ByBand}})
	p := s.Picture()
	if got, _, _ := p.Bound([]lease.Feeder{{Charge: 1000}}); got != BySwing {
		t.Errorf("the bound is %d", got)
	}
}
