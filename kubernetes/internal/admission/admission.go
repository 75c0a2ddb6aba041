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
	"math"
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

const (
	// answerFor is how long one reading of the room is acted on. What is left then waits for the next.
	answerFor = hold.Every
	// asideFor is how long Kueue is told to leave a workload that is too large. That is renewed for as long
	// as it is, because each time that it took its quota again it could preempt others for nothing.
	asideFor = 10 * time.Minute
)

// Controller answers the checks. Its listers are caches, which may lag.
type Controller struct {
	API                            dynamic.Interface
	Workloads, Checks, LimitRanges cache.GenericLister
	Resource                       corev1.ResourceName

	allowance hold.Allowance
	// passed holds the version that each workload had before it was passed, for as long as the
	// cache shows that version. Without it the workload's watts could be given out again.
	passed map[types.UID]string
	// gangs holds those of splay's running jobs that are or were workloads.
	gangs map[string]bool
	// pods holds those of each namespace whose default has risen under an admitted workload.
	pods map[string]podList
}

// claim is a workload that has one of this controller's checks.
type claim struct {
	*workload
	check, gpus, pods int
}

func (w claim) state() checkState { return w.Status.Checks[w.check] }

// verdict is what a check should say.
type verdict struct {
	claim
	state, why string
}

// sorted are the workloads that have not finished.
type sorted struct {
	// admitted have been passed, and run or are about to. waiting have their quota, and are in their turn.
	admitted, waiting []claim
	// aside gave up their quota, because they were too large.
	aside []claim
	// settled need no reading of the room.
	settled []verdict
	// smallest is the size of the smallest that waits for quota.
	smallest int
}

// Update passes the workloads that fit the site's room, and tells the others why they wait. With a nil room none fits.
func (c *Controller) Update(ctx context.Context, now time.Time, room *pb.GetRoomResponse) error {
	names, err := c.activate(ctx)
	if err != nil {
		return err
	}
	workloads, err := list[workload](c.Workloads)
	if err != nil {
		return err
	}
	ranges, err := list[corev1.LimitRange](c.LimitRanges)
	if err != nil {
		return err
	}
	err = c.takeDefaults(ctx, now, workloads, ranges, names)
	all, admitted := c.sort(now, workloads, names), 0
	for _, w := range all.admitted {
		admitted += w.gpus
	}
	var verdicts []verdict
	whenEmpty := 0
	if room != nil {
		own, leaving := c.own(room, workloads, all.admitted)
		allowed := c.allowance.Update(now, room, own, leaving)
		whenEmpty = c.allowance.WhenEmpty(room)
		verdicts = decide(&all, allowed-admitted, whenEmpty)
	} else {
		for _, w := range all.waiting {
			verdicts = append(verdicts, verdict{w, pending, "waiting for splay's controllers, which do not answer"})
			if w.gpus == 0 {
				verdicts[len(verdicts)-1] = verdict{w, ready, fits}
			}
		}
	}

	// Passes are taken back before any is given, and both come before mere changes of reason.
	verdicts = append(all.settled, verdicts...)
	slices.SortStableFunc(verdicts, func(a, b verdict) int { return a.urgency() - b.urgency() })
	ctx, cancel := context.WithTimeout(ctx, 2*answerFor) // for a write that is under way at the end
	defer cancel()
	end := time.Now().Add(answerFor)
	for _, v := range verdicts {
		if time.Now().Before(end) {
			err = errors.Join(err, c.answer(ctx, now, v))
		}
	}
	for _, w := range all.aside {
		if time.Now().Before(end) && room != nil {
			err = errors.Join(err, c.requeue(ctx, now, w, w.sizeOnReturn() <= whenEmpty))
		}
	}
	return err
}

func (v verdict) urgency() int {
	switch v.claim.state().State {
	case v.state:
		return 2
	case ready:
		return 0
	}
	return 1
}

