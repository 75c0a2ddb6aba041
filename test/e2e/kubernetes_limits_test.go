//go:build nvml && kubernetes

package e2e

import (
	"fmt"
	"strings"
	"testing"

	"splay/internal/daemon/nvml/nvmltest"
	"splay/test/openbug"
)

func TestKubernetesWorkloadsKeepARacksLimit(t *testing.T) {
	nvmltest.Install(t)
	s := newKubeSite(t, 2, 60_000)
	s.write("wiring.yaml", fmt.Sprintf(`racks: [{name: a, nodes: "n[1-2]", node_peak: 7kW, hard: %dW}]`, capFor(2, 12)))
	s.run("wiring apply wiring.yaml")
	s.train("first", shape{1, 8, 2}, "main", "")
	s.training(1)
	s.train("second", shape{1, 8, 2}, "main", "")
	s.sees(`kubectl get workloads --output jsonpath={.items[*].status.admissionChecks[?(@.state=="Pending")].message}`, `waiting for power under the limit "a"`)
	s.pods("second", "//")
	s.write("end-first", "")
	s.pods("second", "1//")
}

// The cordon only makes sure of a choice that Kubernetes is free to make without it.
func TestKubernetesWorkloadIsKeptOffASpentRack(t *testing.T) {
	nvmltest.Install(t)
	s := newKubeSite(t, 2, 60_000)
	s.write("wiring.yaml", fmt.Sprintf(`racks: [{name: a, nodes: n1, node_peak: 7kW, hard: %dW}, {name: b, nodes: n2, node_peak: 7kW}]`, capFor(1, 4)))
	s.run("wiring apply wiring.yaml")
	s.tool("kubectl cordon n2")
	s.train("astray", shape{1, 8, 2}, "main", "")
	var node string
	s.eventually("the workload is placed or told to wait", func() bool {
		node = s.tool("kubectl get pods --output jsonpath={.items[*].spec.nodeName}")
		return node != "" || strings.Contains(s.tool("kubectl get workloads --output json"), "the limit")
	})
	openbug.ExpectAtTimes(t, "a pod starts beneath a limit that cannot power it", node == "n1", "it is on %s", node)
}
