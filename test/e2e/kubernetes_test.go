//go:build nvml && kubernetes

package e2e

import (
	"context"
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"encoding/base64"
	"encoding/pem"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"splay/internal/daemon/nvml/nvmltest"
)

// These tests run a real etcd, API server, Job controller, scheduler and Kueue, with the manifests of
// kubernetes/manifests and a stand-in for each kubelet. .ci/beneath installs them and runs these.

// kubeSite is a fleet whose nodes are Kubernetes'.
type kubeSite struct {
	*fleet
	bridges []*daemon // the processes of splay-kube
}

const queues = `
{apiVersion: v1, kind: Namespace, metadata: {name: ada}}
---
{apiVersion: scheduling.k8s.io/v1, kind: PriorityClass, metadata: {name: urgent}, value: 1000}
---
{apiVersion: kueue.x-k8s.io/v1beta2, kind: ResourceFlavor, metadata: {name: any}}
---
apiVersion: kueue.x-k8s.io/v1beta2
kind: ClusterQueue
metadata: {name: site}
spec:
  namespaceSelector: {}
  admissionChecksStrategy: {admissionChecks: [{name: splay}]}
  resourceGroups:
  - coveredResources: [nvidia.com/gpu]
    flavors: [{name: any, resources: [{name: nvidia.com/gpu, nominalQuota: 1000}]}]
---
{apiVersion: kueue.x-k8s.io/v1beta2, kind: LocalQueue, metadata: {name: main, namespace: ada}, spec: {clusterQueue: site}}
`

func newKubeSite(t *testing.T, nodes, capW int) *kubeSite {
	t.Helper()
	return startKube(newFleet(t, nodes, "adopt", capW))
}

// startKube starts Kubernetes and Kueue on a fleet's nodes.
func startKube(f *fleet) *kubeSite {
	f.Helper()
	s, nodes := &kubeSite{fleet: f}, len(f.cards)
	s.startKubernetes()
	s.startKueue()
	manifests := must(filepath.Abs("../../kubernetes/manifests"))
	s.tool("kubectl apply --warnings-as-errors --kustomize", manifests)
	s.tool("kubectl apply --warnings-as-errors --dry-run=server --filename", manifests+"/unlimit.yaml")
	s.apply(queues)
	// Each program has only what the manifests give its service account.
	for _, account := range []string{"splay-node", "splay-admit"} {
		s.kubeconfig(account, strings.TrimSpace(s.tool("kubectl create token --namespace splay "+account)))
	}
	s.serve("splay-kube admit --kubeconfig splay-admit --config splay/client.yaml")
	for node := range s.cards {
		s.launch(s.program(context.Background(), fmt.Sprintf("standin-kubelet admin %s %[1]s.sock @%s-%[1]s", node, s.hookPrefix())))
		s.serve(fmt.Sprintf("splay-kube notes --kubeconfig splay-node --node %s --kubelet %[1]s.sock --notes %[1]s/notes --priorities urgent=10", node))
	}
	s.sees("kubectl get nodes --output jsonpath={.items[*].status.allocatable.pods}", strings.TrimSpace(strings.Repeat("110 ", nodes)))
	s.sees("kubectl get clusterqueue site --output jsonpath={.status.conditions[0].status}", "True")
	return s
}

func (s *kubeSite) serve(line string) {
	s.bridges = append(s.bridges, s.launch(s.program(context.Background(), line)))
}

// server starts a program that has nothing to save, and so is killed at the end.
func (s *kubeSite) server(line string) {
	d := s.launch(s.program(context.Background(), line))
	s.Cleanup(func() { _ = d.end(syscall.SIGKILL) })
}

func (s *kubeSite) kubeconfig(name, token string) {
	s.write(name, fmt.Sprintf(`{current-context: c, contexts: [{name: c, context: {cluster: c, user: u, namespace: ada}}], users: [{name: u, user: {token: %s}}],
clusters: [{name: c, cluster: {server: "https://127.0.0.1:6443", certificate-authority: certs/apiserver.crt}}]}`, token))
}

func (s *kubeSite) apply(manifest string) {
	s.Helper()
	s.write("manifest.yaml", "---\n"+manifest) // or a leading brace would be taken for JSON
	s.tool("kubectl apply --filename manifest.yaml")
}

func (s *kubeSite) startKubernetes() {
	token := rand.Text()
	s.write("tokens", token+",admin,1,system:masters\n")
	s.write("accounts.key", string(pem.EncodeToMemory(&pem.Block{Type: "RSA PRIVATE KEY", Bytes: x509.MarshalPKCS1PrivateKey(must(rsa.GenerateKey(rand.Reader, 2048)))})))
	s.kubeconfig("admin", token)
	s.Setenv("KUBECONFIG", filepath.Join(s.dir, "admin"))
	s.Setenv("KUBECACHEDIR", filepath.Join(s.dir, "cache"))
	s.server("etcd --data-dir etcd --unsafe-no-fsync --log-level error")
	s.server(`kube-apiserver --etcd-servers http://127.0.0.1:2379 --bind-address 127.0.0.1 --advertise-address 127.0.0.1 --endpoint-reconciler-type none
		--cert-dir certs --token-auth-file tokens --authorization-mode RBAC --allow-privileged --service-cluster-ip-range 10.0.0.0/24
		--service-account-issuer test --service-account-key-file accounts.key --service-account-signing-key-file accounts.key
		--disable-admission-plugins TaintNodesByCondition,ServiceAccount`)
	s.sees("kubectl get --raw /readyz", "ok")
	s.server("kube-controller-manager --kubeconfig admin --leader-elect=false --secure-port 0 --controllers job")
	s.server("kube-scheduler --kubeconfig admin --leader-elect=false --secure-port 0")
}

