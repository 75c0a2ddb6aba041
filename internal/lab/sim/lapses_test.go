package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"splay/internal/cluster/events"
)

func TestEachLapseSilenceAndOutageIsOneEvent(t *testing.T) {
	t.Parallel()
	w := watch(t, `{"duration_s": 100, "site": {"cap_w": 192000, "nodes": 12, "accelerators_per_node": 8},
		"jobs": [{"name": "j", "count": 12, "accelerators": 8}]}`)
	cut := func(span time.Duration, severed func(Process) bool, want ...string) {
		t.Helper()
		last := w.Controller(w.Leader()).State().Events().Last()
		w.Link = func(from, to Process, _ *rand.Rand) Fate { return Fate{Drop: severed(from) || severed(to)} }
		w.RunUntil(w.Now() + span)
		w.Link = nil
		w.RunUntil(w.Now() + 10*time.Second)
		var got []string
		for e := range w.Controller(w.Leader()).State().Events().Find(events.Query{After: last, OldestFirst: true}) {
			if len(e.Nodes) == 0 || slices.Contains(e.Nodes, 1) {
				got = append(got, fmt.Sprint(e.Kind))
			}
			if e.Kind == events.NodesOut && e.Count != 12 {
				t.Errorf("the outage is of %d nodes", e.Count)
			}
		}
		if !slices.Equal(got, want) {
			t.Errorf("a cut of %v leaves %v, want %v", span, got, want)
		}
	}
	one := func(p Process) bool { return p == NodeProcess(0) }
	nodes := func(p Process) bool { return p >= NodeProcess(0) }
	w.RunUntil(0)
	cut(0, one)
	cut(100*time.Millisecond, one)
	cut(700*time.Millisecond, one, "node.lapsed")
	cut(5*time.Second, one, "node.silent", "node.heard")
	cut(700*time.Millisecond, nodes, "outage.nodes", "node.lapsed")
	cut(1300*time.Millisecond, nodes, "outage.nodes", "node.lapsed")
	cut(5*time.Second, nodes, "outage.nodes", "node.silent", "node.heard")
	cut(5*time.Second, func(Process) bool { return true }, "outage.controllers", "election", "outage.nodes", "node.lapsed")
}
