//go:build nvml && kubernetes

package e2e

import (
	"path/filepath"
	"syscall"
	"testing"

	"splay/internal/daemon/nvml/nvmltest"
)

func TestKubernetesPodsGetTheGateThoughTheCheckRestarts(t *testing.T) {
	nvmltest.Install(t)
	s := newKubeSite(t, 1, capFor(1, 8))
	s.sees("kubectl get mutatingwebhookconfiguration splay-admit --output jsonpath={.webhooks[2].failurePolicy}", "Fail")
	_ = s.bridges[0].end(syscall.SIGKILL)

	// An upgrade applies the manifests while the check is down. This check ran outside a pod, so it had put a URL in place of their Service.
	s.write("service.yaml", `[{op: replace, path: /webhooks/0/clientConfig, value: &s {service: {name: splay-admit, namespace: splay}}},
{op: replace, path: /webhooks/1/clientConfig, value: *s}]`)
	s.tool("kubectl patch mutatingwebhookconfiguration splay-admit --type json --patch-file service.yaml")
	s.tool("kubectl apply --filename " + must(filepath.Abs("../../kubernetes/manifests/admit.yaml")))

	const queued = `{apiVersion: v1, kind: Pod, metadata: {name: stateful}, spec: {schedulingGates: [{name: kueue.x-k8s.io/admission}], containers: [{name: sleep, image: none`
	s.apply(queued + `}]}}`)
	s.tool("kubectl delete pod stateful --wait=false")
	s.write("pod.yaml", "---\n"+queued+`, resources: {limits: {nvidia.com/gpu: 2}}}]}}`)
	s.write("refused", "kubectl create --dry-run=server --filename pod.yaml 2>&1 | grep --count pods.admit.splay")
	s.sees("sh refused", "1\n")

	s.sleepers("early", 1, 8, "")
	s.sees("kubectl get workloads --output jsonpath={.items[*].status.admissionChecks[0].state}", "Pending")
	s.serve("splay-kube admit --kubeconfig splay-admit --config splay/client.yaml")
	s.runOn("early", "n1")
	s.sees("kubectl get pods --selector splay/placed --output jsonpath={.items[*].spec.nodeName}", "n1")
}