func (c *Controller) sort(now time.Time, workloads []*workload, checks []string) sorted {
	all, passed := sorted{smallest: math.MaxInt}, map[types.UID]string{}
	for _, workload := range workloads {
		w := claim{workload: workload, check: workload.check(checks)}
		if w.is("Finished") {
			continue
		}
		if w.gpus, w.pods = w.size(c.Resource); w.wantsQuota(now) {
			all.smallest = min(all.smallest, w.leastSize(c.Resource))
		}
		if w.check < 0 {
			continue
		}
		switch state := w.state(); {
		case c.passed[w.UID] == w.ResourceVersion:
			passed[w.UID], all.admitted = w.ResourceVersion, append(all.admitted, w)
		case !w.holdsQuota() && state.State == ready: // Kueue would honour that pass whenever the quota came
			all.settled = append(all.settled, verdict{w, pending, "waiting for quota"})
		case !w.holdsQuota():
			if state.RetryAfter > 0 && !w.is("QuotaReserved") && !w.Status.Requeue.At.IsZero() {
				all.aside = append(all.aside, w)
			}
		case w.is("Admitted") && state.State == ready:
			all.admitted = append(all.admitted, w)
		case w.is("Admitted"): // its accelerators count as those of any work that did not ask
			all.settled = append(all.settled, verdict{w, pending, "it was running before its queue had this check"})
		case state.State == pending || state.State == ready:
			all.waiting = append(all.waiting, w)
		}
	}
	c.passed = passed
	slices.SortFunc(all.waiting, func(a, b claim) int {
		return cmp.Or(cmp.Compare(b.state().State, a.state().State), // Ready comes first
			cmp.Compare(b.Spec.Priority, a.Spec.Priority), a.CreationTimestamp.Compare(b.CreationTimestamp.Time), cmp.Compare(a.UID, b.UID))
	})
	return all
}

// own returns how many of the accelerators that splay finds in use are not other work's. Those are the
// admitted workloads', and those of any workload on a silent node, where Kubernetes knows better what runs.
// Of the rest, those that are leaving belong to the pods of workloads that were evicted, have finished or are gone.
func (c *Controller) own(room *pb.GetRoomResponse, workloads []*workload, admitted []claim) (own, leaving int) {
	if len(room.GetNodes()) == 0 { // the controllers are of an earlier release
		for _, w := range admitted {
			own += w.gpus
		}
		return own, 0
	}
	named, running := map[string]bool{}, map[string]bool{}
	for _, w := range workloads {
		for _, name := range w.gangs() {
			named[name], running[name] = true, running[name] || w.is("Admitted") && w.holdsQuota() && !w.is("Finished")
		}
	}
	found, gangs := map[string]int{}, map[string]bool{}
	for _, node := range room.GetNodes() {
		for name, gpus := range node.GetGangs() {
			if gangs[name] = named[name] || c.gangs[name]; gangs[name] && node.GetSilent() {
				own += int(gpus)
			} else {
				found[name] += int(gpus)
			}
		}
	}
	c.gangs = gangs
	for _, w := range admitted {
		for _, name := range w.gangs() {
			shown := min(w.gpus, found[name])
			own, w.gpus, found[name] = own+shown, w.gpus-shown, found[name]-shown
			running[name] = false // any more are those of pods that it has replaced
		}
	}
	for name, gpus := range found {
		if gangs[name] && !running[name] {
			leaving += gpus
		}
	}
	return own, leaving
}

const (
	// fits is the message of a pass.
	fits = "the caps can power it"
	// fitsWithDefault is that of a pass which counted a LimitRange's default. It is read back, so its words must stay.
	fitsWithDefault = fits + ", with a default of %d for each container"
	// tooLarge is the message of a workload that may be set aside. It is read back, so its words must stay.
	tooLarge = "waiting for a higher cap: it needs %d accelerators, and the caps can power %d beside other work"
)

// sizeOnReturn returns the size that a workload which was set aside is expected to be admitted with. Kueue may have
// admitted it in part, and forgets that on eviction, so only the check's message shows it. Its least size would not do:
// Kueue admits as much as the quota allows, so it would return too large, again and again.
func (w claim) sizeOnReturn() int {
	var admitted, powered int
	if _, err := fmt.Sscanf(w.state().Message, tooLarge, &admitted, &powered); err != nil {
		return w.gpus
	}
	return min(admitted, w.gpus)
}

