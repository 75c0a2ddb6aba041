package sim

import (
	"testing"
	"time"

	"splay/internal/cluster/state"
)

// A simulated gang draws by its slowest accelerator, so one that ignores its limit may never pass it.
func TestACutBesideStalledGangsWithDeafCardsIsInForceOnlyIfItHolds(t *testing.T) {
	t.Parallel()
	const cut = 24_000
	w := begin(t, 22, `{"duration_s": 60, "site": {"cap_w": 50000, "swing_w": 1000000, "swing_seal": "off", "nodes": 8, "accelerators_per_node": 4},
		"jobs": [{"name": "a", "count": 8, "accelerators": 4}],
		"events": [{"at_s": 15, "do": "stall", "for_s": 20}, {"at_s": 21, "do": "deafen_card", "target": "nodes:8"}]}`)
	for node := range 8 {
		w.Plant.Node(node).ResetLimits()
	}
	w.RunUntil(23 * time.Second)
	w.Propose(state.Command{SetCap: &state.SetCap{Watts: cut}}, func(state.Result) {})
	for ; w.Now() < 50*time.Second; w.RunUntil(w.Now() + 20*time.Millisecond) {
		draw := 0.0
		for node := range 8 {
			watts, _ := w.Plant.Node(node).Draw()
			draw += watts
		}
		if whole, _ := w.Controller(w.Leader()).State().CapsInForce(); whole == cut && (draw > cut || w.Now() < 35*time.Second) {
			t.Fatalf("it is in force at %v, and the site draws %.0f W", w.Now(), draw)
		}
	}
}
