package sim

import (
	"testing"
	"time"

	"splay/internal/base/site"
)

// Jobs take turns at their peak in their nodes' first minute, which pushes the others' level down for a second.
func TestAStallInTheFirstMinuteDoesNotSag(t *testing.T) {
	t.Parallel()
	run, err := Run(t.Context(), parse(t, `{"duration_s": 66, "settle_s": 5,
		"site": {"cap_w": 1536000, "nodes": 24, "accelerators_per_node": 32, "feeders": 8},
		"jobs": [{"name": "all", "count": 768, "accelerators": 1}], "events": [{"at_s": 50, "do": "stall", "for_s": 20}]}`), Options{})
	if err != nil {
		t.Fatal(err)
	}
	units := run.Swing(35*time.Second, 66*time.Second) / run.Judge().UnitW
	if t.Logf("swung by %.2f U", units); units >= site.SwingUnits {
		t.Fail()
	}
}
