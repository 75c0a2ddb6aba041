package admission

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"k8s.io/apimachinery/pkg/apis/meta/v1/unstructured"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/client-go/dynamic/fake"
	clienttesting "k8s.io/client-go/testing"
	"k8s.io/client-go/tools/cache"

	pb "splay/api/splayv1"
	"splay/kubernetes/internal/gang"
)

// rig is a Controller whose caches never catch up with what it writes.
type rig struct {
	Controller
	*testing.T
	workloads            cache.Indexer
	ranges               cache.Indexer
	nodes, flavors, pods cache.Indexer
	unplaced             cache.Indexer
	splay                fakeSplay
	passes               []string
	patches              []string
}

func newRig(t *testing.T) *rig {
	t.Helper()
	r, checks := &rig{T: t, workloads: cache.NewIndexer(cache.MetaNamespaceKeyFunc, nil)}, cache.NewIndexer(cache.MetaNamespaceKeyFunc, nil)
	for _, indexer := range []*cache.Indexer{&r.ranges, &r.nodes, &r.flavors, &r.pods, &r.unplaced} {
		*indexer = cache.NewIndexer(cache.MetaNamespaceKeyFunc, nil)
	}
	r.splay.held = map[string]*pb.Reservation{}
	r.add(checks, `{"kind": "AdmissionCheck", "metadata": {"name": "splay"}, "spec": {"controllerName": "splay/power"}}`)
	r.add(checks, `{"kind": "AdmissionCheck", "metadata": {"name": "other"}, "spec": {"controllerName": "other"}}`)
	api := fake.NewSimpleDynamicClient(runtime.NewScheme())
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
		API: api, Resource: "nvidia.com/gpu", Splay: &r.splay,
		Nodes: cache.NewGenericLister(r.nodes, Nodes.GroupResource()), Flavors: cache.NewGenericLister(r.flavors, Flavors.GroupResource()),
		Workloads: cache.NewGenericLister(r.workloads, Workloads.GroupResource()), Checks: cache.NewGenericLister(checks, Checks.GroupResource()),
		Unplaced:    cache.NewGenericLister(r.unplaced, Pods.GroupResource()),
		LimitRanges: cache.NewGenericLister(r.ranges, LimitRanges.GroupResource()),
		Pods:        cache.NewGenericLister(r.pods, Pods.GroupResource()), PodsListed: func() bool { return true },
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

// fakeSplay holds claims in their order, as far as it can power them. Package reserve has the real rules, and their tests.
type fakeSplay struct {
	pb.SplayClient
	powers uint32
	down   bool
	nodes  []*pb.NodeRoom
	shed   []string
	held   map[string]*pb.Reservation
	asked  *pb.ReserveRequest
	// curtailed is a gang that must wait for a curtailment.
	curtailed string
}

func (f *fakeSplay) GetRoom(context.Context, *pb.GetRoomRequest) (*pb.GetRoomResponse, error) {
	return &pb.GetRoomResponse{Nodes: f.nodes}, nil
}

func (f *fakeSplay) Reserve(_ context.Context, q *pb.ReserveRequest) (*pb.ReserveResponse, error) {
	if f.down {
		return nil, errors.New("down")
	}
	f.asked = q
	for _, gang := range q.GetEnded() {
		delete(f.held, gang)
	}
	answer, blocked := &pb.ReserveResponse{Short: f.shed != nil, Shed: f.shed}, false
	for _, claim := range q.GetClaims() {
		all, verdict := claim.GetGpus(), pb.Verdict_VERDICT_HELD
		for gang, held := range f.held {
			if gang != claim.GetGang() {
				all += held.GetGpus()
			}
		}
		switch {
		case max(claim.GetGpus(), claim.GetStartingGpus()) > f.powers:
			verdict = pb.Verdict_VERDICT_TOO_LARGE
		case claim.GetGang() == f.curtailed:
			verdict = pb.Verdict_VERDICT_CURTAILED
		case claim.GetProbe():
			verdict = pb.Verdict_VERDICT_POSSIBLE
		case blocked || all > f.powers:
			verdict, blocked = pb.Verdict_VERDICT_WATTS, true
		default:
			f.held[claim.GetGang()] = &pb.Reservation{Gpus: claim.GetGpus()}
			for _, pool := range claim.GetPools() {
				f.held[claim.GetGang()].Pool = pool
			}
		}
		answer.Judgements = append(answer.Judgements, &pb.Judgement{Verdict: verdict})
	}
	answer.Reservations = maps.Clone(f.held)
	return answer, nil
}

// wantPassed updates twice, since the first answer shows the check what is reserved.
func (r *rig) wantPassed(powerable uint32, want ...string) {
	r.Helper()
	r.passes, r.patches, r.splay.powers = nil, nil, powerable
	err := errors.Join(r.Update(r.Context(), time.Now()), r.Update(r.Context(), time.Now()))
	if (err != nil) != r.splay.down || !slices.Equal(r.passes, want) {
		r.Errorf("with power for %d, %v passed (%v); want %v", powerable, r.passes, err, want)
	}
}

func TestSmallWorkloadsPassOnlyOneThatCouldNeverFit(t *testing.T) {
	r := newRig(t)
	r.workload("running", 0, 8, ready, "Admitted")
	r.wantPassed(20)
	r.workload("finished", 0, 8, ready, "Finished")
	r.workload("huge", 9, 40, pending, "")
	r.workload("first", 8, 8, pending, "")
	r.workload("large", 7, 16, pending, "")
	r.workload("small", 6, 1, pending, "")
	r.workload("none", 5, 0, pending, "")
	r.wantPassed(20, "first", "none")
	r.wantPassed(32, "large")
	r.wantPassed(73, "huge", "small")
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
		r.splay.powers = 200
		if err := r.Update(t.Context(), began); err != nil || len(r.passes) == 0 || time.Since(began) > 2*time.Second {
			t.Errorf("%d passed in %v (%v)", len(r.passes), time.Since(began), err)
		}
	})
}

