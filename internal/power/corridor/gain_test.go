package corridor

import (
	"math"
	"testing"
	"time"
)

// The worst draw for a bin is at the top wherever the bin's wave is positive, and at the bottom elsewhere.
func TestNoDrawPassesTheGainOfABand(t *testing.T) {
	const phases = 12
	for samples := 20; samples <= 200; samples++ {
		seconds := float64(samples) / 10
		for bin := 2.0; bin <= seconds; bin++ {
			limit := Limit{Window: time.Duration(samples) * time.Second / 10, FromHz: bin / seconds, ToHz: bin / seconds}
			for phase := range phases {
				var sum, weights float64
				for i := range samples {
					weight := 1 - math.Cos(2*math.Pi*float64(i)/float64(samples))
					wave := math.Cos(2 * math.Pi * bin * (float64(i) + float64(phase)/phases) / float64(samples))
					sum += weight * max(wave, 0)
					weights += weight
				}
				if amplitude := 2 * sum / weights; amplitude > limit.Gain() {
					t.Fatalf("the %s can be %.4f of the width", limit.Measure(), amplitude)
				}
			}
		}
	}
}