// decide judges the workloads that wait, given the accelerators that may still start. One that does not fit keeps
// what comes free from those behind it, unless it would not fit even if every workload ended. Then it gives up
// its quota, if one that could run waits for quota.
//
// This check answers last. Another may take hours, and a pass would stand whatever became of the caps or of splay.
func decide(all *sorted, free, whenEmpty int) []verdict {
	verdicts, blocked := make([]verdict, len(all.waiting)), false
	for i, w := range all.waiting {
		v := verdict{claim: w, state: pending}
		switch room := w.gpus == 0 || !blocked && w.gpus <= free; {
		case room && w.gpus > 0 && w.awaitsOthers(w.check):
			v.why = fits + " now; waiting for its other checks"
		case room:
			v.state, v.why, free = ready, fits, free-w.gpus
			if w.Default > 0 {
				v.why = fmt.Sprintf(fitsWithDefault, w.Default)
			}
		case w.gpus > whenEmpty:
			v.why = fmt.Sprintf(tooLarge, w.gpus, whenEmpty)
			if all.smallest <= whenEmpty {
				v.state = retry
			}
		case w.awaitsOthers(w.check):
			v.why = "waiting for power, and for its other checks"
		case blocked:
			v.why = "waiting for power, behind a workload that is older or has a higher priority"
		default:
			v.why, blocked = fmt.Sprintf("waiting for power for its %d accelerators", w.gpus), true
		}
		verdicts[i] = v
	}
	return verdicts
}

// answer writes a workload's check, if that changes it.
func (c *Controller) answer(ctx context.Context, now time.Time, v verdict) error {
	was := v.claim.state()
	if was.State == v.state && (was.Message == v.why || v.state == ready) {
		return nil
	}
	state := checkState{Name: was.Name, State: v.state, Message: v.why, Changed: metav1.NewTime(now)}
	changes := []change{{"replace", "/status/admissionChecks/" + strconv.Itoa(v.check), &state}}
	switch v.state {
	case was.State:
		state.Changed = was.Changed
	case ready:
		state.Updates = v.annotations()
	case retry:
		// Given the state Retry and a delay, Kueue 0.17 leaves the quota taken until the delay is over.
		// So this writes what Kueue would on that eviction, and the delay with it.
		state.State, state.RetryAfter = pending, int32(asideFor/time.Second)
		meta.SetStatusCondition(&v.Status.Conditions, metav1.Condition{Type: "Evicted", Status: metav1.ConditionTrue, Reason: "AdmissionCheck", Message: v.why})
		v.Status.Requeue.At = metav1.NewTime(now.Add(asideFor))
		changes = append(changes, change{"replace", "/status/conditions", v.Status.Conditions}, change{"add", "/status/requeueState", v.Status.Requeue})
	}
	err := c.patch(ctx, Workloads, &v.ObjectMeta, changes...)
	if v.state == ready && err == nil {
		c.passed[v.UID] = v.ResourceVersion
		slog.Info("a workload may start", "namespace", v.Namespace, "name", v.Name, "gpus", v.gpus)
	}
	return err
}

// requeue has a workload that was set aside go back into Kueue's queue now, or else stay out of it for longer.
func (c *Controller) requeue(ctx context.Context, now time.Time, w claim, fits bool) error {
	const path = "/status/requeueState/requeueAt"
	switch {
	case fits: // Kueue waits until the time is gone, and cannot remove one that another has written
		return c.patch(ctx, Workloads, &w.ObjectMeta, change{Op: "remove", Path: path})
	case w.Status.Requeue.At.After(now.Add(asideFor / 2)):
		return nil
	}
	return c.patch(ctx, Workloads, &w.ObjectMeta, change{"replace", path, metav1.NewTime(now.Add(asideFor))})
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
		for key := range w.spec(set.Name).Template.Annotations {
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
			err = errors.Join(err, c.patch(ctx, Checks, &check.ObjectMeta, change{"add", "/status", check.Status}))
		}
	}
	return names, err
}

// change is one step of a JSON patch.
type change struct {
	Op    string `json:"op"`
	Path  string `json:"path"`
	Value any    `json:"value,omitempty"`
}

// patch changes an object's status, unless the object has changed since it was read.
func (c *Controller) patch(ctx context.Context, resource schema.GroupVersionResource, object *metav1.ObjectMeta, changes ...change) error {
	patch, err := json.Marshal(append([]change{{"replace", "/metadata/resourceVersion", object.ResourceVersion}}, changes...))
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
