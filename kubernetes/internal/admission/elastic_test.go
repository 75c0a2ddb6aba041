package admission

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	corev1 "k8s.io/api/core/v1"
	quantity "k8s.io/apimachinery/pkg/api/resource"
	"k8s.io/client-go/tools/cache"

	"splay/kubernetes/internal/gang"
	"splay/test/openbug"
)

// slice adds a workload of an elastic Job whose pods have 4 accelerators each, and all belong to one gang.
func (r *rig) slice(name, replaces string, pods int, state, condition string, finished bool, more ...string) {
	count := `"count": ` + fmt.Sprint(pods)
	spec := strings.NewReplacer(`"count": 2`, count, `{"spec"`, `{"metadata": {"annotations": {"splay/workload": "job"}}, "spec"`).Replace(asks(4))
	annotations := fmt.Sprintf(`"annotations": {%q: "first"`, chainAnnotation)
	if replaces != "" {
		annotations += fmt.Sprintf(`, %q: "/%s"`, replacesAnnotation, replaces)
	}
	edits := []string{
		`"priority"`, spec, `"count": 1`, count,
		`"resourceVersion"`, annotations + `}, "resourceVersion"`,
	}
	if finished {
		edits = append(edits, `"conditions": [`, `"conditions": [{"type": "Finished", "status": "True"}, `)
	}
	r.workload(name, 0, 4*pods, state, condition, append(edits, more...)...)
}

func TestAJobThatGrowsAsksOnlyForWhatItAdds(t *testing.T) {
	for _, finished := range []bool{true, false} { // Kueue finishes the old workload a moment later
		r := newRig(t)
		r.slice("first", "", 2, ready, "Admitted", false)
		r.wantPassed(8)
		r.slice("first", "", 2, ready, "Admitted", finished)
		r.slice("second", "first", 3, pending, "", finished)
		r.slice("third", "second", 4, pending, "", false)
		const pod = `{"kind": "Pod", "metadata": {"name": %q, "annotations": {"splay/workload": "job"}},
			"spec": {%s, "containers": [{"resources": {"limits": {"nvidia.com/gpu": "4"}}}]}}`
		r.add(r.pods, fmt.Sprintf(pod, "a", `"nodeName": "n1"`))
		r.add(r.pods, fmt.Sprintf(pod, "b", `"nodeName": "n1"`))
		r.add(r.pods, fmt.Sprintf(pod, "added", `"schedulingGates": [{"name": "splay/power"}]`))
		r.wantPassed(15)
		if claims := r.splay.asked.GetClaims(); len(claims) != 1 || claims[0].GetGpus() != 16 || claims[0].GetStartingGpus() != 8 {
			t.Errorf("the claims are %v", claims)
		}
		if len(r.splay.asked.GetEnded()) > 0 {
			t.Error("the pods that run have lost their watts")
		}
		r.wantPassed(16, "third")
		if err := r.pods.Replace(nil, ""); err != nil {
			t.Fatal(err)
		}
		r.workload("small", 0, 1, pending, "")
		r.wantPassed(16)
		r.wantPassed(17, "small")
	}
}

func TestAGrowthThatIsTooLargeDoesNotEvictItsJob(t *testing.T) {
	r := newRig(t)
	r.slice("first", "", 2, ready, "Admitted", true)
	r.slice("second", "first", 9, pending, "", false)
	r.workload("queued", 0, 0, pending, "", "QuotaReserved", "Requeued")
	r.wantPassed(12)
	r.wantPatch("second", "waiting for a higher cap")
	if patches := strings.Join(r.patches, "\n"); strings.Contains(patches, "Evicted") {
		t.Error(patches)
	}
}

func TestAJobThatShrinksGivesItsWattsBack(t *testing.T) {
	r := newRig(t)
	r.workload("job", 0, 12, ready, "Admitted", `"priority"`, asks(4), `"count": 1`, `"count": 3`)
	r.workload("next", 0, 4, pending, "")
	r.wantPassed(12, "next")
}

