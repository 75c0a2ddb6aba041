package agent

import (
	"math"
	"testing"
	"time"

	"splay/internal/base/mono"
	"splay/internal/power/level"
)

func TestALandingPutsItsLeastDrawOut(t *testing.T) {
	l := landing{began: mono.Time(time.Second), least: 0.5, leastRate: 0.01}
	for since, want := range map[time.Duration]float64{0: 0.5, 20 * time.Second: 0.3, time.Minute: 0} {
		var offer level.Offer
		l.hold(l.began.Add(since), &offer, false)
		if math.Abs(float64(offer.Least)-want) > 1e-6 {
			t.Errorf("after %v the least draw is %.3f of peak, want %.3f", since, offer.Least, want)
		}
	}
}
