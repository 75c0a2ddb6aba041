package sim

import (
	"testing"

	"splay/test/openbug"
)

// The cap has 8 kW above the floors, and the silent node's peak alone is 11.2 kW.
func TestNoJobStartsBesideASilentPeakThatNothingCovers(t *testing.T) {
	t.Parallel()
	limits := begin(t, 30, `{"duration_s": 50, "site": {"cap_w": 27200, "swing_w": 1000000, "swing_seal": "off", "nodes": 4, "accelerators_per_node": 8},
		"jobs": [{"name": "a", "count": 1, "accelerators": 8, "submit_s": 15}],
		"events": [{"at_s": 5, "do": "kill", "target": "nodes:1"}]}`).meanLimits()
	openbug.Expect(t, "a job starts although the cap rests on a silent node", len(limits) > 0, "its mean limit is %.0f W", limits[1])
}
