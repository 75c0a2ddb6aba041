package sim

import (
	"math/rand/v2"
	"testing"
	"time"

	"splay/internal/daemon/parts"
	"splay/internal/power/lease"
)

// Each of these nodes' requests takes over seven datagrams, and every seventh is lost, beside 1% at random.
func TestNodesWithManyJobsKeepTheirLeasesWhilePartsAreLost(t *testing.T) {
	t.Parallel()
	s := parse(t, `{"duration_s": 30, "site": {"cap_w": 600000, "nodes": 6, "accelerators_per_node": 64, "feeders": 2}, "network": {"loss": 0.01},
		"jobs": [{"name": "one", "count": 384, "accelerators": 1}], "events": [{"at_s": 15, "do": "kill", "target": "allocator", "for_s": 5}]}`)
	w, err := New(s, Options{Allocators: 3})
	if err != nil {
		t.Fatal(err)
	}
	w.RunUntil(3 * time.Second)
	sent := map[Process]int{}
	w.Link = func(from, _ Process, _ *rand.Rand) Fate {
		_, isNode := from.Node()
		sent[from]++
		return Fate{Drop: isNode && sent[from]%7 == 0}
	}
	expiries := map[int]time.Duration{}
	w.Held = func(at time.Duration, node int, held lease.Entitlement) {
		if expiry, known := expiries[node]; known && expiry <= at {
			t.Errorf("node %d had no lease at %v", node, at)
		}
		expiries[node] = time.Duration(held.Expiry)
	}
	w.RunUntil(16 * time.Second)
	if w.control.machine(4).life != nil {
		t.Error("the first allocator is alive")
	}
	w.RunUntil(s.Duration())
	for i := range w.nodes {
		if size := w.nodes[i].encoded.Len(); expiries[i] < s.Duration() || size < 4*parts.MaxSize {
			t.Errorf("node %d ends with a lease until %v, and a request of %d bytes", i, expiries[i], size)
		}
	}
}
