package sim

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

// The floors are 28.8 kW, so limits alone could meet the curtailment. The agents hear of it at 5 s, and some or all of them die later.
func TestACurtailmentAboveTheFloorsIsMetWithNoAgents(t *testing.T) {
	try := func(seed uint64, seal string, watts, diesAt, dead int) {
		t.Run(fmt.Sprintf("seed %d, sealing %s, %d W, %d die at %d s", seed, seal, watts, dead, diesAt), func(t *testing.T) {
			t.Parallel()
			keeps(t, judged(t, `{"seed": %d, "duration_s": 65, "settle_s": 64,
				"site": {"cap_w": 72000, "nodes": 12, "accelerators_per_node": 4, "feeders": 2, "swing_w": 40000, "swing_seal": %q},
				"jobs": [{"name": "serving", "count": 2, "accelerators": 2, "protected": true, "jitter": 0.5},
					{"name": "kept", "count": 2, "accelerators": 5}, {"name": "spot", "count": 4, "accelerators": 6, "preemptible": true},
					{"name": "brief", "count": 12, "accelerators": 2, "preemptible": true, "priority": -1, "submit_s": [1, 50], "work_s": [3, 20]},
					{"name": "late", "count": 3, "accelerators": 2, "protected": true, "submit_s": [1, 50], "work_s": [5, 30]}],
				"events": [{"at_s": 39, "do": "curtail", "cap_w": %d, "notice_s": 34, "for_s": 13}, {"at_s": %d, "do": "kill", "target": "nodes:%d"}]}`,
				seed, seal, watts, diesAt, dead), "cap", "curtail")
		})
	}
	try(101, "on", 33000, 25, 12)
	for seed := range uint64(12) {
		random := rand.New(rand.NewPCG(seed, 0))
		try(seed, []string{"on", "off"}[seed%2], 29000+random.IntN(15000), 8+random.IntN(38), min(4+random.IntN(16), 12))
	}
}
