//go:build nvml && kubernetes

package e2e

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"splay/internal/daemon/nvml/nvmltest"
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
	if node != "" {
		t.Fatalf("it is on %s", node)
	}
	s.tool("kubectl label node n1 splay/feeder=0 splay/rack=a")
	s.tool("kubectl label node n2 splay/feeder=0 splay/rack=b")
	s.tool("kubectl uncordon n2")
	s.sees("kubectl get pods --output jsonpath={.items[*].spec.nodeName}:{.items[*].spec.nodeSelector.splay/rack}", "n2:b")
}

// No one feeder can power the workload, and Kueue puts one of its pods on each.
func TestKubernetesWorkloadWaitsForTheNodesThatKueueChose(t *testing.T) {
	nvmltest.Install(t)
	s := startKube(newMixedFleet(t, 60_000, "adopt", "adopt, feeder: 1"))
	for feeder, node := range []string{"n1", "n2"} {
		s.tool(fmt.Sprintf("kubectl label node %s splay/feeder=%d kubernetes.io/hostname=%[1]s group=gpu", node, feeder))
		s.tool("kubectl patch node "+node+" --subresource status --patch", `{"status": {"conditions": [{"type": "Ready", "status": "True"}]}}`)
	}
	s.apply(`{apiVersion: kueue.x-k8s.io/v1beta2, kind: Topology, metadata: {name: hosts}, spec: {levels: [{nodeLabel: kubernetes.io/hostname}]}}
---
{apiVersion: kueue.x-k8s.io/v1beta2, kind: ResourceFlavor, metadata: {name: placed}, spec: {nodeLabels: {group: gpu}, topologyName: hosts}}`)
	s.apply(strings.Replace(queues, "flavors: [{name: any", "flavors: [{name: placed", 1))
	s.run(fmt.Sprintf("cap set --feeder 0 %dW", capFor(1, 6)))
	s.run(fmt.Sprintf("cap set --feeder 1 %dW", capFor(1, 5)))
	s.train("placed", shape{2, 6, 2}, "main", "")
	s.eventually("it waits for the second feeder", func() bool {
		return strings.Contains(s.tool("kubectl get workloads --output json"), "the cap of feeder 1")
	})
	s.run(fmt.Sprintf("cap set --feeder 1 %dW", capFor(1, 6)))
	s.training(1)
}

// sleepers makes a Job whose pods each run until there is a file fail-NAME, which the first to see it removes.
func (s *kubeSite) sleepers(name string, pods, each int, more string) {
	s.Cleanup(func() { s.write("end-"+name, "") })
	s.apply(fmt.Sprintf(`{apiVersion: batch/v1, kind: Job, metadata: {name: %s, labels: {kueue.x-k8s.io/queue-name: main}}, spec: {parallelism: %d, completions: %[2]d,
  template: {spec: {restartPolicy: Never, %[4]s containers: [{name: sleep, image: none, resources: {limits: {nvidia.com/gpu: %[3]d}},
    command: [sh, -c, "until rm fail-%[1]s 2>/dev/null; do test -e end-%[1]s && exit 0; sleep 1; done; exit 1"]}]}}}}`, name, pods, each, more))
}

// runOn waits until a Job's running pods are on just these nodes, in order.
func (s *kubeSite) runOn(name string, nodes ...string) {
	s.Helper()
	s.sees("kubectl get pods --field-selector status.phase=Running --sort-by spec.nodeName --output jsonpath={.items[*].spec.nodeName} --selector job-name="+name, strings.Join(nodes, " "))
}

