// Package admission is a Kueue AdmissionCheck that passes a workload once splay has reserved its watts, and keeps
// them reserved until it ends. The workloads and the controllers know all that matters, so it can restart at any time.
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
	// Every is the pause between two updates.
	Every = 250 * time.Millisecond
	// answerFor is how long one answer of the controllers is acted on. What is left then waits for the next.
	answerFor = time.Second
	// asideFor is how long Kueue is told to leave a workload that is too large. That is renewed for as long
	// as it is, because each time that it took its quota again it could preempt others for nothing.
	asideFor = 10 * time.Minute
	// fits is the message of a pass.
	fits = "the caps can power it"
)

// Controller answers the checks. Its listers are caches, which may lag.
type Controller struct {
	API                                                  dynamic.Interface
	Workloads, Checks, LimitRanges, Nodes, Flavors, Pods cache.GenericLister
	Splay                                                pb.SplayClient
	Resource                                             corev1.ResourceName
	// Priorities gives the priority in splay of each priority class.
	Priorities map[string]int
	// Unplaced are the pods that [UnplacedSelector] picks, and PodsListed reports whether it and Pods have been filled.
	Unplaced   cache.GenericLister
	PodsListed func() bool
	Gate       Gate

	// answer is the latest, and answered when it was asked for, or zero if a call has failed since.
	answer   *pb.ReserveResponse
	answered time.Time
	pools    pools
	// passed holds the version that each workload had before it was passed, for as long as the cache shows that version.
	passed map[types.UID]string
	// anywhere counts the accelerators of each gang's first pods that have yet to come, if it has watts wherever they land in its pool.
	anywhere map[string]int
	// sent holds the [sentAnnotation] of each pod that has been let through, for as long as the cache shows it at the gate.
	sent     map[types.UID]string
	atGate   map[types.UID]bool
	placing  map[string]*placing // by gang
	overlaps map[string]overlap
}

// entry is a workload that has one of this controller's checks.
type entry struct {
	*workload
	check, gpus, pods int
	parts             []*part
	// adds says that the workload is the growth of an elastic Job that runs, and that gpus and parts count only what it adds.
	adds bool
	// growth is set if the entry stands for the pods that such a Job has already.
	growth *entry
}

func (w entry) state() checkState { return w.Status.Checks[w.check] }

// verdict is what a check should say.
type verdict struct {
	entry
	state, why string
}

// sorted are the workloads that have not finished.
type sorted struct {
	// admitted have been passed, and run or are about to. waiting have their quota, and are in their turn.
	admitted, waiting []entry
	// aside gave up their quota, because they were too large or had to wait for a curtailment. Their parts are those that they would have with it.
	aside []entry
	// settled need no word of the controllers.
	settled []verdict
	// smallest is the size of the smallest that waits for quota.
	smallest int
	// kept are the gangs that have a workload which runs and may not be evicted. evicted are those whose pods may still be stopping.
	kept    map[string]bool
	evicted []string
	// checked are the gangs of all that have one of this controller's checks, and whose nodes Kueue has not chosen.
	checked map[string]bool
	// growing are the gangs that wait to grow.
	growing map[string]bool
}

// Update asks for the watts of the workloads that wait, passes those that have them, and tells the others why they wait.
func (c *Controller) Update(ctx context.Context, now time.Time) error {
	names, err := c.activate(ctx)
	pods, unreadPods := c.listPods() // before the workloads, so that no added pod is seen without its growth
	workloads, noWorkloads := list[workload](c.Workloads)
	var unread error
	if errors.Is(noWorkloads, errUnread) { // those wait
		unread, noWorkloads = noWorkloads, nil
	}
	ranges, noRanges := list[corev1.LimitRange](c.LimitRanges)
	if err := errors.Join(err, noWorkloads, noRanges); err != nil {
		return err
	}
	byNamespace := map[string][]*corev1.LimitRange{}
	for _, r := range ranges {
		byNamespace[r.Namespace] = append(byNamespace[r.Namespace], r)
	}
	for _, w := range workloads {
		w.takeDefault(c.Resource, byNamespace[w.Namespace])
	}
	all := c.sort(now, workloads, pods, names)
	var judged judgements
	err = c.readPools(ctx, now)
	free := c.readPods(&all, pods)
	if err == nil {
		judged, err = c.reserve(ctx, now, &all)
	}
	if err != nil {
		c.placing = nil
	}
	return errors.Join(err, c.answerChecks(ctx, now, &all, judged), c.placePods(ctx, free, judged), unread, unreadPods)
}