func TestAGrownJobThatWasEvictedAsksForItsWholeSize(t *testing.T) {
	r := newRig(t)
	r.slice("first", "", 2, ready, "Admitted", true)
	r.slice("second", "first", 3, pending, "", false, `"conditions": [`, `"conditions": [{"type": "Evicted", "status": "False"}, `)
	r.wantPassed(11)
	if claims := r.splay.asked.GetClaims(); len(claims) != 1 || claims[0].GetStartingGpus() != 12 {
		t.Errorf("none of its pods runs, and the claims are %v", claims)
	}
	r.wantPassed(12, "second")
}

// elasticPod adds a pod of that Job, which has 4 accelerators.
func (r *rig) elasticPod(to cache.Indexer, name, spec string) {
	r.add(to, fmt.Sprintf(`{"kind": "Pod", "metadata": {"name": %q, "uid": %[1]q, "annotations": {"splay/workload": "job", %q: "first"}},
		"spec": {%s, "containers": [{"resources": {"limits": {"nvidia.com/gpu": "4"}}}]}}`, name, chainAnnotation, spec))
}

// A Job of two pods grows to three, in each state in which Kueue and splay may leave it. Its two pods keep
// their watts and can be shed, its third waits for its own, and a later workload needs only those that it uses.
func TestAGrowthWaitsForItsWattsWhateverBecameOfItsJob(t *testing.T) {
	type state struct{ silent, unlabelled, deleted, unasked, topology bool }
	for _, s := range []state{{}, {silent: true}, {unlabelled: true}, {deleted: true}, {unlabelled: true, unasked: true}, {topology: true}, {true, true, true, false, true}} {
		r := newRig(t)
		r.racks()
		r.splay.nodes[0].Silent = s.silent
		switch {
		case s.unasked:
			r.slice("first", "", 2, pending, "Admitted", true, `"splay"`, `"gone"`)
		case !s.deleted:
			r.slice("first", "", 2, ready, "Admitted", true)
		}
		var edits []string
		if s.topology {
			edits = []string{`"resourceUsage"`, `"topologyAssignment": {"levels": ["block"]}, "resourceUsage"`}
		}
		r.slice("second", "first", 3, pending, "", false, edits...)
		running := r.pods
		if s.unlabelled {
			running = r.unplaced
		}
		r.elasticPod(running, "a", `"nodeName": "n1"`)
		r.elasticPod(running, "b", `"nodeName": "n1"`)
		r.elasticPod(r.pods, "added", `"schedulingGates": [{"name": "splay/power"}]`)
		r.wantPassed(11)
		r.wantPassed(11)
		if slices.ContainsFunc(r.patches, func(p string) bool { return strings.HasPrefix(p, "added ") }) {
			t.Errorf("%+v: the added pod starts without watts", s)
		}
		if claims := r.splay.asked.GetClaims(); len(claims) != 1 || claims[0].GetGpus() != 12 || claims[0].GetStartingGpus() != 4 {
			t.Errorf("%+v: the claims are %v", s, claims)
		}
		r.wantPassed(12, "second")
		r.wantPatch("added", "schedulingGates")
	}
}

func TestAJobWhoseGrowthHasLostItsQuotaRunsOnAndCanBeShed(t *testing.T) {
	r := newRig(t)
	r.slice("first", "", 2, ready, "Admitted", true)
	r.slice("second", "first", 3, pending, "", false, append([]string{`: 0}`, `: -1}`}, unreserved...)...)
	r.elasticPod(r.pods, "a", `"nodeName": "n1"`)
	r.elasticPod(r.pods, "b", `"nodeName": "n1"`)
	r.wantPassed(8)
	job := gang.Name("", "job")
	if r.splay.held[job].GetGpus() != 8 || !slices.Equal(r.splay.asked.GetSheddable(), []string{job}) {
		t.Errorf("%v are held, and the request is %v", r.splay.held, r.splay.asked)
	}
	r.splay.shed = []string{job}
	r.wantPassed(8)
	r.wantPatch("second", "Evicted")
}

