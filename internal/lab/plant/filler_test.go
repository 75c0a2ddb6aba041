package plant

import (
	"fmt"
	"testing"
	"time"

	"splay/internal/base/site"
)

func TestAFillerBesideAJobsKernelsTakesItsTime(t *testing.T) {
	// One of the job's cards has a least draw. It exchanges at 500 W from 2 s on, and the filler's kernel draws 2,000 W.
	for _, c := range []struct {
		filler              string
		least, cardW, speed float64
	}{
		{"sharing", 800, 800, 0.8},
		{"sharing", 1800, 1250, 0.5},
		{"yielding", 1800, 515, 0.99},
	} {
		t.Run(fmt.Sprint(c.filler, c.least), func(t *testing.T) {
			b := start(t, fmt.Sprintf(`, "actuation_ms": 0}, "actual": {"filler": %q`, c.filler),
				`, "long_pause": {"every": 1, "seconds": 5, "draw_w": 350}`, 2000, 2000, 2000)
			must(t, b.Node(0).SetLeast(0, site.Watts(c.least)))
			b.expect(t, time.Second, 3*2000, 1)
			b.expect(t, 2500*ms, c.cardW+2*500, c.speed)
			b.expect(t, 5*time.Second, c.least+2*350, 1) // a checkpoint leaves the card to the filler
		})
	}
}