// answerChecks writes the verdicts, for a second at most.
func (c *Controller) answerChecks(ctx context.Context, now time.Time, all *sorted, judged judgements) (err error) {
	// Passes are taken back before any is given, and both come before mere changes of reason.
	verdicts := slices.Concat(all.settled, c.decide(all, judged))
	slices.SortStableFunc(verdicts, func(a, b verdict) int { return a.urgency() - b.urgency() })
	ctx, cancel := context.WithTimeout(ctx, 2*answerFor) // for a write that is under way at the end
	defer cancel()
	began := time.Now()
	for _, v := range verdicts {
		if spent := time.Since(began); spent < Every || spent < answerFor && v.state != v.entry.state().State {
			err = errors.Join(err, c.write(ctx, now, v))
		}
	}
	for _, w := range all.aside {
		if time.Since(began) < answerFor && judged != nil {
			err = errors.Join(err, c.requeue(ctx, now, w, judged[w.UID]))
		}
	}
	return err
}

func (v verdict) urgency() int {
	switch v.entry.state().State {
	case v.state:
		return 2
	case ready:
		return 0
	}
	return 1
}

func (c *Controller) sort(now time.Time, workloads []*workload, pods []*corev1.Pod, checks []string) sorted {
	all := sorted{smallest: math.MaxInt, kept: map[string]bool{}, checked: map[string]bool{}, growing: map[string]bool{}}
	passed := map[types.UID]string{}
	growths := findGrowths(workloads, c.hasPassed)
	for _, workload := range workloads {
		w := entry{workload: workload, check: workload.check(checks)}
		if w.is("Finished") || growths.replaced[w.UID] {
			continue
		}
		if w.wantsQuota(now) {
			all.smallest = min(all.smallest, w.leastSize(c.Resource))
		}
		all.noteGangs(w, w.gangs(c.Resource))
		if w.check < 0 {
			continue
		}
		if w.isAside() {
			w.workload = w.withQuota()
		}
		w.parts, w.gpus, w.pods = w.split(c.Resource)
		if old, grows := growths.from[w.UID]; grows {
			all.countGrowth(&w, c.runningOf(w.workload, old, pods))
		}
		if w.is("Evicted") {
			all.evicted = append(all.evicted, w.gangs(c.Resource)...)
		}
		switch state := w.state(); {
		case c.passed[w.UID] == w.ResourceVersion:
			passed[w.UID], all.admitted = w.ResourceVersion, append(all.admitted, w)
		case !w.holdsQuota() && state.State == ready: // Kueue would honour that pass whenever the quota came
			all.settled = append(all.settled, verdict{w, pending, "waiting for quota"})
		case !w.holdsQuota():
			if w.isAside() {
				all.aside = append(all.aside, w)
			}
		case w.is("Admitted") && state.State == ready:
			all.admitted = append(all.admitted, w)
		case w.is("Admitted") && state.State == pending: // its accelerators count as those of any work that did not ask
			all.settled = append(all.settled, verdict{w, pending, "it was running before its queue had this check"})
		case state.State == pending || state.State == ready:
			all.waiting = append(all.waiting, w)
		}
	}
	for _, w := range all.admitted {
		for _, p := range w.parts {
			all.kept[p.gang] = all.kept[p.gang] || !w.sheddable()
		}
	}
	c.passed = passed
	slices.SortFunc(all.admitted, ahead)
	slices.SortFunc(all.waiting, ahead)
	return all
}

// noteGangs enters a workload's gangs as kept if it runs without having asked, and otherwise as checked.
func (all *sorted) noteGangs(w entry, gangs []string) {
	unasked := w.holdsQuota() && w.is("Admitted") && (w.check < 0 || w.state().State == pending)
	for _, name := range gangs {
		switch {
		case unasked:
			all.kept[name] = true
		case w.check >= 0 && !w.hasTopology():
			all.checked[name] = true
		}
	}
}

// sizes returns the accelerators of each gang's admitted workloads.
func (all *sorted) sizes() map[string]int {
	sizes := map[string]int{}
	for _, w := range all.admitted {
		for _, p := range w.parts {
			sizes[p.gang] += p.gpus
		}
	}
	return sizes
}

