package admission

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"k8s.io/apimachinery/pkg/apis/meta/v1/unstructured"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/runtime/schema"
	"k8s.io/client-go/dynamic/fake"
	clienttesting "k8s.io/client-go/testing"
	"k8s.io/client-go/tools/cache"

	pb "splay/api/splayv1"
	"splay/kubernetes/internal/gang"
	"splay/test/openbug"
)

// rig is a Controller whose caches never catch up with what it writes.
type rig struct {
	Controller
	*testing.T
	workloads cache.Indexer
	ranges    cache.Indexer
	nodes     []*pb.NodeRoom
	pods      []string
	lists     int
	passes    []string
	patches   []string
}

func newRig(t *testing.T) *rig {
	t.Helper()
	r, checks := &rig{T: t, workloads: cache.NewIndexer(cache.MetaNamespaceKeyFunc, nil)}, cache.NewIndexer(cache.MetaNamespaceKeyFunc, nil)
	r.ranges = cache.NewIndexer(cache.MetaNamespaceKeyFunc, nil)
	r.add(checks, `{"kind": "AdmissionCheck", "metadata": {"name": "splay"}, "spec": {"controllerName": "splay/power"}}`)
	r.add(checks, `{"kind": "AdmissionCheck", "metadata": {"name": "other"}, "spec": {"controllerName": "other"}}`)
	api := fake.NewSimpleDynamicClientWithCustomListKinds(runtime.NewScheme(), map[schema.GroupVersionResource]string{Pods: "PodList"})
	api.PrependReactor("list", "pods", func(clienttesting.Action) (bool, runtime.Object, error) {
		var pods unstructured.UnstructuredList
		r.lists++
		if err := pods.UnmarshalJSON([]byte(`{"kind": "PodList", "items": [` + strings.Join(r.pods, ",") + `]}`)); err != nil {
			return true, nil, err
		}
		return true, &pods, nil
	})
	api.PrependReactor("patch", "*", func(action clienttesting.Action) (bool, runtime.Object, error) {
		patch := action.(clienttesting.PatchAction)
		r.patches = append(r.patches, patch.GetName()+" "+string(patch.GetPatch()))
		time.Sleep(20 * time.Millisecond) // as the client paces itself
		if text := string(patch.GetPatch()); strings.Contains(text, `"Ready"`) && strings.Contains(text, "admissionChecks/1") {
			r.passes = append(r.passes, patch.GetName())
		} else if patch.GetName() == "other" {
			t.Error("another controller's check was changed")
		}
		return true, nil, nil
	})
	r.Controller = Controller{
		API: api, Resource: "nvidia.com/gpu",
		Workloads: cache.NewGenericLister(r.workloads, Workloads.GroupResource()), Checks: cache.NewGenericLister(checks, Checks.GroupResource()),
		LimitRanges: cache.NewGenericLister(r.ranges, LimitRanges.GroupResource()),
	}
	return r
}

func (r *rig) add(to cache.Indexer, object string) {
	var u unstructured.Unstructured
	if err := u.UnmarshalJSON([]byte(object)); err != nil || to.Add(&u) != nil {
		r.Fatal(err)
	}
}

// workload adds one that has its quota. edits are pairs of a text in its JSON and what replaces that.
func (r *rig) workload(name string, priority, gpus int, state, condition string, edits ...string) {
	r.add(r.workloads, strings.NewReplacer(edits...).Replace(fmt.Sprintf(`{"kind": "Workload", "metadata": {"name": %q, "uid": %[1]q, "resourceVersion": "1"}, "spec": {"priority": %d}, "status": {
		"admission": {"podSetAssignments": [{"name": "main", "count": 1, "resourceUsage": {"nvidia.com/gpu": "%d"}}]},
		"admissionChecks": [{"name": "other", "state": "Ready"}, {"name": "splay", "state": %q}],
		"conditions": [{"type": "QuotaReserved", "status": "True"}, {"type": %q, "status": "True"}]}}`, name, priority, gpus, state, condition)))
}

