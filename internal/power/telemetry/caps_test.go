package telemetry

import (
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/level"
	"splay/internal/power/wire"
)

// elect returns the Site of the next leader.
func elect(s *Site) *Site {
	next := New()
	next.Inherit(s.Minute())
	return next
}

func TestCapsAreAllowedTheirRangeHoweverOftenTheyMove(t *testing.T) {
	for name, c := range map[string]struct {
		caps func(second site.Watts) (whole, first, other site.Watts) // 0 for none
		want site.Watts
	}{
		"to and fro":   {func(s site.Watts) (_, _, _ site.Watts) { return 58_000 + s%2*2000, 0, 0 }, 2000},
		"ever lower":   {func(s site.Watts) (_, _, _ site.Watts) { return 60_000 - s*100, 0, 0 }, 4000},
		"slack":        {func(s site.Watts) (_, _, _ site.Watts) { return 900_000 + s%2*2000, 0, 0 }, 0},
		"two, opposed": {func(s site.Watts) (_, _, _ site.Watts) { return 0, 30_000 + s%2*1000, 30_000 - s%2*1000 }, 2000},
	} {
		s := New()
		sample := func(second, capsOf int) site.Watts {
			at := epoch.Add(time.Duration(second) * time.Second)
			for _, id := range both {
				s.Record(at, &wire.Telemetry{Feeder: id, At: at, Nodes: 1, Draw: 25_000, Level: level.Summary{Want: 50_000}})
			}
			whole, first, other := c.caps(site.Watts(capsOf))
			s.Sample(both, 2, Limits{Cap: whole, Feeders: []FeederLimits{{Cap: first}, {Cap: other}}})
			return s.Picture().Allowed.Cap
		}
		for second := range 40 {
			sample(second, second)
		}
		if got := sample(40, 40); got != c.want {
			t.Errorf("%s: %v is allowed, want %v", name, got, c.want)
		}
		for second := 41; second < 43; second++ {
			if s = elect(s); sample(second, 40) != c.want {
				t.Errorf("%s: %v is allowed after an election, want %v", name, s.Picture().Allowed.Cap, c.want)
			}
		}
		if got := sample(43, 39); got != c.want {
			t.Errorf("%s: %v is allowed once a new leader has seen a step back, want %v", name, got, c.want)
		}
		if got := sample(110, 39); got != 0 {
			t.Errorf("%s: %v is allowed over a minute later", name, got)
		}
	}
}

func TestTheStepsOfManyCapsAreHandedOnInBoundedRoom(t *testing.T) {
	s := New()
	for second := range 3 {
		sample := Sample{At: epoch.Add(time.Duration(second) * time.Second)}
		for which := range 400 {
			sample.capSteps = append(sample.capSteps, wire.CapStep{Cap: which, Low: site.Watts(10 * second), High: site.Watts(10*second + 10)})
		}
		s.history = append(s.history, sample)
	}
	steps := 0
	for _, second := range s.Minute() {
		steps += len(second.CapSteps)
	}
	if _, _, allowed := swing(elect(s).earlier, 0); steps > mostSteps || allowed.Cap != 400*30 {
		t.Errorf("%d steps are handed on, and %v is allowed", steps, allowed.Cap)
	}
}

func TestACapThatChangesAtAnElectionIsAllowedFor(t *testing.T) {
	caps := func(whole, feeder site.Watts) Limits {
		return Limits{Cap: whole, Feeders: []FeederLimits{{Cap: feeder}}}
	}
	for name, c := range map[string]struct {
		next  Limits
		tenth int
		want  site.Watts
	}{
		"the site's":           {caps(40_000, 50_000), 20, 20_000},
		"a feeder's":           {caps(60_000, 45_000), 20, 5000},
		"neither":              {caps(60_000, 50_000), 20, 0},
		"after a long silence": {caps(40_000, 45_000), 700, 0},
	} {
		s := New()
		hear(s, 0, 1, 45_000, caps(60_000, 50_000))
		// A leader may also lose the lead before its first sample.
		for _, next := range []*Site{elect(s), elect(elect(s))} {
			if hear(next, c.tenth, 1, 40_000, c.next); next.Picture().Allowed.Cap != c.want {
				t.Errorf("%s: %v is allowed, want %v", name, next.Picture().Allowed.Cap, c.want)
			}
		}
	}
}
