package sim

import (
	"testing"
	"time"

	"splay/test/openbug"
)

// waitForAFloor returns how long a new node of a sealed site's first feeder waits, beside some events.
func waitForAFloor(t *testing.T, events string) time.Duration {
	t.Helper()
	w := begin(t, 30, `{"duration_s": 300, "events": [%s],
		"site": {"cap_w": 400000, "nodes": 32, "accelerators_per_node": 8, "feeders": 2, "swing_w": 60000, "swing_seal": "on"},
		"jobs": [{"name": "a", "count": 32, "accelerators": 8, "period_s": [2, 4]}]}`, events)
	enrolNewcomer(w)
	began := w.Now()
	for covered := false; !covered && w.Now() < 290*time.Second; {
		w.RunUntil(w.Now() + time.Second)
		s := leaderState(w)
		covered = s.Covered(s.NodeByName("new"))
	}
	return w.Now() - began
}

func TestANewcomerOnASilentFeederOfASealedSiteWaitsNoLongerThanOnAnother(t *testing.T) {
	t.Parallel()
	plain, silent := waitForAFloor(t, ""), waitForAFloor(t, `{"at_s": 20, "do": "isolate", "target": "feeder:0"}`)
	openbug.Expect(t, "a newcomer waits for steps that nobody hears", silent > 2*plain, "it waited for %v, against %v", silent, plain)
}