func (r *rig) wantPassed(powerable uint32, want ...string) {
	r.Helper()
	r.passes, r.patches = nil, nil
	room := &pb.GetRoomResponse{Gpus: 64, PowerableGpus: powerable, Nodes: r.nodes}
	for _, node := range r.nodes {
		for _, gpus := range node.GetGangs() {
			room.UsedGpus += gpus
		}
	}
	if err := r.Update(r.Context(), time.Now(), room); err != nil || !slices.Equal(r.passes, want) {
		r.Errorf("with power for %d, %v passed (%v); want %v", powerable, r.passes, err, want)
	}
}

func TestSmallWorkloadsPassOnlyOneThatCouldNeverFit(t *testing.T) {
	r := newRig(t)
	r.workload("running", 0, 8, ready, "Admitted")
	r.workload("finished", 0, 8, ready, "Finished")
	r.workload("huge", 9, 40, pending, "")
	r.workload("first", 8, 8, pending, "")
	r.workload("large", 7, 16, pending, "")
	r.workload("small", 6, 1, pending, "")
	r.workload("none", 5, 0, pending, "")
	r.wantPassed(20, "first", "none")
	r.wantPassed(32, "large")
	r.wantPassed(64, "huge", "small")
}

func TestACacheThatLagsGivesOutNoWattsTwice(t *testing.T) {
	r := newRig(t)
	r.workload("a", 0, 8, pending, "")
	r.wantPassed(8, "a")
	r.workload("urgent", 1, 8, pending, "")
	r.wantPassed(8)
}

func (r *rig) wantPatch(name, text string) {
	r.Helper()
	if !slices.ContainsFunc(r.patches, func(p string) bool { return strings.HasPrefix(p, name+" ") && strings.Contains(p, text) }) {
		r.Errorf("%s was not given %s: %q", name, text, r.patches)
	}
}

// asks gives a workload a spec of two pods with so many accelerators each.
func asks(each int) string {
	return fmt.Sprintf(`"podSets": [{"name": "main", "count": 2, "template": {"spec": {"containers": [{"resources": {"limits": {"nvidia.com/gpu": "%d"}}}]}}}], "priority"`, each)
}

func TestAPassIsGivenLastAndStandsOnlyWhileItIsRight(t *testing.T) {
	r := newRig(t)
	r.workload("evicted", 0, 1, pending, "Evicted")
	r.workload("queued", 0, 1, ready, "", "QuotaReserved", "Requeued")
	r.workload("provisioning", 0, 1, pending, "", `"other", "state": "Ready"`, `"other", "state": "Pending"`)
	r.workload("cut", 0, 16, ready, "")
	r.wantPassed(8)
	r.wantPatch("queued", pending)
	r.wantPatch("cut", "waiting for a higher cap")
}

func TestOneReadingOfTheRoomIsNotActedOnForLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, began := newRig(t), time.Now()
		for i := range 200 {
			r.workload(fmt.Sprint("w", i), 0, 1, pending, "")
		}
		if err := r.Update(t.Context(), began, &pb.GetRoomResponse{Gpus: 64, PowerableGpus: 64}); err != nil || len(r.passes) == 0 || time.Since(began) > 2*time.Second {
			t.Errorf("%d passed in %v (%v)", len(r.passes), time.Since(began), err)
		}
	})
}

func TestEachAcceleratorIsCountedOnce(t *testing.T) {
	for name, c := range map[string]struct {
		state, gang string
		silent      bool
		edits       []string
		need        uint32 // for 4 more, beside a workload of 8 and a gang of 8
	}{
		"it runs":                    {state: ready, gang: "kubernetes//long", need: 12},
		"it has yet to start":        {state: ready, gang: "other", need: 20},
		"it ran before the check":    {state: pending, gang: "kubernetes//job", need: 12},
		"it was evicted from a dead": {state: pending, gang: "kubernetes//long", silent: true, edits: []string{"Admitted", "Evicted"}, need: 4},
		"half its pods have ended": {state: ready, gang: "other", need: 16, edits: []string{
			`"priority"`, asks(4), `"count": 1`, `"count": 2`, `"admission"`, `"reclaimablePods": [{"name": "main", "count": 1}], "admission"`,
		}},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.nodes = []*pb.NodeRoom{{Silent: c.silent, Gangs: map[string]uint32{c.gang: 8}}}
			r.workload("long", 1, 8, c.state, "Admitted", c.edits...)
			r.workload("next", 0, 4, pending, "")
			r.wantPassed(c.need - 1)
			r.wantPassed(c.need, "next")
		})
	}
}