func TestEachAcceleratorIsReservedOnce(t *testing.T) {
	for name, c := range map[string]struct {
		state string
		edits []string
		need  uint32 // for 4 more, beside a workload of 8
	}{
		"it was passed":           {state: ready, need: 12},
		"it ran before the check": {state: pending, need: 4}, // the controllers count what runs
		"it was evicted":          {state: pending, edits: []string{"Admitted", "Evicted"}, need: 4},
		"half its pods have ended": {state: ready, need: 8, edits: []string{
			`"priority"`, asks(4), `"count": 1`, `"count": 2`, `"admission"`, `"reclaimablePods": [{"name": "main", "count": 1}], "admission"`,
		}},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.workload("long", 1, 8, ready, "Admitted")
			r.wantPassed(8)
			r.workload("long", 1, 8, c.state, "Admitted", c.edits...)
			r.workload("next", 0, 4, pending, "")
			r.wantPassed(c.need - 1)
			r.wantPassed(c.need, "next")
		})
	}
}

func TestWorkloadsOfOneGangShareAReservation(t *testing.T) {
	r := newRig(t)
	spec := strings.Replace(asks(4), `"template": {`, `"template": {"metadata": {"annotations": {"splay/gang": "ours"}}, `, 1)
	r.workload("a", 1, 4, pending, "", `"priority"`, spec)
	r.workload("b", 0, 4, pending, "", `"priority"`, spec)
	r.wantPassed(7, "a")
	r.wantPassed(8, "b")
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
	r.wantPassed(17)
	r.wantPatch("huge", `"path":"/status/requeueState/requeueAt","value"`)
	r.wantPassed(24)
	r.wantPatch("huge", "remove")
}

func TestAWorkloadKeepsItsQuotaWhileItsVictimStops(t *testing.T) {
	r := newRig(t)
	r.splay.held["its victim's pods"] = &pb.Reservation{Gpus: 2}
	r.workload("victim", 0, 0, pending, "", "QuotaReserved", "Requeued", "podSetAssignments", "none", `"priority"`, asks(1))
	r.workload("urgent", 9, 7, pending, "")
	r.splay.powers = 7
	if err := r.Update(t.Context(), time.Now()); err != nil {
		t.Fatal(err)
	}
	r.wantPatch("urgent", "waiting for power for its 7")
}

func TestAWorkloadIsKeptOnlyToAPoolThatItsPodsCanUse(t *testing.T) {
	const tainted = `"spec": {"taints": [{"key": "mine", "effect": "NoSchedule"}]},`
	for name, c := range map[string]struct {
		labels, node, pod, flavor string
		shadow                    bool
		want                      string
	}{
		"a feeder":             {labels: `"splay/feeder": "1"`, want: `"nodeSelector":{"splay/feeder":"1"}`},
		"no label":             {},
		"the shadow":           {labels: `"splay/feeder": "0", "splay/mode": "shadow"`, shadow: true, want: `"nodeSelector":{"splay/feeder":"0","splay/mode":"shadow"}`},
		"no label of the mode": {labels: `"splay/feeder": "0"`, shadow: true},
		"another selector":     {labels: `"splay/feeder": "1"`, pod: `"nodeSelector": {"model": "new"},`},
		"another flavor":       {labels: `"splay/feeder": "1"`, flavor: `"nodeLabels": {"model": "new"}`},
		"a taint":              {labels: `"splay/feeder": "1"`, node: tainted},
		"a tolerated taint":    {labels: `"splay/feeder": "1"`, node: tainted, flavor: `"tolerations": [{"key": "mine"}]`, want: "nodeSelector"},
	} {
		r := newRig(t)
		r.splay.nodes = []*pb.NodeRoom{{Name: "n1"}, {Name: "n2", Feeder: 1}}
		if c.shadow {
			r.splay.nodes[1] = &pb.NodeRoom{Name: "n2", Shadow: true}
		}
		r.add(r.nodes, `{"kind": "Node", "metadata": {"name": "n1"}}`)
		r.add(r.nodes, `{"kind": "Node", "metadata": {"name": "n2", "labels": {`+c.labels+`}}, `+c.node+` "status": {"allocatable": {"nvidia.com/gpu": "8"}}}`)
		r.add(r.flavors, `{"kind": "ResourceFlavor", "metadata": {"name": "f"}, "spec": {`+c.flavor+`}}`)
		r.workload("a", 0, 8, pending, "", `"priority"`, strings.Replace(asks(8), `"containers"`, c.pod+`"containers"`, 1),
			`"resourceUsage"`, `"flavors": {"nvidia.com/gpu": "f"}, "resourceUsage"`)
		r.wantPassed(8, "a")
		if all := strings.Join(r.patches, ""); !strings.Contains(all, c.want) || c.want == "" && strings.Contains(all, "nodeSelector") {
			t.Errorf("%s: %s", name, all)
		}
	}
}