// startKueue starts Kueue, whose webhooks borrow the API server's certificate.
func (s *kubeSite) startKueue() {
	config := filepath.Join(os.Getenv("KUEUE_SOURCE"), "config/components")
	s.tool("kubectl apply --server-side --filename " + config + "/crd/bases")
	s.eventually("Kueue's resources are established", func() bool { // kubectl fails at once for one that has no conditions yet
		return s.program(s.Context(), "kubectl wait --for condition=established crd --all").Run() == nil
	})
	for _, kind := range []string{"crt", "key"} {
		check(os.Symlink("apiserver."+kind, filepath.Join(s.dir, "certs/tls."+kind)))
	}
	s.write("kueue.yaml", `---
{apiVersion: config.kueue.x-k8s.io/v1beta2, kind: Configuration, namespace: kueue-system, webhook: {certDir: certs},
internalCertManagement: {enable: false}, leaderElection: {leaderElect: false}, metrics: {bindAddress: "0"}, integrations: {frameworks: [batch/job, pod]}}`)
	s.server("kueue --config kueue.yaml --zap-log-level error --feature-gates VisibilityOnDemand=false,ElasticJobsViaWorkloadSlices=true")
	s.eventually("Kueue is ready", func() bool {
		return s.program(s.Context(), "kubectl get --raw /readyz --server http://127.0.0.1:8081 --kubeconfig /dev/null").Run() == nil
	})
	service := regexp.MustCompile(`service:\s+name: .*\s+namespace: .*\s+path: (.*)`)
	bundle := base64.StdEncoding.EncodeToString(must(os.ReadFile(filepath.Join(s.dir, "certs/tls.crt"))))
	s.apply(service.ReplaceAllString(string(must(os.ReadFile(config+"/webhook/manifests.yaml"))), "{url: 'https://127.0.0.1:9443$1', caBundle: "+bundle+"}"))
}

// train makes a Job with a pod for each node, in a queue unless that is empty.
func (s *kubeSite) train(name string, job shape, queue, class string) {
	s.Helper()
	if queue != "" {
		queue = "kueue.x-k8s.io/queue-name: " + queue
	}
	s.apply(fmt.Sprintf(`{apiVersion: batch/v1, kind: Job, metadata: {name: %s, labels: {%s}}, spec: {parallelism: %d, completions: %[3]d, template: {spec: {
  restartPolicy: Never, priorityClassName: %q,
  containers: [{name: train, image: none, command: [sh, rank, %[1]s, "%[3]d", "%[5]g"], resources: {limits: {nvidia.com/gpu: %d}}}]}}}}`,
		name, queue, job.nodes, class, job.periodS, job.each))
}

// pods waits until a Job has so many pods that are active, have succeeded and have failed, as A/S/F.
func (s *kubeSite) pods(name, want string) {
	s.Helper()
	s.sees("kubectl get job "+name+" --output jsonpath={.status.active}/{.status.succeeded}/{.status.failed}", want)
}

func TestKubernetesJobsAreNamedHeldAndBilledAndOutliveSplay(t *testing.T) {
	nvmltest.Install(t)
	s := newKubeSite(t, 3, 9500) // which powers 17 of the 24 accelerators
	s.train("queued", shape{2, 5, 2}, "main", "urgent")
	s.training(1)
	s.train("unqueued", shape{1, 4, 3}, "", "")
	s.training(2)
	s.eventually("the jobs have their names", func() bool {
		jobs := s.running(2)
		return describe(jobs["queued"]) == "ada has 10 on 2 nodes at priority 10" && describe(jobs["unqueued"]) == "ada has 4 on 1 nodes at priority 0"
	})
	jobs := s.running(2)

	s.matches("jobs --label project=ada", "unqueued")

	// There are accelerators for this one, and no power until the cap is raised.
	s.train("held", shape{2, 2, 2}, "main", "")
	s.sees(`kubectl get workloads --output jsonpath={.items[*].status.admissionChecks[?(@.state=="Pending")].message}`, "waiting for power for its 4 accelerators")
	time.Sleep(3 * time.Second)
	s.pods("held", "//")
	s.run("cap set 10.1kW")
	s.training(3)
	s.eventually("the held job is one gang", func() bool { return s.running(3)["held"].GetSpec().GetGpus() == 4 })

	s.write("end-queued", "")
	s.pods("queued", "/2/")
	s.running(2)
	if job := must(s.Wait(t.Context(), jobs["queued"].GetId())); job.GetEnergyJ() < 10*3*exchangeW {
		t.Errorf("it was billed %.0f J", job.GetEnergyJ())
	}

	for _, bridge := range s.bridges {
		_ = bridge.end(syscall.SIGKILL)
	}
	s.killSplay()
	s.write("end-held", "")
	s.pods("held", "/2/")
	s.pods("unqueued", "1//")
	s.training(1)
}