// ahead orders workloads by priority and then by age, after those that have been passed.
func ahead(a, b entry) int {
	return cmp.Or(cmp.Compare(b.state().State, a.state().State), // Ready comes first
		cmp.Compare(b.Spec.Priority, a.Spec.Priority), a.CreationTimestamp.Compare(b.CreationTimestamp.Time), cmp.Compare(a.UID, b.UID))
}

// decide judges the workloads that wait, and evicts those that are shed. One that is too large or must wait for a curtailment
// gives up its quota, if one that could run waits for quota. judged is nil if the controllers did not answer.
//
// This check answers last. Another may take hours, and a pass would stand whatever became of the caps or of splay.
func (c *Controller) decide(all *sorted, judged judgements) (verdicts []verdict) {
	isShed := func(w entry) bool {
		return judged != nil && w.sheddable() && slices.ContainsFunc(w.parts, func(p *part) bool { return slices.Contains(c.answer.GetShed(), p.gang) })
	}
	const shedWhy = "a cut has left too few watts for all the workloads that run"
	for _, w := range all.waiting {
		v := verdict{w, pending, hold.Why(judged[w.UID])}
		switch said := judged[w.UID].GetVerdict(); {
		case w.adds && isShed(w): // the workload that it replaces has finished, so only this one can stop the Job
			v.state, v.why = retry, shedWhy
		case w.gpus == 0 || said == pb.Verdict_VERDICT_HELD || judged == nil && c.pools.allShadow && !w.awaitsOthers(w.check):
			v.state, v.why = ready, fits
		case judged == nil:
			v.why = "waiting for splay's controllers, which do not answer"
		case said == pb.Verdict_VERDICT_TOO_LARGE || said == pb.Verdict_VERDICT_INVALID || said == pb.Verdict_VERDICT_CURTAILED:
			othersCouldRun := all.smallest == 0 || mayFit(judged[smallest])
			// A growth's quota also covers its Job's running pods. Kueue could neither count nor preempt those without it.
			if othersCouldRun && !w.adds {
				v.state = aside
			}
		case w.awaitsOthers(w.check):
			v.why = "waiting for its other checks, and then for power"
		case said == pb.Verdict_VERDICT_UNSPECIFIED:
			continue
		case said == pb.Verdict_VERDICT_WATTS && hold.BySite(judged[w.UID]):
			v.why = fmt.Sprintf("waiting for power for its %d accelerators", w.gpus)
		}
		verdicts = append(verdicts, v)
	}
	for _, w := range all.admitted {
		switch {
		case !isShed(w):
		case w.growth == nil:
			verdicts = append(verdicts, verdict{w, retry, shedWhy})
		case !w.growth.holdsQuota(): // and so Kueue would not heed a Retry
			verdicts = append(verdicts, verdict{*w.growth, aside, shedWhy})
		}
	}
	return verdicts
}

// write writes a workload's check, if that changes it.
func (c *Controller) write(ctx context.Context, now time.Time, v verdict) error {
	was := v.entry.state()
	if was.State == v.state && (was.Message == v.why || v.state == ready) {
		return nil
	}
	state := checkState{Name: was.Name, State: v.state, Message: v.why, Changed: metav1.NewTime(now)}
	changes := []change{{"replace", "/status/admissionChecks/" + strconv.Itoa(v.check), &state}}
	switch v.state {
	case was.State:
		state.Changed = was.Changed
	case ready:
		state.Updates = c.updates(v.entry)
	case retry:
		slog.Warn("evicting a workload", "namespace", v.Namespace, "name", v.Name, "why", v.why)
	case aside:
		// Given the state Retry and a delay, Kueue 0.17 leaves the quota taken until the delay is over.
		// So this writes what Kueue would on that eviction, and the delay with it.
		state.State, state.RetryAfter = pending, int32(asideFor/time.Second)
		state.Updates = v.remembered()
		condition := metav1.Condition{Type: "Evicted", Status: metav1.ConditionTrue, Reason: "AdmissionCheck", Message: v.why}
		meta.SetStatusCondition(&v.Status.Conditions, condition)
		if v.adds { // Kueue sets this as it takes a quota itself. It looks at a workload again when that changes, and not when the delay does.
			meta.SetStatusCondition(&v.Status.Conditions, metav1.Condition{Type: "Requeued", Status: metav1.ConditionFalse, Reason: "AdmissionCheck", Message: v.why})
		}
		v.Status.Requeue.At = metav1.NewTime(now.Add(asideFor))
		changes = append(changes, change{"replace", "/status/conditions", v.Status.Conditions}, change{"add", "/status/requeueState", v.Status.Requeue})
	}
	err := c.patch(ctx, Workloads, &v.ObjectMeta, changes...)
	if v.state == ready && err == nil {
		c.passed[v.UID] = v.ResourceVersion
		if c.anywhere == nil {
			c.anywhere = map[string]int{}
		}
		for _, p := range v.parts {
			c.anywhere[p.gang] += p.gpus
		}
		slog.Info("a workload may start", "namespace", v.Namespace, "name", v.Name, "gpus", v.gpus)
	}
	return err
}

