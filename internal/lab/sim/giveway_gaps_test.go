package sim

import (
	"testing"
	"time"

	"splay/internal/lab/scenario"
	"splay/test/openbug"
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
	return begin(t, 10, `{"duration_s": 40,
		"site": {"cap_w": 64000, "swing_w": 1000000, "swing_seal": "off", "nodes": 4, "feeders": %d, "accelerators_per_node": 8,
			"wiring": [{"name": "rack", "nodes": 4, "hard_w": %d}]},
		"jobs": [{"name": "a", "count": 4, "accelerators": 8, "duty": 0.99, "exchange_w": 1500}]}`, feeders, gapLimitW)
}

// The idle node has given up its allocation. It has that back with its job, a little before the others give up more.
func TestAJobsStartLeavesRoomForADeadNodesPeak(t *testing.T) {
	t.Parallel()
	w := begin(t, 10, `{"duration_s": 40, "site": {"cap_w": %d, "swing_w": 1000000, "swing_seal": "off", "nodes": 4, "accelerators_per_node": 8},
		"jobs": [{"name": "a", "count": 3, "accelerators": 8, "duty": 0.99, "exchange_w": 1500},
			{"name": "late", "count": 1, "accelerators": 8, "submit_s": 25, "duty": 0.99, "exchange_w": 1500}]}`, gapLimitW)
	w.giveWayToFirstNode(t)
	over, lasted := w.shortage(35 * time.Second)
	if lasted > 500*time.Millisecond {
		t.Fatalf("the room was short for %v, which is longer than the known issue says", lasted)
	}
	openbug.Expect(t, "a start takes its watts before the others have given way", over > 0, "the peak lacked up to %.0f W for %v", over, lasted)
}

// Only the feeder's server knows that the slices have been narrowed.
func TestARackKeepsRoomForADeadNodesPeakWhenItsServerFails(t *testing.T) {
	t.Parallel()
	w := busyRack(t, 1)
	w.giveWayToFirstNode(t)
	w.Hit(scenario.Kill, ControllerProcess(w.Leader()))
	over, lasted := w.shortage(35 * time.Second)
	if lasted > 2*time.Second {
		t.Fatalf("the room was short for %v, which is longer than the known issue says", lasted)
	}
	openbug.Expect(t, "a new server starts from whole slices", over > 0, "the peak lacked up to %.0f W for %v", over, lasted)
}

// The dead node is alone on its feeder.
func TestARackOnSeveralFeedersMakesRoomForADeadNodesPeak(t *testing.T) {
	t.Parallel()
	w := busyRack(t, 4)
	w.Isolate(false, NodeProcess(0))
	w.RunUntil(20 * time.Second)
	over, _ := w.shortage(25 * time.Second)
	if e := w.exposure(); float64(e.BeneathLimits) < over {
		t.Fatalf("the peak lacks %.0f W, and the status has %+v", over, e)
	}
	openbug.Expect(t, "only a dead node's own feeder gives way beneath a named limit", over > 0, "the peak lacks %.0f W", over)
}