func TestOnlyAWorkloadThatAllowsItIsOfferedForACut(t *testing.T) {
	r := newRig(t)
	r.workload("kept", 0, 1, ready, "Admitted")
	r.workload("low", -1, 1, ready, "Admitted")
	r.workload("willing", 5, 1, ready, "Admitted", `"priority"`,
		strings.Replace(asks(1), `"template": {`, `"template": {"metadata": {"annotations": {"splay/sheddable": "true"}}, `, 1))
	r.splay.shed = []string{gang.Name("", "low")}
	r.wantPassed(8)
	r.wantPatch("low", retry)
	if got := r.splay.asked.GetSheddable(); !slices.Equal(got, []string{gang.Name("", "low"), gang.Name("", "willing")}) {
		t.Errorf("%v were offered", got)
	}
}

func TestAPilotInTheShadowOutlivesTheControllers(t *testing.T) {
	r := newRig(t)
	r.splay.nodes, r.splay.down = []*pb.NodeRoom{{Name: "n1", Shadow: true}}, true
	r.workload("a", 0, 8, pending, "")
	r.wantPassed(0, "a")
}

func TestAcceleratorsThatKueueCountsUnderAnotherNameAreHeld(t *testing.T) {
	const card = `"resources": {"limits": {"nvidia.com/gpu": "3"}}`
	for inits, need := range map[string]uint32{
		"": 4, "{" + card + "}": 6, "{" + card + `, "restartPolicy": "Always"}`: 10, "{" + card + `, "restartPolicy": "Always"}, {` + card + "}": 12,
	} {
		r := newRig(t)
		spec := strings.Replace(asks(2), `"containers"`, `"initContainers": [`+inits+`], "containers"`, 1)
		r.workload("a", 0, 1, pending, "", `"priority"`, spec, `"count": 1`, `"count": 2`, "nvidia.com/gpu", "example.com/credits")
		r.splay.down = true
		r.wantPassed(need)
		r.splay.down = false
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
	r := newRig(t)
	r.add(r.ranges, fmt.Sprintf(limits, 2))
	r.workload("a", 0, 0, pending, "", `"priority"`, spec)
	r.wantPassed(8, "a")
	r.add(r.ranges, fmt.Sprintf(limits, 4))
	r.workload("a", 0, 0, ready, "Admitted", `"priority"`, spec, `"resourceVersion": "1"`, `"resourceVersion": "2"`)
	r.workload("b", 0, 8, pending, "")
	r.wantPassed(9)
	r.wantPassed(10, "b")
}

func TestAWorkloadThatWasAdmittedInPartReturnsWhenThatPartFits(t *testing.T) {
	r := newRig(t)
	noQuota, partial := []string{"QuotaReserved", "Requeued", "podSetAssignments", "none"}, strings.Replace(asks(4), `"count": 2`, `"count": 6, "minCount": 2`, 1)
	r.workload("big", 0, 16, pending, "", `"priority"`, partial, `"count": 1`, `"count": 4`)
	r.workload("next", 0, 0, pending, "", append(noQuota, `"priority"`, partial)...) // of which a part could run
	r.wantPassed(8)
	const why = "waiting for a higher cap"
	r.wantPatch("big", "Evicted")
	r.wantPatch("big", why)

	requeue := fmt.Sprintf(`"requeueState": {"requeueAt": %q}, "admission"`, time.Now().Add(asideFor).Format(time.RFC3339))
	r.workload("big", 0, 0, pending, "", append(noQuota, `"priority"`, partial, `"admission"`, requeue, `"splay",`, `"splay", `+r.written()+`, "message": "`+why+`",`)...)
	if r.wantPassed(15); strings.Contains(strings.Join(r.patches, ""), "remove") {
		t.Error("it returned to take the same quota again")
	}
	r.wantPassed(16)
	r.wantPatch("big", "remove")
}
