package sim_test

import (
	"testing"

	"splay/internal/lab/scenario"
	"splay/internal/lab/sim"
)

func TestANodeThatNeverHadALeaseHasNotKeptOne(t *testing.T) {
	s, err := scenario.Parse([]byte(`{"duration_s": 5, "site": {"cap_w": 50000, "nodes": 4, "accelerators_per_node": 8},
		"jobs": [{"name": "a", "count": 4, "accelerators": 4}], "events": [{"at_s": 0, "do": "kill", "target": "nodes:1"}]}`))
	if err != nil {
		t.Fatal(err)
	}
	w, err := sim.New(s, sim.Options{})
	if err != nil {
		t.Fatal(err)
	}
	w.RunUntil(s.Duration())
	run, err := w.Finish()
	if err != nil {
		t.Fatal(err)
	}
	for _, promise := range run.Judge().Promises {
		if len(promise.Breaches) > 0 {
			t.Errorf("%+v", promise)
		}
	}
}
