package sim

import (
	"testing"
	"time"

	"splay/internal/cluster/shed"
	"splay/test/openbug"
)

const rampsTo = 36_000

// deafInARamp returns a site at 81 s. A curtailment is due at 100 s, and the jobs stall at some watts from 70 to 135 s.
// A card of each node has just gone to its peak limit, and stays there. The budget is set, so no node probes in the ramp.
func deafInARamp(t *testing.T, stalled int) *World {
	t.Helper()
	const nodes = 8
	w := begin(t, 81, `{"duration_s": 160, "accelerator": {"ballast": false},
		"site": {"cap_w": 50000, "swing_w": 20000, "swing_seal": "off", "nodes": %d, "accelerators_per_node": 4},
		"jobs": [{"name": "a", "count": 32, "accelerators": 1, "exchange_w": %d}],
		"events": [{"at_s": 70, "do": "stall", "for_s": 65}, {"at_s": 80, "do": "deafen_card", "target": "nodes:8"},
			{"at_s": 100, "do": "curtail", "cap_w": %d, "ramp_s": 5, "notice_s": 80, "for_s": 100}]}`, nodes, stalled, rampsTo)
	for node := range nodes {
		w.Plant.Node(node).ResetLimits()
	}
	return w
}

// runUntilCardsFail runs until some card is noted as failed, and reports whether a curtailment was said to be met before that.
func runUntilCardsFail(t *testing.T, w *World) (met bool) {
	t.Helper()
	for ; leaderState(w).Book().Feeders[0].Failed == 0; w.RunUntil(w.Now() + 50*time.Millisecond) {
		if w.Now() > 140*time.Second {
			t.Fatal("the cards have not been found")
		}
		plan := shed.New(w.SiteTime(), leaderState(w), shed.World{})
		met = met || plan.Proved(&plan.Outlooks[0])
	}
	return met
}

func TestCardsThatGoDeafInARampAreFoundBeforeItIsSaidToBeMet(t *testing.T) {
	t.Parallel()
	if runUntilCardsFail(t, deafInARamp(t, 800)) {
		t.Error("it was said to be met first")
	}
}

// A draw at the floor shows nothing of a limit.
func TestACurtailmentIsNotSaidToBeMetBesideDeafCardsThatRest(t *testing.T) {
	t.Parallel()
	w := deafInARamp(t, 600)
	met := runUntilCardsFail(t, w)
	var most float64
	for _, row := range finish(t, w).Power[1000:1500] {
		most = max(most, row.DrawW)
	}
	openbug.Expect(t, "a curtailment does not wait for unseen cards", met && most > rampsTo, "it was said to be met, and the draw then came to %.0f W", most)
}
