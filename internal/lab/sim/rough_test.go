package sim

import (
	"bytes"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/power/lease"
)

// roughSite has two kinds of card that misbehave in every way that the plant knows.
const roughSite = `{"duration_s": 12, "site": {"cap_w": 1.3e6, "nodes": 300, "accelerators_per_node": 4, "feeders": 3},
	"accelerator": {"actuation_ms": 200, "overshoot": 0.05},
	"actual": {"overshoot": 0.02, "sensor_hold_ms": 100, "sensor_bias": 0.03, "flag_late_ms": 100, "flag_missed": 0.2, "flag_false": 0.01,
		"write_ms": [2, 10], "actuation_ms": [20, 90], "settle_ms": 60, "raise_extra_ms": 100, "card_spread": 0.05},
	"kinds": [{"nodes": 120, "accelerator": {"peak_w": 700, "floor_w": 200, "idle_w": 70, "sensor_lag_ms": 1}}],
	"jobs": [{"name": "a", "count": 190, "accelerators": 6, "period_s": [0.5, 1], "shape": [[0.4, 0.7], [0.6, 1]]}],
	"events": [{"at_s": 3, "do": "hang_card", "target": "nodes:9", "for_s": 4}, {"at_s": 3, "do": "lose_card", "target": "nodes:9", "for_s": 4},
		{"at_s": 3, "do": "deafen_card", "target": "nodes:9", "for_s": 4}, {"at_s": 4, "do": "stall", "for_s": 1},
		{"at_s": 5, "do": "isolate", "target": "feeder:1", "for_s": 1}, {"at_s": 9, "do": "isolate", "target": "feeder:1", "for_s": 1}]}`

func TestRoughCardsReplayWhateverTheWorkers(t *testing.T) {
	s := parse(t, roughSite)
	if s.DurationS = 8; !bytes.Equal(records(t, s, 1), records(t, s, 4)) {
		t.Error("the records differ between 1 worker and 4")
	}
}

func TestThePromisesHoldOnRoughAndFaultyCards(t *testing.T) {
	s := parse(t, roughSite)
	w, err := New(s, Options{})
	if err != nil {
		t.Fatal(err)
	}
	allocations := make([]site.Watts, s.Site.Nodes)
	w.Held = func(_ time.Duration, node int, e lease.Entitlement) { allocations[node] = e.Allocation }
	// over counts the nodes of the cut-off feeder whose limits cost more than their allocations, with their first cards and without.
	over := func(at time.Duration) (with, without int) {
		w.RunUntil(at)
		for node := 100; node < 200; node++ {
			hw := s.HardwareOf(node)
			var raised [4]site.Watts
			for card := range raised {
				raised[card] = site.Watts(w.Plant.Node(node).LimitInEffect(card)) - hw.Floor
			}
			if hw.Cost(raised[0]+raised[1]+raised[2]+raised[3]) > allocations[node]+1 {
				with++
			}
			if hw.Cost(raised[1]+raised[2]+raised[3]) > allocations[node]+1 {
				without++
			}
		}
		return with, without
	}
	if _, sound := over(5500 * time.Millisecond); sound > 0 {
		t.Errorf("the sound cards of %d nodes are above the allocation 500 ms after the cut", sound)
	}
	if mended, _ := over(9500 * time.Millisecond); mended > 0 {
		t.Errorf("once the cards have recovered, %d nodes are above their allocations 500 ms after the cut", mended)
	}
	run, err := w.Finish()
	if err != nil {
		t.Fatal(err)
	}
	if summary := run.Judge(); !summary.Held() {
		t.Errorf("%+v", summary.Promises)
	}
}

func TestFaultyCardsAreFlooredOnceTheyRecoverIfNodesHaveNoAllocation(t *testing.T) {
	s := parse(t, roughSite)
	w, err := New(s, Options{})
	if err != nil {
		t.Fatal(err)
	}
	var floors site.Watts
	for node := range s.Site.Nodes {
		hw := s.HardwareOf(node)
		floors += hw.NodeFloor()
	}
	w.Propose(state.Command{SetOutageCap: &state.SetOutageCap{Watts: floors}}, func(state.Result) {})
	// raised counts, by card, the nodes of the cut-off feeder that have it above its floor.
	raised := func(at time.Duration) (counts [4]int) {
		w.RunUntil(at)
		for node := 100; node < 200; node++ {
			for card := range counts {
				if w.Plant.Node(node).LimitInEffect(card) > float64(s.HardwareOf(node).Floor) {
					counts[card]++
				}
			}
		}
		return counts
	}
	stuck, mended := raised(5500*time.Millisecond), raised(9500*time.Millisecond)
	if stuck[0] == 0 || stuck != [4]int{stuck[0]} || mended != [4]int{} {
		t.Errorf("above the floor 500 ms after the cut: %v with the first cards stuck, and %v once they have recovered", stuck, mended)
	}
	run, err := w.Finish()
	if err != nil {
		t.Fatal(err)
	}
	if summary := run.Judge(); !summary.Held() {
		t.Errorf("%+v", summary.Promises)
	}
}
