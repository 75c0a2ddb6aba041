//go:build nvml && slurm

package e2e

import (
	"fmt"
	"testing"

	"splay/internal/daemon/nvml/nvmltest"
)

func TestSlurmsJobsKeepEachRacksLimit(t *testing.T) {
	nvmltest.Install(t)
	s := newSlurmSite(t, 3, 60_000)
	s.write("wiring.yaml", fmt.Sprintf(`racks: [{name: a, nodes: "n[1-2]", node_peak: 7kW, hard: %dW}, {name: b, nodes: n3, node_peak: 7kW}]`, capFor(2, 12)))
	s.run("wiring apply wiring.yaml")
	first := s.batch("--nodelist n1 --gres gpu:8")
	s.runs(first)

	// Slurm chooses the first idle node, whose rack is spent, so the job is moved.
	moved := s.batch("--gres gpu:8")
	s.runs(moved)
	if nodes := s.nodesOf(moved); nodes != "n3" {
		t.Errorf("the second job runs on %s", nodes)
	}
	pinned := s.batch("--nodelist n2 --gres gpu:8")
	s.waits(pinned)
	s.tool("scancel " + first)
	s.runs(pinned)
}
