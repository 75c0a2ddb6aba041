package admission

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	reviews "k8s.io/api/admission/v1"
	hooks "k8s.io/api/admissionregistration/v1"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/labels"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/types"
	"k8s.io/client-go/dynamic"
	"k8s.io/client-go/util/cert"

	"splay/internal/base/wait"
)

// PlacedLabel is on the pods that this controller places. Each is made with the scheduling gate gateName.
const PlacedLabel, gateName = "splay/placed", "splay/power"

// kueueGate is on a pod that Kueue queues by itself.
const kueueGate = "kueue.x-k8s.io/admission"

// A Gate is the webhook that gives those pods their scheduling gate, which a check of Kueue's cannot.
// A pod that Kueue queues by itself is made before its workload is passed, so the webhook labels that too. So is one that an
// elastic Job adds, from a template that lacks the label if the Job began in the shadow, or before its queue had the check.
type Gate struct {
	API dynamic.Interface
	// Host is this machine's address, or "" in the pod that manifests/admit.yaml gives a Service.
	Host     string
	Resource corev1.ResourceName

	called atomic.Bool
	// allShadow is nil until the controllers have said whether all the nodes are in the shadow.
	allShadow atomic.Pointer[bool]
}

// Await gives the API server some time to reach the webhook. A workload that is passed before then never has the gate.
func (g *Gate) Await(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	for !g.Works() && wait.For(ctx, 50*time.Millisecond) {
		continue
	}
}

// governs reports whether any node may need its pods to wait for watts.
func (g *Gate) governs() bool {
	allShadow := g.allShadow.Load()
	return allShadow == nil || !*allShadow
}

// queuedPods names the webhook for the pods that are made with a gate of Kueue's. The check adds it to the configuration,
// and the manifest does not have it. So applying the manifest, as an upgrade does while the check is down, cannot open it.
const queuedPods = "queued-pods.admit.splay"

// queuedPodsHook returns that webhook, given its policy until now.
//
// The policy decides what becomes of such a pod while the webhook does not answer. One that asks for accelerators is refused, since
// it could not be given the gate later. A site in the shadow refuses none, and nor does one whose webhook was never reached.
func (g *Gate) queuedPodsHook(policy hooks.FailurePolicyType) hooks.MutatingWebhook {
	if g.Works() && g.allShadow.Load() != nil {
		policy = hooks.Ignore
		if g.governs() {
			policy = hooks.Fail
		}
	}
	// The pods of a StatefulSet have Kueue's gate, but not yet its label.
	const queued = `has(object.spec.schedulingGates) && object.spec.schedulingGates.exists(g, g.name in ["` + kueueGate + `", "` + elasticGate + `"])`
	asks := fmt.Sprintf(".exists(c, has(c.resources) && has(c.resources.limits) && %q in c.resources.limits)", g.Resource)
	pods := hooks.Rule{APIGroups: []string{""}, APIVersions: []string{"v1"}, Resources: []string{"pods"}}
	return hooks.MutatingWebhook{
		Name:  queuedPods,
		Rules: []hooks.RuleWithOperations{{Operations: []hooks.OperationType{hooks.Create}, Rule: pods}},
		MatchConditions: []hooks.MatchCondition{
			{Name: "queued", Expression: queued},
			{Name: "accelerators", Expression: "object.spec.containers" + asks + " || has(object.spec.initContainers) && object.spec.initContainers" + asks},
		},
		ReinvocationPolicy:      new(hooks.IfNeededReinvocationPolicy),
		FailurePolicy:           &policy,
		TimeoutSeconds:          new(int32(2)),
		SideEffects:             new(hooks.SideEffectClassNone),
		AdmissionReviewVersions: []string{"v1"},
	}
}

// Works reports whether the API server has reached the webhook.
func (g *Gate) Works() bool { return g.called.Load() }

// Serve registers the webhook with a new certificate, and answers it until the context ends.
func (g *Gate) Serve(ctx context.Context) error {
	name, address := "splay-admit.splay.svc", ":9443"
	if g.Host != "" {
		name, address = g.Host, net.JoinHostPort(g.Host, "0")
	}
	chain, key, err := cert.GenerateSelfSignedCertKeyWithOptions(cert.SelfSignedCertKeyOptions{Host: name, MaxAge: 20 * 365 * 24 * time.Hour})
	if err != nil {
		return err
	}
	pair, err := tls.X509KeyPair(chain, key)
	if err != nil {
		return err
	}
	listener, err := tls.Listen("tcp", address, &tls.Config{Certificates: []tls.Certificate{pair}})
	if err != nil {
		return err
	}
	config := hooks.WebhookClientConfig{CABundle: chain, Service: &hooks.ServiceReference{Namespace: "splay", Name: "splay-admit"}}
	if g.Host != "" {
		config.Service, config.URL = nil, new("https://"+listener.Addr().String())
	}
	server := &http.Server{Handler: g, ReadTimeout: 10 * time.Second}
	go func() {
		defer server.Close()
		_ = wait.Repeat(ctx, 2*time.Second, "pods cannot be placed", func() error { return g.register(ctx, config) })
	}()
	if err := server.Serve(listener); ctx.Err() == nil {
		return err
	}
	return nil
}

