package sim

import (
	"testing"
	"time"

	"splay/test/openbug"
)

func TestAProtectedJobKeepsItsSpeedOnASealedSite(t *testing.T) {
	t.Parallel()
	speed := func(seal string) float64 {
		w := watch(t, `{"duration_s": 150, "site": {"cap_w": 40000, "nodes": 8, "accelerators_per_node": 4, "swing_w": 4000, "swing_seal": %q},
			"jobs": [{"name": "serving", "count": 1, "accelerators": 4, "protected": true}, {"name": "other", "count": 7, "accelerators": 4}]}`, seal)
		w.RunUntil(90 * time.Second)
		before := w.Plant.Outcomes()[0].WorkS
		w.RunUntil(150 * time.Second)
		return (w.Plant.Outcomes()[0].WorkS - before) / 60
	}
	unsealed, sealed := speed("off"), speed("on")
	if unsealed < 0.985 {
		t.Fatalf("even under feedback it runs at %.3f", unsealed)
	}
	openbug.Expect(t, "a sealed site slows a protected job", sealed < 0.985, "it runs at %.3f", sealed)
}