func TestKubernetesWorkloadIsDividedAmongFeeders(t *testing.T) {
	nvmltest.Install(t)
	s := startKube(newMixedFleet(t, 60_000, "adopt", "adopt, feeder: 1"))
	s.tool("kubectl label node n1 kubernetes.io/hostname=one")
	s.tool("kubectl label node n2 kubernetes.io/hostname=two")
	s.run(fmt.Sprintf("cap set --feeder 0 %dW", capFor(1, 6)))
	s.run(fmt.Sprintf("cap set --feeder 1 %dW", capFor(1, 2)))
	s.sleepers("wide", 4, 2, `affinity: {nodeAffinity: {requiredDuringSchedulingIgnoredDuringExecution: {nodeSelectorTerms: [{matchExpressions: [
    {key: kubernetes.io/hostname, operator: Exists}]}]}}},`)
	s.runOn("wide", "n1", "n1", "n1", "n2")

	// A StatefulSet's pod is made with Kueue's gate, and none of its labels.
	s.apply(`{apiVersion: v1, kind: Pod, metadata: {name: stateful}, spec: {schedulingGates: [{name: kueue.x-k8s.io/admission}],
  containers: [{name: sleep, image: none, resources: {limits: {nvidia.com/gpu: 2}}}]}}`)
	s.sees("kubectl get pod stateful --output jsonpath={.spec.schedulingGates[*].name}", "kueue.x-k8s.io/admission splay/power")

	// Pods that Kueue queues as a group are divided too.
	t.Cleanup(func() { s.write("end-group", "") })
	for i := range 4 {
		s.apply(fmt.Sprintf(`{apiVersion: v1, kind: Pod, metadata: {name: group-%d, annotations: {kueue.x-k8s.io/pod-group-total-count: "4"},
  labels: {job-name: group, kueue.x-k8s.io/queue-name: main, kueue.x-k8s.io/pod-group-name: group}}, spec: {restartPolicy: Never,
  containers: [{name: sleep, image: none, resources: {limits: {nvidia.com/gpu: 2}}, command: [sh, -c, "until test -e end-group; do sleep 1; done"]}]}}`, i))
	}
	s.write("end-wide", "")
	s.runOn("group", "n1", "n1", "n1", "n2")

	// So are unequal pods, of which the largest must here leave the larger feeder to the others.
	t.Cleanup(func() { s.write("end-mixed", "") })
	for i, gpus := range []int{4, 3, 3} {
		s.apply(fmt.Sprintf(`{apiVersion: v1, kind: Pod, metadata: {name: mixed-%d, annotations: {kueue.x-k8s.io/pod-group-total-count: "3"},
  labels: {job-name: mixed, kueue.x-k8s.io/queue-name: main, kueue.x-k8s.io/pod-group-name: mixed}}, spec: {restartPolicy: Never,
  containers: [{name: sleep, image: none, resources: {limits: {nvidia.com/gpu: %d}}, command: [sh, -c, "until test -e end-mixed; do sleep 1; done"]}]}}`, i, gpus))
	}
	s.run(fmt.Sprintf("cap set --feeder 1 %dW", capFor(1, 4)))
	s.write("end-group", "")
	s.runOn("mixed", "n1", "n1", "n2")
}

func TestKubernetesPodThatReplacesAnotherIsKeptOffASpentRack(t *testing.T) {
	nvmltest.Install(t)
	s := newKubeSite(t, 4, 60_000)
	s.write("wiring.yaml", fmt.Sprintf(`racks: [{name: a, nodes: "n[1-2]", node_peak: 7kW, hard: %dW}, {name: b, nodes: "n[3-4]", node_peak: 7kW}]`, capFor(2, 8)))
	s.run("wiring apply wiring.yaml")
	s.tool("kubectl cordon n1 n2 n4")
	s.sleepers("free", 1, 8, "")
	s.runOn("free", "n3")
	s.tool("kubectl uncordon n1")
	s.sleepers("later", 1, 8, "")
	s.runOn("later", "n1")
	s.tool("kubectl uncordon n2")
	s.tool("kubectl cordon n3")
	s.write("fail-free", "")
	s.pods("free", "1//1")
	time.Sleep(3 * time.Second)
	s.runOn("free")
	s.tool("kubectl uncordon n4")
	s.runOn("free", "n4")
}
