package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"splay/internal/lab/scenario"
)

func TestEveryLevelOfAWiringHoldsAndIsUsed(t *testing.T) {
	t.Parallel()
	s, err := scenario.Load("../../../scenarios/wired.json")
	if err != nil {
		t.Fatal(err)
	}
	run, err := Run(t.Context(), s, Options{})
	if err != nil {
		t.Fatal(err)
	}
	if summary := run.Judge(); !summary.Held() || summary.Goodput < 0.965 {
		t.Errorf("%+v", summary)
	}
	for _, tier := range run.Wired.Tiers {
		if most := slices.Max(tier.Granted); most < 0.98 {
			t.Errorf("the grants reached only %.3f of a %s's cap", most, tier.Name)
		}
	}
}

// Each rack may have 12.5% over an even share. As feeders, such racks would cost over 0.02.
func TestRacksDoNotCostThePooling(t *testing.T) {
	t.Parallel()
	var goodputs []float64
	for _, wiring := range []string{`[]`, `[{"name": "rack", "nodes": 2, "hard_w": 67500}]`} {
		run, err := Run(t.Context(), parse(t, `{"duration_s": 70, "settle_s": 40,
			"site": {"cap_w": 1200000, "nodes": 40, "accelerators_per_node": 20, "wiring": %s},
			"jobs": [{"name": "a", "count": 10, "accelerators": 4}, {"name": "b", "count": 21, "accelerators": 8},
				{"name": "c", "count": 23, "accelerators": 16}, {"name": "d", "count": 7, "accelerators": 32}]}`, wiring), Options{})
		if err != nil {
			t.Fatal(err)
		}
		summary := run.Judge()
		if goodputs = append(goodputs, summary.Goodput); !summary.Held() {
			t.Errorf("%+v", summary)
		}
	}
	if t.Log(goodputs); goodputs[1] < goodputs[0]-0.008 {
		t.Fail()
	}
}

// Each job's limit is rounded to a step of its own, which for some is over what the rack has left.
func TestARacksCapJustAboveItsFloorsComesIntoForce(t *testing.T) {
	t.Parallel()
	var events []string
	for rack := range 8 {
		events = append(events, fmt.Sprintf(`{"at_s": %d, "do": "set_limit", "limit": "rack-%d", "cap_w": %d}`, 20+3*rack, rack, 2404+2*rack))
	}
	got := judged(t, `{"duration_s": 50, "site": {"cap_w": 64000, "nodes": 8, "accelerators_per_node": 4, "wiring": [{"name": "rack", "nodes": 1, "hard_w": 7000}]},
		"jobs": [{"name": "a", "count": 8, "accelerators": 4, "exchange_w": 1900}], "events": [%s]}`, strings.Join(events, ","))
	for _, promise := range got.Broken() {
		if promise != "swing" {
			t.Errorf("%+v", got)
		}
	}
}