// requeue has a workload that was set aside go back into Kueue's queue now, or else stay out of it for longer.
func (c *Controller) requeue(ctx context.Context, now time.Time, w entry, probed *pb.Judgement) error {
	const path = "/status/requeueState/requeueAt"
	switch {
	case probed.GetVerdict() == pb.Verdict_VERDICT_POSSIBLE: // Kueue waits until the time is gone, and cannot remove one that another has written
		return c.patch(ctx, Workloads, &w.ObjectMeta, change{Op: "remove", Path: path})
	case w.Status.Requeue.At.After(now.Add(asideFor / 2)):
		return nil
	case (mayFit(probed) || probed.GetVerdict() == pb.Verdict_VERDICT_CURTAILED) && w.hasTopology(): // Kueue may choose other nodes by now
		return c.patch(ctx, Workloads, &w.ObjectMeta, change{Op: "remove", Path: path})
	}
	return c.patch(ctx, Workloads, &w.ObjectMeta, change{"replace", path, metav1.NewTime(now.Add(asideFor))})
}

// updates returns what the workload's pods need for their nodes to put its gang together, and to stay in the pool or rack that has
// their watts.
func (c *Controller) updates(w entry) (updates []podSetUpdate) {
	selectors, marks := map[string]labels.Set{}, map[string]labels.Set{}
	for _, p := range w.parts {
		selector, enough := c.pools.selector(c.answer.GetReservations()[p.gang], c.pools.reach(w.workload, p, c.Resource))
		for _, set := range p.sets {
			if w.topology(set) != nil {
				continue
			}
			gated := c.divisible(w) && !c.pools.allShadow
			if !gated { // a selector would also bind the pods that replace these, after its reason had ended
				selectors[set] = selector
			}
			_, copied := w.spec(set).Template.Labels[PlacedLabel]
			if !copied && (!enough || gated) {
				marks[set] = labels.Set{PlacedLabel: "true"}
			}
		}
	}
	name := w.Name
	if len(w.OwnerReferences) == 1 {
		name = w.OwnerReferences[0].Name
	}
	for _, set := range w.Status.Admission.PodSets {
		annotations := map[string]string{gang.Checks.ID: w.gangID(), gang.Checks.Name: name, gang.Checks.Pods: strconv.Itoa(w.pods)}
		// A copy of a running job has these already, and Kueue would fail it for a second value.
		for key := range w.spec(set.Name).Template.Annotations {
			delete(annotations, key)
		}
		updates = append(updates, podSetUpdate{set.Name, marks[set.Name], annotations, selectors[set.Name]})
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

// patch changes a pod or another object's status, unless it has changed since it was read.
func (c *Controller) patch(ctx context.Context, resource schema.GroupVersionResource, object *metav1.ObjectMeta, changes ...change) error {
	patch, err := json.Marshal(append([]change{{"replace", "/metadata/resourceVersion", object.ResourceVersion}}, changes...))
	subresource := []string{"status"}
	if resource == Pods {
		subresource = nil
	}
	if err == nil {
		_, err = c.API.Resource(resource).Namespace(object.Namespace).Patch(ctx, object.Name, types.JSONPatchType, patch, metav1.PatchOptions{}, subresource...)
	}
	return err
}

// list returns a cache's objects. It leaves out and names one that it cannot read, which must not stop the others.
func list[T any](lister cache.GenericLister) ([]*T, error) {
	objects, err := lister.List(labels.Everything())
	items := make([]*T, 0, len(objects))
	for _, object := range objects {
		item, given := new(T), object.(*unstructured.Unstructured)
		if wrong := runtime.DefaultUnstructuredConverter.FromUnstructured(given.Object, item); wrong != nil {
			err = errors.Join(err, fmt.Errorf("%s %s/%s %w: %w", given.GetKind(), given.GetNamespace(), given.GetName(), errUnread, wrong))
			continue
		}
		items = append(items, item)
	}
	return items, err
}

var errUnread = errors.New("cannot be read")
