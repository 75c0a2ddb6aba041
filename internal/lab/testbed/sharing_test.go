package testbed

import (
	"testing"

	"splay/internal/lab/scenario"
)

func TestEachNodeIsInOneProcessAndOneThatIsStruckIsAlone(t *testing.T) {
	for seed := range int64(50) {
		sc := &scenario.Scenario{Seed: seed, Site: scenario.Site{Nodes: 100}}
		sc.Events = []scenario.Event{{Do: scenario.PowerOff, Target: scenario.Target{Kind: scenario.Nodes, N: 6}}}
		s := &Site{config: Config{AgentsPerProcess: 16}, struck: struckNodes(sc)}
		next, processes := 0, 0
		for _, m := range []*remote{{first: 0, count: 50}, {first: 50, count: 50}} {
			for first := range sc.Site.Nodes {
				count := s.sharers(m, first)
				for node := first; node < first+count; node++ {
					if node != next || s.struck[node] && count > 1 {
						t.Fatalf("seed %d: node %d is in the process of %d nodes from %d, where node %d was due", seed, node, count, first, next)
					}
					next++
				}
				processes += min(count, 1)
			}
		}
		if len(s.struck) != 6 || next != sc.Site.Nodes || processes > 8+2*6 {
			t.Fatalf("seed %d: %d processes have %d nodes, of which %d are struck", seed, processes, next, len(s.struck))
		}
	}
}
