package agent

import (
	"math/rand/v2"
	"testing"
	"time"

	"splay/internal/base/mono"
)

// timed returns the mean cycle that crossings give a job of one second, of whose rests the readings show a part.
func timed(c *crossings, seen float64, masked bool) (mean time.Duration) {
	const cycles = 400
	random, now := rand.New(rand.NewPCG(1, 1)), c.rested
	for range cycles {
		if now = now.Add(time.Second); random.Float64() < seen {
			c.cross(now, 0, masked)
			c.cross(now.Add(time.Second/10), 1, masked)
		}
		mean += c.cycle / cycles
	}
	return mean
}

func TestRestsThatGoUnseenHardlyLengthenTheCycle(t *testing.T) {
	for name, masked := range map[string]bool{"between two readings": false, "under ballast": true} {
		c := crossings{rested: mono.Time(time.Hour)}
		timed(&c, 1, false)
		if got := timed(&c, 0.7, masked); got < time.Second*99/100 || got > time.Second*6/5 {
			t.Errorf("%s: a cycle of 1s is taken for %v", name, got)
		}
	}
}
