package sense_test

import (
	"math/rand/v2"
	"testing"

	"splay/internal/base/device"
)

// The first card's limit is 300 W. It draws 600 W for seven seconds, and then does as each case says.
func TestADeafCardCountsAtItsHighestDrawUntilALimitHoldsIt(t *testing.T) {
	for name, c := range map[string]struct {
		flagsWork, throttled bool
		watts, seconds, want float64
	}{
		"it rests":                            {true, false, 150, 300, 600},
		"it rests at its limit":               {true, false, 300, 300, 600},
		"it rests over its limit":             {true, false, 400, 300, 600},
		"it rests, and there are no flags":    {false, false, 150, 300, 600},
		"it rests for over ten minutes":       {true, false, 150, 610, 600},
		"it rests at its limit for as long":   {true, false, 300, 610, 600},
		"it is mended":                        {true, true, 300, 3, 315},
		"it is mended, with no flags":         {false, false, 300, 3, 315},
		"it is held, but over what it should": {true, true, 400, 3, 400},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, 1, 1, "")
			n, random := r.gang[0], rand.New(rand.NewPCG(1, 1))
			r.limit = 300
			first := device.Reading{Watts: 600}
			n.distort = func(slot int, _ device.Reading) device.Reading {
				reading := device.Reading{Watts: 300, Limited: c.flagsWork}
				if slot == 0 {
					reading = first
				}
				reading.Watts += random.Float64()
				return reading
			}
			r.run(7)
			first = device.Reading{Watts: c.watts, Limited: c.throttled}
			r.run(c.seconds)
			counted := n.hw.Cost(r.limit) + n.learned.Excess + n.learned.Latent(n.limits.Cards)
			near(t, "what it counts at", float64(counted), c.want, 2)
		})
	}
}
