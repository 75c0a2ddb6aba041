package history

import (
	"testing"

	pb "splay/api/splayv1"
	"splay/internal/base/site"
)

// judged returns the outcome of a curtailment to 30 kW in which the site has these readings, and then draws 29 kW.
func judged(t *testing.T, readings ...site.Watts) pb.Compliance {
	r := newRig(t)
	r.noise, r.sample.Cap.InForce = 100, 40_000
	r.order(30_000, 0, hour)
	for _, watts := range readings {
		r.step(tenth, watts)
	}
	for range 600 {
		r.step(tenth, 29_000)
	}
	return r.report().GetCurtailments()[0].GetFinding().GetCompliance()
}

// These are the sums of three real agents' readings as a job ended. Their cards never drew over 30 kW together.
func TestReadingsOfDifferentInstantsMakeNoExcursion(t *testing.T) {
	if got := judged(t, 29_903, 28_512, 30_099, 30_732, 27_131); got != unproven {
		t.Errorf("the curtailment is called %v", got)
	}
}

func TestAnExcessThatNoMoveOfWattsExplainsIsAnExcursion(t *testing.T) {
	for what, readings := range map[string][]site.Watts{
		"a spike from a steady draw": {29_900, 29_900, 29_900, 30_732},
		"an excess that lasts":       {29_903, 28_512, 30_099, 30_732, 30_732, 30_732},
		"a tall spike among moves":   {29_000, 20_000, 29_000, 32_500},
		"a spike long after a move":  {28_000, 29_900, 29_900, 29_900, 29_900, 29_900, 29_900, 29_900, 30_732},
	} {
		if got := judged(t, readings...); got != exceeded {
			t.Errorf("%s is called %v", what, got)
		}
	}
}
