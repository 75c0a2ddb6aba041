package telemetry

import (
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/wire"
)

// A fifth over the cap for 15 minutes is 1.2 times the energy of the rating.
func TestTheSurgeUsedCountsAllOfALongRating(t *testing.T) {
	s := New()
	for elapsed := time.Duration(0); elapsed <= 15*time.Minute; elapsed += Interval {
		at := epoch.Add(elapsed)
		if elapsed == 10*time.Minute { // another leader takes over
			minute := s.Minute()
			s = New()
			s.Inherit(minute)
		}
		s.Record(at, &wire.Telemetry{At: at, Nodes: 1, Draw: 12_000})
		s.Sample(both[:1], 1, Limits{Cap: 10_000, CapInForce: 10_000})
	}
	picture := s.Picture()
	used := picture.SurgeUsed(site.Surge{Ratio: 1.25, Duration: 10 * time.Minute})
	if used < 1.19 || used > 1.21 {
		t.Errorf("%.2f is used, want 1.2", used)
	}
}
