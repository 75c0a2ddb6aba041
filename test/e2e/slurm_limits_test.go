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
	pinned := s.batch("--nodelist n2 --gres gpu:8")
	s.waits(pinned)
	s.tool("scancel " + first)
	s.runs(pinned)
}
