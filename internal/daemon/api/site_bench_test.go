package api

import (
	"fmt"
	"testing"

	"splay/internal/base/site"
	"splay/internal/cluster/genesis"
	"splay/internal/cluster/state"
	"splay/internal/power/telemetry"
)

// BenchmarkTheLargestSitesStatus times the parts of GetSite that grow with the nodes, while one node in ten feeders is late.
func BenchmarkTheLargestSitesStatus(b *testing.B) {
	const nodes, feeders = 125_000, 140
	g := genesis.Site{At: 1e15, Cap: nodes * 12_000}
	for i := range nodes {
		hw := site.Hardware{Accelerators: 8, Peak: 2000, Floor: 600, Idle: 300}
		g.Nodes = append(g.Nodes, state.NodeSpec{Name: fmt.Sprint("n", i+1), Feeder: site.FeederID(i * feeders / nodes), Hardware: hw})
	}
	for i := range nodes / 16 {
		g.Jobs = append(g.Jobs, state.Spec{User: fmt.Sprint(i % 100), Accelerators: 64})
	}
	s, err := genesis.Build(g)
	if err != nil {
		b.Fatal(err)
	}
	heard := make([]telemetry.Feeder, feeders)
	for id, tally := range s.Feeders() {
		heard[id].Nodes = tally.Nodes
		if id%10 == 0 {
			heard[id].Nodes--
		}
	}
	for name, part := range map[string]func(){
		"free":    func() { freeAccelerators(s, []site.NodeID{7}) },
		"silent":  func() { silentNodes(s, heard) },
		"imposed": func() { imposedLimits(s) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				part()
			}
		})
	}
}
