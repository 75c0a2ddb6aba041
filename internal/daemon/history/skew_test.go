package history

import (
	"testing"

	"splay/internal/base/site"
	"splay/test/openbug"
)

// These are the sums of three real agents' readings as a job ended. Their cards never drew over 30 kW together.
func TestReadingsOfDifferentInstantsMakeNoExcursion(t *testing.T) {
	r := newRig(t)
	r.noise, r.sample.Cap.InForce = 100, 40_000
	r.order(30_000, 0, hour)
	for _, watts := range []site.Watts{29_903, 28_512, 30_099, 30_732, 27_131} {
		r.step(tenth, watts)
	}
	for range 600 {
		r.step(tenth, 29_000)
	}
	got := r.report().GetCurtailments()[0].GetFinding().GetCompliance()
	openbug.Expect(t, "a sum of readings of different instants passes for a draw", got == exceeded, "the curtailment is called %v", got)
}
