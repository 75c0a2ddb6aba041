package analyze

import (
	"math/rand/v2"
	"testing"
	"time"

	"splay/internal/cli/smilog"
)

func TestADrawThatChangesByChanceHasNoLine(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for i := range 1000 {
		track, watts := &track{high: 700, low: 100}, 100.0
		for at := range 200 + random.IntN(3000) {
			if random.IntN(2+i%40) == 0 {
				watts = 800 - watts
			}
			track.busy = append(track.busy, smilog.Sample{At: time.Duration(at) * sensorRefresh, Watts: watts})
		}
		track.worked = span(track.busy)
		if period := track.linePeriod(); period != 0 {
			t.Errorf("draw %d has a period of %v s", i, period)
		}
	}
}
