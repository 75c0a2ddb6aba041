package telemetry

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/rhythm"
	"splay/internal/power/wire"
)

func TestPhasesOfAnUnsteadyJobArriveAsTheyHappened(t *testing.T) {
	const step = rhythm.TrailStep
	random := rand.New(rand.NewPCG(1, 2))
	estimator := rhythm.New(0, &site.Hardware{Peak: 700, Floor: 200}, 1)
	origin := site.Time(time.Hour)
	s := New()
	s.Track(origin, Attempt{Job: 1})
	report := func(at time.Duration) []bool {
		s.Record(origin.Add(at), &wire.Telemetry{Reports: []wire.Report{{Job: 1, At: origin.Add(at), Trail: estimator.Trail(mono.Time(at))}}})
		phases := s.Phases(1)
		return phases.Computing()
	}

	truth, compute := []bool{false}, false
	var at time.Duration
	for n, due := 1, 1; n < 3000; n++ {
		at = time.Duration(n)*step + step/2
		truth = append(truth, compute)
		if random.IntN(15) == 0 {
			compute = !compute
			estimator.Edge(mono.Time(at), compute)
		}
		if n == due {
			due += 1 + random.IntN(rhythm.TrailSteps)
			if got, want := report(at), truth[max(0, len(truth)-phaseSteps):]; !slices.Equal(got, want) {
				t.Fatalf("at %v:\n got %v\nwant %v", at, got, want)
			}
		}
	}
	if got := report(at + 10*time.Second); len(got) != rhythm.TrailSteps {
		t.Errorf("after a silence, %d steps are claimed to be known", len(got))
	}
}
