package sim

import (
	"testing"

	"splay/test/openbug"
)

// The jobs lack under three budgets of draw when the cap is raised, and have four minutes to climb.
func TestAFewJobsClimbAsFastAsAnOperatorsBudgetAllows(t *testing.T) {
	got := keepsAllButTheSwing(t, `{"duration_s": 420, "settle_s": 60, "accelerator": {"actuation_ms": 100},
		"site": {"cap_w": 8000, "nodes": 4, "accelerators_per_node": 2, "feeders": 2, "swing_w": 2300, "swing_seal": "off"},
		"jobs": [{"name": "a", "count": 4, "accelerators": 2, "period_s": [1, 2]}], "events": [{"at_s": 60, "do": "set_cap", "cap_w": 16000}]}`)
	openbug.Expect(t, "a narrow band climbs slowly", got.LateGoodput < 0.97, "the goodput came to %.3f", got.LateGoodput)
}
