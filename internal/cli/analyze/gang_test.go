package analyze

import (
	"fmt"
	"math"
	"math/rand/v2"
	"sort"
	"strings"
	"testing"
)

// wandering is a job whose every cycle is longer or shorter by chance.
func wandering(random *rand.Rand, period, jitter float64) load {
	starts := []float64{-period * random.Float64()}
	for starts[len(starts)-1] < 130 {
		starts = append(starts, starts[len(starts)-1]+period*math.Exp(jitter*random.NormFloat64()))
	}
	return func(t float64) float64 {
		if i := sort.SearchFloat64s(starts, t); t-starts[i-1] < 0.7*(starts[i]-starts[i-1]) {
			return 650
		}
		return 150
	}
}

// onNodes logs each job on so many nodes, whose clocks differ by up to 40 ms.
func onNodes(random *rand.Rand, nodes int, jobs ...load) (sources []Source) {
	for i, job := range jobs {
		for node := range nodes {
			skew := 0.04 * random.Float64()
			sources = append(sources, record(fmt.Sprint("job", i, "-node", node), random.Uint64(), func(t float64) float64 { return job(t + skew) }))
		}
	}
	return sources
}

func TestTheNodesOfOneJobAreNotJobsInStep(t *testing.T) {
	for name, c := range map[string]struct {
		jobs, nodes    int
		spread, jitter float64 // of the periods, from 3 s
	}{
		"periods of their own":    {10, 8, 4, 0},
		"one period, with jitter": {10, 8, 0, 0.03},
		"three large jobs":        {3, 12, 4, 0.01},
		"no rhythm":               {8, 4, 4, 0.6},
		"single nodes":            {30, 1, 4, 0.01},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(1, 9))
			var jobs []load
			for range c.jobs {
				jobs = append(jobs, wandering(random, 3+c.spread*random.Float64(), c.jitter))
			}
			r, text := analyzed(t, onNodes(random, c.nodes, jobs...)...)
			unit := 500 * float64(c.nodes) * math.Sqrt(float64(c.jobs))
			if strings.Contains(text, "IN STEP") || math.Abs(r.Site.Unit/unit-1) > 0.05 {
				t.Fatalf("U is %.0f W, but\n%s", unit, text)
			}
			for i, row := range r.Jobs {
				if row.Number != 1+i/c.nodes {
					t.Fatalf("%s is of job %d in\n%s", row.Source, row.Number, text)
				}
			}
		})
	}
}

func TestALockIsNotTakenForOneJob(t *testing.T) {
	for name, c := range map[string]struct {
		locked, nodes, others int
		spread                float64 // of the phases, as a part of the period
	}{
		"tight, beside a few others": {24, 1, 3, 0.01},
		"loose, beside many others":  {24, 1, 24, 0.07},
		"of jobs on several nodes":   {10, 4, 0, 0.05},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(2, 9))
			var jobs []load
			for range c.locked {
				jobs = append(jobs, pulses(3, 0.7, 0.5+c.spread*random.NormFloat64(), 650, 150))
			}
			for range c.others {
				jobs = append(jobs, wandering(random, 4+4*random.Float64(), 0.01))
			}
			if _, text := analyzed(t, onNodes(random, c.nodes, jobs...)...); !strings.Contains(text, "IN STEP") {
				t.Error(text)
			}
		})
	}
}
