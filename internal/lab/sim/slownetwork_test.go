package sim

import (
	"testing"

	"splay/test/openbug"
)

// This is a tenth of halvard. The dip is about the same part of the cap at any size, and the whole site's 3 U is 6.5% of its cap.
func TestANetworkThatTurnsSlowKeepsTheSwing(t *testing.T) {
	const capW = 6_000_000
	got := keepsAllButTheSwing(t, `{"duration_s": 50, "settle_s": 44, "site": {"cap_w": 6000000, "nodes": 200, "accelerators_per_node": 20},
		"jobs": [{"name": "a", "count": 50, "accelerators": 4}, {"name": "b", "count": 100, "accelerators": 8},
			{"name": "c", "count": 112, "accelerators": 16}, {"name": "d", "count": 37, "accelerators": 32}],
		"events": [{"at_s": 45, "do": "set_network", "delay_ms": 75, "for_s": 5}]}`)
	if got.MostLapsedNodes > 0 {
		t.Fatalf("%d nodes lost their leases", got.MostLapsedNodes)
	}
	openbug.Expect(t, "the draw dips when the network turns slow", got.SwingW > 0.065*capW, "the draw swung by %.1f%% of the cap", 100*got.SwingW/capW)
}
