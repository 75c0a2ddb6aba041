//go:build nvml && kubernetes

package e2e

import (
	"fmt"
	"strings"
	"testing"

	"splay/internal/daemon/nvml/nvmltest"
)

// The Job begins before its queue has the check, so its template has neither splay's label nor its annotations.
func TestKubernetesGrowthWaitsForItsWattsAndCanBePreempted(t *testing.T) {
	nvmltest.Install(t)
	s := newKubeSite(t, 3, capFor(3, 17))
	checks := func(strategy string) {
		s.tool("kubectl patch clusterqueue site --type merge --patch", `{"spec": {"admissionChecksStrategy": `+strategy+`}}`)
	}
	resize := func(pods int) {
		s.tool("kubectl patch job grow --type merge --patch", fmt.Sprintf(`{"spec": {"parallelism": %d}}`, pods))
	}
	running := func(job string) int {
		return strings.Count(s.tool("kubectl get pods --selector job-name="+job+" --field-selector status.phase=Running --output name"), "pod/")
	}
	s.apply(strings.Replace(queues, "nominalQuota: 1000", "nominalQuota: 24", 1))
	t.Cleanup(func() { s.write("end", "") })
	checks("null")
	s.apply(`{apiVersion: batch/v1, kind: Job, metadata: {name: grow, annotations: {kueue.x-k8s.io/elastic-job: "true"}, labels: {kueue.x-k8s.io/queue-name: main}},
spec: {parallelism: 2, completions: 7, template: {spec: {restartPolicy: Never, terminationGracePeriodSeconds: 1,
containers: [{name: sleep, image: none, command: [sh, -c, "until test -e end; do sleep 1; done"], resources: {limits: {nvidia.com/gpu: 4}}}]}}}}`)
	s.eventually("two pods run", func() bool { return running("grow") == 2 })
	checks(`{"admissionChecks": [{"name": "splay"}]}`)
	s.sees("kubectl get workloads --output jsonpath={.items[*].status.admissionChecks[0].message}", "it was running before its queue had this check")

	resize(6)
	s.eventually("the growth has all the quota", func() bool { return strings.Contains(s.tool("kubectl get workloads --output json"), "a higher cap") })
	s.train("small", shape{1, 1, 2}, "main", "")
	s.eventually("it waits for quota", func() bool {
		return strings.Contains(s.tool("kubectl get workloads --output json"), "insufficient unused quota")
	})
	if count := running("grow"); count != 2 {
		t.Errorf("%d pods of 4 run, with power for 17 and a growth that waits", count)
	}
	resize(4)
	s.eventually("four pods run", func() bool { return running("grow") == 4 })
	s.pods("grow", "4//")
	s.pods("small", "1//")

	s.tool("kubectl patch clusterqueue site --type merge --patch", `{"spec": {"preemption": {"withinClusterQueue": "LowerPriority"}}}`)
	resize(5)
	s.eventually("the growth is too large again", func() bool { return strings.Contains(s.tool("kubectl get workloads --output json"), "a higher cap") })
	s.apply(`{apiVersion: kueue.x-k8s.io/v1beta2, kind: WorkloadPriorityClass, metadata: {name: urgent}, value: 9}`)
	s.apply(`{apiVersion: batch/v1, kind: Job, metadata: {name: urgent, labels: {kueue.x-k8s.io/queue-name: main, kueue.x-k8s.io/priority-class: urgent}},
spec: {parallelism: 4, completions: 4, template: {spec: {restartPolicy: Never,
containers: [{name: sleep, image: none, command: [sh, -c, "until test -e end; do sleep 1; done"], resources: {limits: {nvidia.com/gpu: 4}}}]}}}}`)
	s.sees("kubectl get job grow --output jsonpath={.spec.suspend}", "true")
	s.eventually("the urgent Job runs in its place", func() bool { return running("urgent") == 4 && running("grow") == 0 })
}
