package sim

import (
	"testing"

	"splay/test/openbug"
)

// A round trip of 200 ms has the feeder rest, and an equal share is 850 W.
func TestAJobThatStartsOnASlowNetworkHasTheLeastLevel(t *testing.T) {
	t.Parallel()
	limits := begin(t, 40, `{"duration_s": 60, "site": {"cap_w": 27200, "swing_w": 1000000, "swing_seal": "off", "nodes": 4, "accelerators_per_node": 8},
		"jobs": [{"name": "a", "count": 1, "accelerators": 8, "submit_s": 20, "duty": 0.99, "exchange_w": 1500}],
		"events": [{"at_s": 5, "do": "set_network", "delay_ms": 100, "jitter_ms": 0.2, "loss": 0}]}`).meanLimits()
	limit, started := limits[1]
	openbug.Expect(t, "a job starts on loans that a resting feeder does not make", started && limit < 900, "its mean limit is %.0f W", limit)
}
