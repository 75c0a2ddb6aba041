package sim

import (
	"fmt"
	"testing"
	"time"

	"splay/internal/lab/scenario"
)

// The second feeder's jobs come and go, so the shares move. No cap is cut.
func TestAFeederKeepsItsAllocationsAsABlipEnds(t *testing.T) {
	for _, protected := range []bool{false, true} {
		for _, paused := range []bool{false, true} {
			t.Run(fmt.Sprint("protected ", protected, " and paused ", paused), func(t *testing.T) {
				t.Parallel()
				w := begin(t, 15, `{"duration_s": 600, "site": {"cap_w": 80000, "nodes": 8, "accelerators_per_node": 8, "feeders": 2, "swing_w": 1e6, "swing_seal": "off"},
					"jobs": [{"name": "a", "count": 1, "accelerators": 2, "protected": %t}, {"name": "b", "count": 7, "accelerators": 8, "period_s": [20, 50], "duty": 0.6}]}`, protected)
				var targets []Process
				for node := range 8 {
					targets = append(targets, NodeProcess(node))
				}
				for blip := range 25 {
					var undo func()
					if paused {
						undo = w.Hit(scenario.Pause, ControllerProcess(1), ControllerProcess(2), ControllerProcess(3))
					} else {
						undo = w.Isolate(false, targets...)
					}
					w.RunUntil(w.Now() + time.Second + time.Duration(blip%5)*300*time.Millisecond)
					undo()
					for end := w.Now() + 13*time.Second; w.Now() < end; w.RunUntil(w.Now() + 50*time.Millisecond) {
						for id := 0; w.Leader() != 0 && id < 2; id++ {
							if page := &w.Controller(w.Leader()).State().Book().Feeders[id]; page.Part < page.Equal(page.Share)/2 {
								t.Fatalf("after blip %d, feeder %d has a Part of %d with a share of %v", blip, id, page.Part, page.Share)
							}
						}
					}
				}
			})
		}
	}
}
