package sim

import (
	"testing"
	"time"
)

// The last nodes to come to a new primary count as dead for a moment, and are few.
func TestAHealthyStartNotesNoDeadNode(t *testing.T) {
	t.Parallel()
	for seed := 1; seed <= 8; seed++ {
		w, err := New(parse(t, `{"seed": %d, "duration_s": 5, "site": {"cap_w": 360000, "nodes": 30, "accelerators_per_node": 8, "feeders": 3},
			"jobs": [{"name": "a", "count": 30, "accelerators": 8}]}`, seed), Options{})
		if err != nil {
			t.Fatal(err)
		}
		for at := time.Duration(0); at < 5*time.Second; at += 10 * time.Millisecond {
			w.RunUntil(at)
			if noted := w.Controller(w.Leader()).State().Book().BesideDead; noted != 0 {
				t.Fatalf("seed %d: at %v a cap of %v is noted beside dead nodes", seed, at, noted)
			}
		}
	}
}