func TestAWorkloadThatIsTooLargeGivesUpItsQuotaUntilItFits(t *testing.T) {
	r := newRig(t)
	noQuota := []string{"QuotaReserved", "Requeued", "podSetAssignments", "none"}
	r.workload("huge", 0, 24, pending, "")
	r.wantPassed(17)
	r.wantPatch("huge", pending)
	r.workload("small", 0, 0, pending, "", append(noQuota, `"priority"`, asks(1))...)
	r.wantPassed(17)
	r.wantPatch("huge", "Evicted")

	requeue := fmt.Sprintf(`"requeueState": {"requeueAt": %q}, "admission"`, time.Now().Add(asideFor/2).Format(time.RFC3339))
	r.workload("huge", 0, 0, pending, "", append(noQuota, `"priority"`, asks(12), `"admission"`, requeue, `"splay",`, `"splay", "requeueAfterSeconds": 600,`)...)
	now := time.Now()
	for powerable, want := range map[uint32]string{17: now.Add(asideFor).UTC().Format(time.RFC3339), 24: "remove"} {
		if err := r.Update(t.Context(), now, &pb.GetRoomResponse{Gpus: 64, PowerableGpus: powerable}); err != nil {
			t.Fatal(err)
		}
		r.wantPatch("huge", want)
	}
}

func TestAWorkloadKeepsItsQuotaWhileItsVictimStops(t *testing.T) {
	r := newRig(t)
	r.nodes = []*pb.NodeRoom{{Gangs: map[string]uint32{"kubernetes//victim": 2}}}
	r.workload("victim", 0, 0, pending, "", "QuotaReserved", "Requeued", "podSetAssignments", "none", `"priority"`, asks(1))
	r.workload("urgent", 9, 7, pending, "")
	r.wantPassed(7)
	r.wantPatch("urgent", "waiting for power for its 7")
}

// The check cannot say where a workload's pods go, and Kubernetes is not told which nodes lack watts.
func TestAWorkloadIsKeptOffAFeederThatCannotPowerIt(t *testing.T) {
	r := newRig(t)
	r.workload("a", 0, 8, pending, "")
	room := &pb.GetRoomResponse{Gpus: 16, PowerableGpus: 8, FeederSpareW: map[uint32]float64{1: 0}, Nodes: []*pb.NodeRoom{{Name: "open"}, {Name: "spent", Feeder: 1}}}
	if err := r.Update(t.Context(), time.Now(), room); err != nil {
		t.Fatal(err)
	}
	openbug.Expect(t, "Kueue's workloads may start on a feeder that cannot power them",
		len(r.passes) > 0 && !strings.Contains(strings.Join(r.patches, ""), "nodeSelector"), "it was passed for any node")
}

func TestAcceleratorsThatKueueCountsUnderAnotherNameAreHeld(t *testing.T) {
	const card = `"resources": {"limits": {"nvidia.com/gpu": "3"}}`
	for inits, need := range map[string]uint32{
		"": 4, "{" + card + "}": 6, "{" + card + `, "restartPolicy": "Always"}`: 10, "{" + card + `, "restartPolicy": "Always"}, {` + card + "}": 12,
	} {
		r := newRig(t)
		spec := strings.Replace(asks(2), `"containers"`, `"initContainers": [`+inits+`], "containers"`, 1)
		r.workload("a", 0, 1, pending, "", `"priority"`, spec, `"count": 1`, `"count": 2`, "nvidia.com/gpu", "example.com/credits")
		if err := r.Update(t.Context(), time.Now(), nil); err != nil || len(r.passes) > 0 {
			t.Errorf("%v passed while splay was down (%v)", r.passes, err)
		}
		r.wantPassed(need - 1)
		r.wantPassed(need, "a")
		r.wantPatch("a", `"splay/workload-pods":"2"`)
	}
}

