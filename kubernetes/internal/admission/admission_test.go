package admission

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"k8s.io/apimachinery/pkg/apis/meta/v1/unstructured"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/client-go/dynamic/fake"
	clienttesting "k8s.io/client-go/testing"
	"k8s.io/client-go/tools/cache"

	pb "splay/api/splayv1"
)

// rig is a Controller whose caches never catch up with what it writes.
type rig struct {
	Controller
	*testing.T
	workloads cache.Indexer
	passes    []string
}

func newRig(t *testing.T) *rig {
	t.Helper()
	r, checks := &rig{T: t, workloads: cache.NewIndexer(cache.MetaNamespaceKeyFunc, nil)}, cache.NewIndexer(cache.MetaNamespaceKeyFunc, nil)
	r.add(checks, `{"kind": "AdmissionCheck", "metadata": {"name": "splay"}, "spec": {"controllerName": "splay/power"}}`)
	r.add(checks, `{"kind": "AdmissionCheck", "metadata": {"name": "other"}, "spec": {"controllerName": "other"}}`)
	api := fake.NewSimpleDynamicClient(runtime.NewScheme())
	api.PrependReactor("patch", "*", func(action clienttesting.Action) (bool, runtime.Object, error) {
		patch := action.(clienttesting.PatchAction)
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
	}
	return r
}

func (r *rig) add(to cache.Indexer, object string) {
	var u unstructured.Unstructured
	if err := u.UnmarshalJSON([]byte(object)); err != nil || to.Add(&u) != nil {
		r.Fatal(err)
	}
}

func (r *rig) workload(name string, priority, gpus int, state, condition string) {
	r.add(r.workloads, fmt.Sprintf(`{"kind": "Workload", "metadata": {"name": %q, "uid": %[1]q, "resourceVersion": "1"}, "spec": {"priority": %d}, "status": {
		"admission": {"podSetAssignments": [{"name": "main", "count": 1, "resourceUsage": {"nvidia.com/gpu": "%d"}}]},
		"admissionChecks": [{"name": "other", "state": "Pending"}, {"name": "splay", "state": %q}],
		"conditions": [{"type": "QuotaReserved", "status": "True"}, {"type": %q, "status": "True"}]}}`, name, priority, gpus, state, condition))
}

func (r *rig) wantPassed(powerable uint32, want ...string) {
	r.Helper()
	r.passes = nil
	if err := r.Update(r.Context(), time.Now(), &pb.GetRoomResponse{Gpus: 64, PowerableGpus: powerable}); err != nil || !slices.Equal(r.passes, want) {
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
