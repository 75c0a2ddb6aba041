package sim

import (
	"testing"
	"time"

	"splay/internal/base/site"
)

// The jobs that end have 60 accelerators, which idle at 300 W and have a peak of 2 kW. They take 10 s to stop, and leave no job that swings.
func TestTheStatusAllowsForWhatEndedJobsDrew(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		capW        int
		shape       string
		least, most site.Watts
	}{
		"idle":        {160_000, `"compute_w": 300, "exchange_w": 300`, 0, 3000},
		"busy":        {160_000, `"compute_w": 1400, "exchange_w": 600`, 66_000, 70_000},
		"a tight cap": {90_000, `"compute_w": 1400, "exchange_w": 1400`, 30_000, 60_000},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := watch(t, `{"duration_s": 150, "site": {"cap_w": %d, "nodes": 10, "accelerators_per_node": 8}, "accelerator": {"ballast": false},
				"jobs": [{"name": "stay", "count": 10, "accelerators": 2, "compute_w": 1400, "exchange_w": 1400}, {"name": "go", "count": 30, "accelerators": 2, %s}],
				"events": [{"at_s": 130, "do": "cancel", "group": "go"}]}`, c.capW, c.shape)
			for at := 142 * time.Second; at <= 150*time.Second; at += time.Second {
				if w.RunUntil(at); w.site().Swing > 15_000+w.site().Allowed.Ended {
					t.Errorf("at %v the swing is %v, and %v of it is allowed", at, w.site().Swing, w.site().Allowed.Ended)
				}
			}
			if got := w.site().Allowed.Ended; got < c.least || got > c.most {
				t.Errorf("%v is allowed, want %v to %v", got, c.least, c.most)
			}
		})
	}
}