// The pods get an accelerator each from their namespace's LimitRange, which the template does not show.
func TestDefaultAcceleratorsThatKueueCountsUnderAnotherNameAreHeld(t *testing.T) {
	r := newRig(t)
	spec := strings.Replace(asks(1), `"limits": {"nvidia.com/gpu": "1"}`, "", 1)
	r.workload("a", 0, 2, pending, "", `"priority"`, spec, `"count": 1`, `"count": 2`, "nvidia.com/gpu", "example.com/credits")
	const limits = `{"kind": "LimitRange", "metadata": {"name": "gpus", "namespace": %q}, "spec": {"limits": [{"type": "Container", "default": {"nvidia.com/gpu": "%d"}}]}}`
	r.add(r.ranges, fmt.Sprintf(limits, "", 1))
	r.add(r.ranges, fmt.Sprintf(limits, "another", 8))
	r.workload("none", 0, 0, pending, "", `"priority"`, asks(0))
	r.wantPassed(1, "none")
	r.wantPassed(2, "a")
}

func TestAnAdmittedWorkloadKeepsTheDefaultThatItWasPassedWith(t *testing.T) {
	spec := strings.Replace(asks(1), `"limits": {"nvidia.com/gpu": "1"}`, "", 1)
	const limits = `{"kind": "LimitRange", "metadata": {"name": "gpus"}, "spec": {"limits": [{"type": "Container", "default": {"nvidia.com/gpu": "%d"}}]}}`
	for _, c := range []struct{ then, now int }{{0, 4}, {2, 4}, {2, 0}} {
		r := newRig(t)
		r.add(r.ranges, fmt.Sprintf(limits, c.then))
		r.workload("a", 0, 0, pending, "", `"priority"`, spec)
		r.wantPassed(8, "a")
		_, message, _ := strings.Cut(r.patches[len(r.patches)-1], `"message":"`)
		message, _, _ = strings.Cut(message, `"`)

		r.pods = []string{podOf("a", c.then, "Running")}
		r.add(r.ranges, fmt.Sprintf(limits, c.now))
		r.workload("a", 0, 0, ready, "Admitted", `"priority"`, spec, `"resourceVersion": "1"`, `"resourceVersion": "2"`,
			`"name": "splay"`, fmt.Sprintf(`"name": "splay", "message": %q`, message))
		r.workload("b", 0, 8, pending, "")
		r.wantPassed(uint32(7 + c.then))
		r.wantPassed(uint32(8+c.then), "b")
	}
}

func podOf(workload string, gpus int, phase string) string {
	return fmt.Sprintf(`{"kind": "Pod", "metadata": {"annotations": {%q: %q}}, "status": {"phase": %q},
		"spec": {"containers": [{"resources": {"limits": {"nvidia.com/gpu": "%d"}}}]}}`, gang.Checks.ID, workload, phase, gpus)
}

// newRisenRig has an admitted workload of two pods that was passed with a default of 1, and one of 8 that waits.
func newRisenRig(t *testing.T, today int, pods ...string) *rig {
	t.Helper()
	r := newRig(t)
	r.pods = pods
	r.add(r.ranges, fmt.Sprintf(`{"kind": "LimitRange", "metadata": {"name": "gpus"}, "spec": {"limits": [{"type": "Container", "default": {"nvidia.com/gpu": "%d"}}]}}`, today))
	r.workload("a", 0, 0, ready, "Admitted", `"priority"`, strings.Replace(asks(1), `"limits": {"nvidia.com/gpu": "1"}`, "", 1), `"count": 1`, `"count": 2`,
		`"name": "splay"`, fmt.Sprintf(`"name": "splay", "message": %q`, fmt.Sprintf(fitsWithDefault, 1)))
	r.workload("b", 0, 8, pending, "")
	return r
}

func TestPodsThatAreMadeAfterADefaultHasRisenAreCounted(t *testing.T) {
	old := podOf("a", 1, "Running")
	for name, c := range map[string]struct {
		pods []string
		want uint32
	}{
		"none is made":         {nil, 8},
		"one is made":          {[]string{old, podOf("another", 1, "Running")}, 5},
		"both were made":       {[]string{old, old}, 2},
		"one was made later":   {[]string{old, podOf("a", 4, "Pending")}, 5},
		"one has failed":       {[]string{old, podOf("a", 1, "Failed")}, 5},
		"one is being ended":   {[]string{old, strings.Replace(old, `"annotations"`, `"deletionTimestamp": "2026-01-01T00:00:00Z", "annotations"`, 1)}, 5},
		"one has done its job": {[]string{old, podOf("a", 1, "Succeeded")}, 2},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRisenRig(t, 4, c.pods...)
			r.wantPassed(7 + c.want)
			r.wantPassed(8+c.want, "b")
		})
	}
}

