package sim

import (
	"fmt"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/lab/scenario"
)

// gapLimitW is the limit of these tests. It has room for one node's peak beside 5.6 kW above the floor on each of three others.
const gapLimitW = 47_200

// shortage runs a site of four nodes until a time. It returns by how much the first node's peak
// would have passed gapLimitW at most, and for how long in all.
func (w *World) shortage(until time.Duration) (most float64, lasted time.Duration) {
	const step = 20 * time.Millisecond
	for w.Now() < until {
		over := nodePeakW + w.highestDraw(w.Now()+step, 1, 2, 3) - gapLimitW
		if over > 0 {
			most = max(most, over)
			lasted += step
		}
	}
	return most, lasted
}

// giveWayToFirstNode cuts the first node off, and returns at 25 s with room made for its peak.
func (w *World) giveWayToFirstNode(t *testing.T) {
	t.Helper()
	w.Isolate(false, NodeProcess(0))
	w.RunUntil(20 * time.Second)
	if over, _ := w.shortage(25 * time.Second); over > 0 {
		t.Fatalf("the dead node's peak lacks %.0f W before anything else has happened", over)
	}
}

// busyRack returns a site at 10 s whose four full nodes share one rack of gapLimitW.
func busyRack(t *testing.T, feeders int) *World {
	return begin(t, 10, `{"duration_s": 60,
		"site": {"cap_w": 64000, "swing_w": 1000000, "swing_seal": "off", "nodes": 4, "feeders": %d, "accelerators_per_node": 8,
			"wiring": [{"name": "rack", "nodes": 4, "hard_w": %d}]},
		"jobs": [{"name": "a", "count": 4, "accelerators": 8, "duty": 0.99, "exchange_w": 1500}]}`, feeders, gapLimitW)
}

// keepsRoom fails a test if the first node's peak would pass gapLimitW before a time.
func (w *World) keepsRoom(t *testing.T, until time.Duration) {
	t.Helper()
	if over, lasted := w.shortage(until); over > 0 {
		t.Errorf("the peak lacked up to %.0f W for %v", over, lasted)
	}
}

// The idle node has given up its allocation, and must not have that back with its job before the others have given up more.
func TestAJobsStartLeavesRoomForADeadNodesPeak(t *testing.T) {
	for name, limits := range map[string]string{
		"the site's cap": `"cap_w": %d`,
		"a rack":         `"cap_w": 64000, "wiring": [{"name": "rack", "nodes": 4, "hard_w": %d}]`,
	} {
		for _, feeders := range []int{1, 2, 4} {
			t.Run(fmt.Sprint(name, " on ", feeders, " feeders"), func(t *testing.T) {
				t.Parallel()
				w := begin(t, 10, `{"duration_s": 40, "site": {%s, "swing_w": 1000000, "swing_seal": "off", "nodes": 4, "feeders": %d, "accelerators_per_node": 8},
					"jobs": [{"name": "a", "count": 3, "accelerators": 8, "duty": 0.99, "exchange_w": 1500},
						{"name": "late", "count": 1, "accelerators": 8, "submit_s": 25, "duty": 0.99, "exchange_w": 1500}]}`, fmt.Sprintf(limits, gapLimitW), feeders)
				w.giveWayToFirstNode(t)
				w.keepsRoom(t, 35*time.Second)
				if draw := nodePeakW + w.highestDraw(38*time.Second, 1, 2, 3); draw < 0.95*gapLimitW {
					t.Errorf("with the dead node at its peak the site draws only %.0f W", draw)
				}
			})
		}
	}
}

func TestARackKeepsRoomForADeadNodesPeakWhenItsServerFails(t *testing.T) {
	for _, feeders := range []int{1, 2, 4} {
		t.Run(fmt.Sprint(feeders, " feeders"), func(t *testing.T) {
			t.Parallel()
			w := busyRack(t, feeders)
			w.giveWayToFirstNode(t)
			for id := range site.ControllerID(3) {
				restart := w.Hit(scenario.Kill, ControllerProcess(id+1))
				w.keepsRoom(t, w.Now()+3*time.Second)
				restart()
				w.keepsRoom(t, w.Now()+5*time.Second)
			}
		})
	}
}

// The dead node is alone on its feeder.
func TestARackOnSeveralFeedersMakesRoomForADeadNodesPeak(t *testing.T) {
	t.Parallel()
	w := busyRack(t, 4)
	heal := w.Isolate(false, NodeProcess(0))
	w.RunUntil(15 * time.Second)
	w.keepsRoom(t, 25*time.Second)
	if e := w.exposure(); e.BeneathLimits != 0 || e.GivenWay < 4000 {
		t.Errorf("the status has %+v", e)
	}
	heal()
	w.RunUntil(30 * time.Second)
	if draw := w.highestDraw(35*time.Second, 1, 2, 3); draw < 0.97*gapLimitW*3/4 {
		t.Errorf("the others draw only %.0f W once the node is heard again", draw)
	}
}
