package sim

import (
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"splay/internal/base/mono"
	"splay/internal/lab/scenario"
	"splay/internal/power/lease"
)

// Every node starts at once, as when the power returns. Each allocator can answer its nodes about twice a second,
// so their first renewals overload it, and they stray to the controllers.
func TestNodesThatAllStartAtOnceComeToStandOnSlowAllocators(t *testing.T) {
	t.Parallel()
	const nodes = 450
	const text = `{"duration_s": 40, "settle_s": 30, "jobs": [{"name": "a", "count": 1, "accelerators": %[1]d, "period_s": 5, "duty": 0.75}],
		"site": {"cap_w": 675000, "nodes": %[1]d, "accelerators_per_node": 1, "controllers": 3, "feeders": 9, "swing_w": 100000,
			"swing_seal": "on", "limits_from_s": 0.1}}`
	w, err := New(parse(t, text, nodes), Options{StandFrom: 1, Allocators: 3})
	if err != nil {
		t.Fatal(err)
	}
	var everyNode []Process
	for node := range nodes {
		everyNode = append(everyNode, NodeProcess(node))
	}
	w.At(time.Second, w.Hit(scenario.Kill, everyNode...))
	w.Starve(3*time.Millisecond, ControllerProcess(4), ControllerProcess(5), ControllerProcess(6))
	var stands [nodes]mono.Time
	w.Held = func(_ time.Duration, node int, e lease.Entitlement) { stands[node] = e.Stands }
	w.RunUntil(20 * time.Second)

	var asks atomic.Int64
	w.Link = func(from, _ Process, _ *rand.Rand) Fate {
		if _, isNode := from.Node(); isNode {
			asks.Add(1)
		}
		return Fate{}
	}
	w.RunUntil(30 * time.Second)
	standing := 0
	for _, until := range stands {
		if until > mono.Time(w.Now()) {
			standing++
		}
	}
	each := float64(asks.Load()) / nodes / 10
	t.Logf("%d nodes stand, and each asks %.1f times a second", standing, each)
	if standing != nodes || each > 2 {
		t.Error("the overload goes on")
	}
}