func TestAPodThatIsReplacedAfterADefaultHasRisenWaitsForPower(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRisenRig(t, 4, podOf("a", 1, "Running"), podOf("a", 1, "Running"))
		r.wantPassed(10, "b")
		r.pods[1] = podOf("a", 4, "Pending")
		time.Sleep(podsFor)
		r.wantPassed(10)
		held := slices.ContainsFunc(r.patches, func(patch string) bool { return strings.HasPrefix(patch, "a ") })
		openbug.Expect(t, "a pod that is replaced after a default has risen does not wait", !held, "13 accelerators may run with power for 10")
	})
}

func TestPodsAreReadSeldomAndOnlyAfterADefaultHasRisen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRisenRig(t, 1)
		if r.wantPassed(9); r.lists > 0 {
			t.Error("they were read though the default is the same")
		}
		r = newRisenRig(t, 4, "not JSON")
		if err := r.Update(t.Context(), time.Now(), &pb.GetRoomResponse{Gpus: 64, PowerableGpus: 15}); err == nil || len(r.passes) > 0 {
			t.Errorf("%v passed beside pods that could not be read (%v)", r.passes, err)
		}
		r.pods = []string{podOf("a", 1, "Running"), podOf("a", 1, "Running")}
		time.Sleep(podsFor)
		r.wantPassed(9)
		if r.wantPassed(10, "b"); r.lists != 2 {
			t.Errorf("they were read %d times, want 2", r.lists)
		}
	})
}

func TestAWorkloadThatWasAdmittedInPartReturnsWhenThatPartFits(t *testing.T) {
	r := newRig(t)
	noQuota, partial := []string{"QuotaReserved", "Requeued", "podSetAssignments", "none"}, strings.Replace(asks(4), `"count": 2`, `"count": 6, "minCount": 2`, 1)
	r.workload("big", 0, 16, pending, "", `"priority"`, partial, `"count": 1`, `"count": 4`)
	r.workload("next", 0, 0, pending, "", append(noQuota, `"priority"`, partial)...) // of which a part could run
	r.wantPassed(8)
	const why = "waiting for a higher cap: it needs 16 accelerators, and the caps can power 8 beside other work"
	r.wantPatch("big", "Evicted")
	r.wantPatch("big", why)

	requeue := fmt.Sprintf(`"requeueState": {"requeueAt": %q}, "admission"`, time.Now().Add(asideFor).Format(time.RFC3339))
	r.workload("big", 0, 0, pending, "", append(noQuota, `"priority"`, partial, `"admission"`, requeue, `"splay",`, `"splay", "requeueAfterSeconds": 600, "message": "`+why+`",`)...)
	if r.wantPassed(15); strings.Contains(strings.Join(r.patches, ""), "remove") {
		t.Error("it returned to take the same quota again")
	}
	r.wantPassed(16)
	r.wantPatch("big", "remove")
}

// The controllers count the accelerators that are powered wherever the pods go: here six, on the governed node.
func TestAWorkloadThatOnlyNodesInTheShadowCanPowerStarts(t *testing.T) {
	r := newRig(t)
	r.workload("a", 0, 8, pending, "")
	room := &pb.GetRoomResponse{Gpus: 16, PowerableGpus: 6, SpareW: 600, Nodes: []*pb.NodeRoom{{Name: "governed", Gpus: 8, LeastW: 100}, {Name: "watched", Gpus: 8, Shadow: true}}}
	if err := r.Update(t.Context(), time.Now(), room); err != nil {
		t.Fatal(err)
	}
	openbug.Expect(t, "Kueue's workload may wait for watts that nodes in the shadow do not need", len(r.passes) == 0, "it was not passed")
}
