package sim

import (
	"slices"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/lab/scenario"
	"splay/internal/power/lease"
)

// One allocator of six is overloaded throughout, and keeps a feeder. A gang then loses a node on a feeder that it does not serve.
func TestAnOverloadedServerDelaysNoRestartOnAnotherFeeder(t *testing.T) {
	t.Parallel()
	const controllers, allocators = 3, 6
	w, err := New(parse(t, `{"duration_s": 60, "settle_s": 10,
		"site": {"cap_w": 420000, "nodes": 36, "accelerators_per_node": 8, "feeders": 6, "controllers": %d},
		"jobs": [{"name": "gang", "count": 1, "accelerators": 16, "even": true, "retries": 3, "spares": 1, "submit_s": 1}],
		"events": [{"at_s": 25, "do": "lose_node", "group": "gang"}]}`, controllers), Options{Allocators: allocators})
	if err != nil {
		t.Fatal(err)
	}
	w.RunUntil(15 * time.Second)
	state := w.Controller(w.Leader()).State()
	used := state.Node(state.Job(1).Placement[0].Node).Feeder
	var other site.ControllerID
	for id, page := range state.Book().Feeders {
		if site.FeederID(id) != used {
			other = page.Primary.ID
		}
	}
	w.Starve(18*time.Millisecond, ControllerProcess(other))
	w.RunUntil(60 * time.Second)
	run, err := w.Finish()
	if err != nil {
		t.Fatal(err)
	}
	took := run.Judge().RestartS[scenario.LoseNode]
	serves := func(page lease.Feeder) bool { return page.Primary.ID == other }
	if !slices.ContainsFunc(w.Controller(w.Leader()).State().Book().Feeders, serves) {
		t.Fatal("the overloaded server lost its feeder, so its overload did not last")
	}
	if took == 0 || took > 16 {
		t.Errorf("the restart took %v s, where 0 is never", took)
	}
}