// Kueue answers the eviction of the old workload by finishing it, and leaves the pods running.
func TestAJobWhoseGrowthWaitsForQuotaCanBeShed(t *testing.T) {
	r := newRig(t)
	r.slice("first", "", 2, retry, "Evicted", true)
	r.slice("second", "first", 3, pending, "", false, append([]string{`: 0}`, `: -1}`}, unreserved...)...)
	r.elasticPod(r.pods, "a", `"nodeName": "n1"`)
	r.elasticPod(r.pods, "b", `"nodeName": "n1"`)
	r.splay.shed = []string{gang.Name("", "job")}
	r.wantPassed(8)
	r.wantPatch("second", "Evicted")
}

// growTooLarge has a Job of two pods grow to five under power for 17, while a small workload waits for quota.
func growTooLarge(t *testing.T) *rig {
	t.Helper()
	r := newRig(t)
	r.slice("first", "", 2, ready, "Admitted", true)
	r.slice("second", "first", 5, pending, "", false)
	r.elasticPod(r.pods, "a", `"nodeName": "n1"`)
	r.elasticPod(r.pods, "b", `"nodeName": "n1"`)
	r.workload("queued", 0, 0, pending, "", append([]string{`"priority"`, asks(1)}, unreserved...)...)
	r.wantPassed(17)
	return r
}

// hasLeftQuota reports whether the last update took some of a workload's quota.
func (r *rig) hasLeftQuota(name string) bool {
	return slices.ContainsFunc(r.patches, func(p string) bool {
		return strings.HasPrefix(p, name+" ") && (strings.Contains(p, "/status/admission\"") || strings.Contains(p, "/status/conditions"))
	})
}

// Kueue counts and preempts the Job's running pods only through the growth's quota.
func TestAJobWhoseGrowthIsTooLargeGivesWayToAnUrgentWorkload(t *testing.T) {
	r := growTooLarge(t)
	if r.hasLeftQuota("second") {
		t.Fatalf("Kueue no longer counts the pods that run: %q", r.patches)
	}
	r.slice("second", "first", 5, pending, "Evicted", false)
	if err := r.pods.Replace(nil, ""); err != nil {
		t.Fatal(err)
	}
	r.workload("urgent", 9, 16, pending, "")
	r.wantPassed(17, "urgent")
}

func TestAGrowthThatIsTooLargeLeavesTheQuotaOfWhatItAddsToOthers(t *testing.T) {
	r := growTooLarge(t)
	openbug.Expect(t, "a growth that is too large keeps all of its quota", !r.hasLeftQuota("second"), "the check wrote only %q", r.patches)
}

func TestAPodThatWasAddedInTheShadowWaitsForItsWattsOnceTheSiteIsGoverned(t *testing.T) {
	r := newRig(t)
	r.slice("first", "", 2, ready, "Admitted", true)
	r.slice("second", "first", 3, pending, "", false)
	r.elasticPod(r.unplaced, "a", `"nodeName": "n1"`)
	r.elasticPod(r.unplaced, "b", `"nodeName": "n1"`)
	r.elasticPod(r.unplaced, "added", `"schedulingGates": [{"name": "`+elasticGate+`"}]`)
	r.wantPassed(11)
	held := slices.ContainsFunc(r.patches, func(p string) bool { return strings.HasPrefix(p, "added ") })
	openbug.Expect(t, "a pod that was made in the shadow has only Kueue's gate", !held, "the check wrote only %q", r.patches)
}

func TestThePodsOfAnElasticJobGetTheGateWithoutTheLabel(t *testing.T) {
	g := &Gate{Resource: "nvidia.com/gpu"}
	pod := &corev1.Pod{Spec: corev1.PodSpec{
		SchedulingGates: []corev1.PodSchedulingGate{{Name: elasticGate}},
		Containers:      []corev1.Container{{Resources: corev1.ResourceRequirements{Limits: corev1.ResourceList{g.Resource: quantity.MustParse("1")}}}},
	}}
	if !g.holds(pod) || !strings.Contains(g.queuedPodsHook("").MatchConditions[0].Expression, elasticGate) {
		t.Error("a governed site does not hold the pod")
	}
	g.allShadow.Store(new(true))
	if g.holds(pod) {
		t.Error("a site in the shadow holds the pod")
	}
}
