package history

import (
	"math/rand/v2"
	"testing"

	pb "splay/api/splayv1"
	"splay/internal/base/site"
)

func TestNoiseAloneMakesNoExcursion(t *testing.T) {
	const limit, noise = 700_000, 500
	for _, c := range []struct {
		steady, spike float64 // over the limit, in standard deviations
		want          pb.Compliance
	}{{-6, 0, kept}, {-1, 0, unproven}, {0, 0, unproven}, {1, 0, exceeded}, {-6, 18, exceeded}} {
		r, random := newRig(t), rand.New(rand.NewPCG(1, 2))
		r.noise, r.sample.Cap.InForce = noise, limit
		r.order(limit, 0, hour)
		for i := range 1800 {
			over := c.steady + random.NormFloat64()
			if i == 300 {
				over += c.spike
			}
			r.step(tenth, limit+site.Watts(noise*over))
		}
		// The first is made of tallies, and the second of single readings.
		for _, report := range []*pb.GridReport{r.report(), must(r.reader().Report((midnight + 10*second).time(), (midnight + 50*second).time()))} {
			for _, f := range []*pb.Finding{report.GetFindings()[0], report.GetCurtailments()[0].GetFinding()} {
				if f.GetCompliance() != c.want || f.GetLimitW() != limit || (f.GetWorstW() > limit) != (c.want != kept) {
					t.Errorf("%+v: %v", c, f)
				}
			}
			if (len(report.GetExcursions()) > 0) != (c.want == exceeded) {
				t.Errorf("%+v: the excursions are %v", c, report.GetExcursions())
			}
		}
	}
}
