package level

import (
	"math"
	"math/rand/v2"
	"testing"
)

func TestGaugeAgreesWithItsRamps(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	type ramp struct{ slope, from, to float64 }
	var ramps []ramp
	g := gauge{base: 1000}
	for range 500 {
		from := 0.1 + 0.5*random.Float64()
		r := ramp{1e4 * random.Float64(), from, from + 0.5*random.Float64()}
		ramps = append(ramps, r)
		g.add(r.slope, r.from, r.to)
	}
	c := total(&g)
	for level := 0.2; level < 0.9; level += 0.013 {
		want := g.base
		for _, r := range ramps {
			want += r.slope * (min(max(level, r.from), r.to) - r.from)
		}
		if got := c.watts(level); math.Abs(got-want) > 0.001*c.watts(highest) {
			t.Errorf("at level %.3f the gauge reads %.0f W, its ramps %.0f W", level, got, want)
		}
		if got := c.fill(c.watts(level)); math.Abs(got-level) > 1e-6 {
			t.Errorf("the watts of level %.3f fill to %.6f", level, got)
		}
	}
	if got := c.fill(g.base - 1); got != lowest {
		t.Errorf("less than the base fills to %v", got)
	}
	if got := c.fill(c.watts(highest)); got != highest {
		t.Errorf("all that is wanted fills to %v", got)
	}
}
