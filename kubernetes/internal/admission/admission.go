// Package admission is a Kueue AdmissionCheck that passes a workload once the caps can power it.
// It keeps nothing that the workloads' own status does not show, so it can restart at any time.
// Only one may run at once.
package admission

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strconv"
	"time"

	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/api/meta"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/apis/meta/v1/unstructured"
	"k8s.io/apimachinery/pkg/labels"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/runtime/schema"
	"k8s.io/apimachinery/pkg/types"
	"k8s.io/client-go/dynamic"
	"k8s.io/client-go/tools/cache"

	pb "splay/api/splayv1"
	"splay/internal/daemon/hold"
	"splay/kubernetes/internal/gang"
)

// ControllerName is the spec.controllerName of the checks that this package answers.
const ControllerName = "splay/power"

// Controller answers the checks. Its listers are caches, which may lag.
type Controller struct {
	API               dynamic.Interface
	Workloads, Checks cache.GenericLister
	Resource          corev1.ResourceName

	allowance hold.Allowance
	// passed holds the version that each workload had before it was passed, for as long as the
	// cache shows that version. Without it the workload's watts could be given out again.
	passed map[types.UID]string
}

// claim is a workload that has its quota, and so waits only for its checks.
type claim struct {
	*workload
	check, gpus, pods int
}

// Update passes the workloads that fit the site's room, and tells the others why they wait.
func (c *Controller) Update(ctx context.Context, now time.Time, room *pb.GetRoomResponse) error {
	names, err := c.activate(ctx)
	if err != nil {
		return err
	}
	workloads, err := list[workload](c.Workloads)
	if err != nil {
		return err
	}
	waiting, admitted := c.sort(workloads, names)
	allowed := c.allowance.Update(now, room, admitted)
	for i, why := range decide(waiting, admitted, allowed, int(room.GetPowerableGpus())) {
		err = errors.Join(err, c.answer(ctx, now, waiting[i], why))
	}
	return err
}

// sort returns the workloads that wait, in their turn, and the accelerators of those that have passed.
func (c *Controller) sort(workloads []*workload, checks []string) (waiting []claim, admitted int) {
	passed := map[types.UID]string{}
	for _, w := range workloads {
		i := w.check(checks)
		if i < 0 || !w.holdsQuota() {
			continue
		}
		gpus, pods := w.size(c.Resource)
		switch state := w.Status.Checks[i].State; {
		case c.passed[w.UID] == w.ResourceVersion:
			passed[w.UID], admitted = w.ResourceVersion, admitted+gpus
		case state == ready:
			admitted += gpus
		case state == pending:
			waiting = append(waiting, claim{w, i, gpus, pods})
		}
	}
	c.passed = passed
	slices.SortFunc(waiting, func(a, b claim) int {
		return cmp.Or(cmp.Compare(b.Spec.Priority, a.Spec.Priority), a.CreationTimestamp.Compare(b.CreationTimestamp.Time), cmp.Compare(a.UID, b.UID))
	})
	return waiting, admitted
}

// decide returns why each claim must wait, or "" if it may start. One that does not fit keeps
// what comes free from those behind it, unless it would not fit even an empty site.
func decide(waiting []claim, admitted, allowed, powerable int) []string {
	reasons, blocked := make([]string, len(waiting)), false
	for i, w := range waiting {
		switch {
		case w.gpus == 0:
		case !blocked && admitted+w.gpus <= allowed:
			admitted += w.gpus
		case w.gpus > powerable:
			reasons[i] = fmt.Sprintf("waiting for a higher cap: it needs %d accelerators, and the caps can power %d", w.gpus, powerable)
		case blocked:
			reasons[i] = "waiting for power, behind a workload that is older or has a higher priority"
		default:
			reasons[i], blocked = fmt.Sprintf("waiting for power for its %d accelerators", w.gpus), true
		}
	}
	return reasons
}

// answer writes a workload's check, if that changes it.
func (c *Controller) answer(ctx context.Context, now time.Time, w claim, why string) error {
	state := w.Status.Checks[w.check]
	if why != "" && why == state.Message {
		return nil
	}
	if state.Message = why; why == "" {
		state.State, state.Message, state.Changed, state.Updates = ready, "the caps can power it", metav1.NewTime(now), w.annotations()
	}
	err := c.patch(ctx, Workloads, &w.ObjectMeta, "replace", "/status/admissionChecks/"+strconv.Itoa(w.check), state)
	if why == "" && err == nil {
		c.passed[w.UID] = w.ResourceVersion
		slog.Info("a workload may start", "namespace", w.Namespace, "name", w.Name, "gpus", w.gpus)
	}
	return err
}

// annotations returns what the workload's pods need for their nodes to put its gang together.
func (w claim) annotations() (updates []podSetUpdate) {
	name := w.Name
	if len(w.OwnerReferences) == 1 {
		name = w.OwnerReferences[0].Name
	}
	for _, set := range w.Status.Admission.PodSets {
		annotations := map[string]string{gang.Checks.ID: string(w.UID), gang.Checks.Name: name, gang.Checks.Pods: strconv.Itoa(w.pods)}
		// A copy of a running job has these already, and Kueue would fail it for a second value.
		for key := range w.annotationsOf(set.Name) {
			delete(annotations, key)
		}
		updates = append(updates, podSetUpdate{set.Name, annotations})
	}
	return updates
}

// activate returns the names of this controller's checks. Kueue admits nothing to a queue until its checks are active.
func (c *Controller) activate(ctx context.Context) (names []string, _ error) {
	checks, err := list[admissionCheck](c.Checks)
	for _, check := range checks {
		if check.Spec.ControllerName != ControllerName {
			continue
		}
		names = append(names, check.Name)
		active := metav1.Condition{Type: "Active", Status: metav1.ConditionTrue, Reason: "Active", Message: "splay answers this check"}
		if meta.SetStatusCondition(&check.Status.Conditions, active) {
			err = errors.Join(err, c.patch(ctx, Checks, &check.ObjectMeta, "add", "/status", check.Status))
		}
	}
	return names, err
}

// patch adds or replaces one part of an object's status, unless the object has changed since it was read.
func (c *Controller) patch(ctx context.Context, resource schema.GroupVersionResource, object *metav1.ObjectMeta, verb, path string, value any) error {
	patch, err := json.Marshal([]map[string]any{
		{"op": "replace", "path": "/metadata/resourceVersion", "value": object.ResourceVersion},
		{"op": verb, "path": path, "value": value},
	})
	if err == nil {
		_, err = c.API.Resource(resource).Namespace(object.Namespace).Patch(ctx, object.Name, types.JSONPatchType, patch, metav1.PatchOptions{}, "status")
	}
	return err
}

func list[T any](lister cache.GenericLister) ([]*T, error) {
	objects, err := lister.List(labels.Everything())
	items := make([]*T, len(objects))
	for i, object := range objects {
		items[i] = new(T)
		err = errors.Join(err, runtime.DefaultUnstructuredConverter.FromUnstructured(object.(*unstructured.Unstructured).Object, items[i]))
	}
	return items, err
}