// register tells the API server how to reach the webhook. That is repeated, since applying the manifest again may undo it.
// Until a call has come, it also makes a dry run that draws one.
func (g *Gate) register(ctx context.Context, config hooks.WebhookClientConfig) error {
	err := g.configure(ctx, config)
	if err != nil {
		return err
	}
	for tries := 0; tries < 10 && !g.Works(); tries++ {
		time.Sleep(100 * time.Millisecond) // the API server takes a moment to use a new configuration
		_, err = g.API.Resource(Checks).Patch(ctx, "splay", types.MergePatchType, []byte("{}"), metav1.PatchOptions{DryRun: []string{metav1.DryRunAll}}, "status")
	}
	if !g.Works() {
		return errors.Join(errors.New("the API server does not reach the webhook"), err)
	}
	return nil
}

// configure adds the check's own webhook to those of the manifest, and points them all at this process.
func (g *Gate) configure(ctx context.Context, client hooks.WebhookClientConfig) error {
	const name = "splay-admit"
	configurations := g.API.Resource(hooks.SchemeGroupVersion.WithResource("mutatingwebhookconfigurations"))
	// An empty patch returns the configuration, and needs no right but the one to patch it.
	stored, err := configurations.Patch(ctx, name, types.JSONPatchType, []byte("[]"), metav1.PatchOptions{})
	if err != nil {
		return err
	}
	var configuration hooks.MutatingWebhookConfiguration
	if err := runtime.DefaultUnstructuredConverter.FromUnstructured(stored.Object, &configuration); err != nil {
		return err
	}
	webhooks := configuration.Webhooks
	own := slices.IndexFunc(webhooks, func(hook hooks.MutatingWebhook) bool { return hook.Name == queuedPods })
	if own < 0 {
		webhooks = append(webhooks, g.queuedPodsHook(hooks.Ignore))
	} else {
		webhooks[own] = g.queuedPodsHook(*webhooks[own].FailurePolicy)
	}
	for i := range webhooks {
		webhooks[i].ClientConfig = client
	}
	patch, err := json.Marshal([]change{{"replace", "/metadata/resourceVersion", configuration.ResourceVersion}, {"replace", "/webhooks", webhooks}})
	if err != nil {
		return err
	}
	_, err = configurations.Patch(ctx, name, types.JSONPatchType, patch, metav1.PatchOptions{})
	return err
}

func (g *Gate) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var review reviews.AdmissionReview
	if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, 8<<20)).Decode(&review); err != nil || review.Request == nil {
		http.Error(w, "that is no AdmissionReview", http.StatusBadRequest)
		return
	}
	g.called.Store(true)
	answer := &reviews.AdmissionResponse{UID: review.Request.UID, Allowed: true}
	var pod corev1.Pod
	if review.Request.Kind.Kind == "Pod" && json.Unmarshal(review.Request.Object.Raw, &pod) == nil && g.holds(&pod) {
		pod.Spec.SchedulingGates = append(pod.Spec.SchedulingGates, corev1.PodSchedulingGate{Name: gateName})
		answer.PatchType = new(reviews.PatchTypeJSONPatch)
		answer.Patch, _ = json.Marshal([]change{
			{"add", "/spec/schedulingGates", pod.Spec.SchedulingGates},
			{"add", "/metadata/labels", labels.Merge(labels.Set{PlacedLabel: "true"}, pod.Labels)},
		})
	}
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(reviews.AdmissionReview{TypeMeta: review.TypeMeta, Response: answer})
}

// holds reports whether a new pod is to get the gate.
func (g *Gate) holds(pod *corev1.Pod) bool {
	_, labelled := pod.Labels[PlacedLabel]
	wanted := labelled || g.governs() && (awaitsKueue(pod) || awaitsGrowth(pod)) && accelerators(pod, g.Resource) > 0
	return wanted && pod.Spec.NodeName == "" && gateOf(pod) < 0
}

func awaitsKueue(pod *corev1.Pod) bool {
	return slices.Contains(pod.Spec.SchedulingGates, corev1.PodSchedulingGate{Name: kueueGate})
}