func TestKubernetesWorkloadThatIsTooLargeLeavesItsQuotaToOthers(t *testing.T) {
	nvmltest.Install(t)
	s := newKubeSite(t, 3, 9500) // which powers 17 of the 24 accelerators
	s.apply(strings.Replace(queues, "nominalQuota: 1000", "nominalQuota: 24", 1))
	s.train("huge", shape{3, 8, 2}, "main", "urgent")
	s.eventually("the huge job has the quota", func() bool { return strings.Contains(s.tool("kubectl get workloads --output json"), "a higher cap") })
	s.train("small", shape{1, 1, 2}, "main", "")
	s.pods("small", "1//")
	s.write("end-small", "")
	s.run("cap set 20kW")
	s.pods("huge", "3//")
}

func TestKubernetesWorkloadsGoWhereTheWattsAreAndAreShedForACut(t *testing.T) {
	nvmltest.Install(t)
	s := startKube(newMixedFleet(t, 60_000, "adopt", "adopt", "adopt, feeder: 1", "shadow, feeder: 1"))
	s.tool("kubectl label node n1 n2 splay/feeder=0")
	s.tool("kubectl label node n3 splay/feeder=1 splay/mode=adopt")
	s.tool("kubectl label node n4 splay/feeder=1 splay/mode=shadow")
	s.apply("{apiVersion: scheduling.k8s.io/v1, kind: PriorityClass, metadata: {name: scavenger}, value: -10}")
	s.run(fmt.Sprintf("cap set --feeder 0 %dW", capFor(2, 0)))
	s.run(fmt.Sprintf("cap set --feeder 1 %dW", capFor(1, 0)+shadowW))
	time.Sleep(3 * time.Second) // until the check has read the labels
	runsOn := func(name, node string) {
		t.Helper()
		s.sees("kubectl get pods --selector job-name="+name+" --output jsonpath={.items[*].spec.nodeName}", node)
	}
	s.train("watched", shape{1, 8, 2}, "main", "")
	runsOn("watched", "n4")
	s.run(fmt.Sprintf("cap set --feeder 1 %dW", capFor(1, 8)+shadowW))
	s.train("governed", shape{1, 8, 2}, "main", "scavenger")
	runsOn("governed", "n3")
	s.running(2)

	s.run(fmt.Sprintf("cap set --feeder 1 %dW", capFor(1, 4)+shadowW))
	s.sees("kubectl get job governed --output jsonpath={.spec.suspend}", "true")
	s.pods("watched", "1//")
}

func TestKubernetesJobsAreKeptUnderTheCapAndOutOfStep(t *testing.T) {
	nvmltest.Install(t)
	s := newKubeSite(t, lockNodes, lockCapW)
	s.breaksALock(func(name string) { s.train(name, shape{2, 1, 2}, "main", "") })
}

func TestKubernetesJobsAreAsFastAsSplaysOwn(t *testing.T) {
	nvmltest.Install(t)
	matchesSplaysOwn(t, func(t *testing.T) float64 {
		s := newKubeSite(t, raceNodes, raceCapW)
		return s.race(func(name string, job shape) { s.train(name, job, "main", "") })
	})
}

func TestKubernetesJobsKeepTheirOwnNamesAndOutliveTheirPods(t *testing.T) {
	nvmltest.Install(t)
	s := newKubeSite(t, 1, 10_000)
	// The first pod to start trains as "a", and the other as "b".
	s.apply(`{apiVersion: batch/v1, kind: Job, metadata: {name: pair, labels: {kueue.x-k8s.io/queue-name: main}}, spec: {parallelism: 2, completions: 2, template: {
  metadata: {annotations: {splay/gang: mine, splay/name: chosen, splay/pods: "02", splay/workload: copied}},
  spec: {restartPolicy: Never, containers: [{name: train, image: none, resources: {limits: {nvidia.com/gpu: 4}},
    command: [sh, -c, "mkdir first && exec sh rank a 1 2; exec sh rank b 1 2"]}]}}}}`)
	s.training(2)
	s.eventually("the pods are one job with its user's name", func() bool { return s.running(1)["chosen"].GetSpec().GetGpus() == 8 })
	pair := s.running(1)["chosen"].GetId()

	// Another job takes the cards of the pod that ends.
	s.train("next", shape{1, 4, 3}, "main", "")
	s.write("end-a", "")
	s.eventually("the next job is adopted", func() bool { return s.running(2)["next"] != nil })
	if job := s.running(2)["chosen"]; job.GetId() != pair || job.GetSpec().GetGpus() != 4 {
		t.Errorf("job %d has become %v", pair, job)
	}
}
