package admission

import (
	"cmp"
	"maps"
	"slices"
	"time"

	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/api/meta"
	quantity "k8s.io/apimachinery/pkg/api/resource"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime/schema"
	helpers "k8s.io/component-helpers/resource"

	"splay/internal/cluster/reserve"
	"splay/kubernetes/internal/gang"
)

// Kueue's resources. The types below have only the fields that are used here, which keeps Kueue's
// own dependencies out of this program.
var (
	Workloads = schema.GroupVersionResource{Group: "kueue.x-k8s.io", Version: "v1beta2", Resource: "workloads"}
	Checks    = Workloads.GroupVersion().WithResource("admissionchecks")
)

// LimitRanges give a namespace's containers their default resources.
var LimitRanges = corev1.SchemeGroupVersion.WithResource("limitranges")

// The states of a check that are used. A verdict of Retry takes a workload's quota, and would stop one that runs.
const (
	pending = "Pending"
	ready   = "Ready"
	retry   = "Retry"
	// aside is no state of Kueue's. It takes the quota, and keeps the workload out of the queue.
	aside = "aside"
)

type admissionCheck struct {
	metav1.ObjectMeta `json:"metadata"`
	Spec              struct {
		ControllerName string `json:"controllerName"`
	} `json:"spec"`
	Status struct {
		Conditions []metav1.Condition `json:"conditions"`
	} `json:"status"`
}

type workload struct {
	metav1.ObjectMeta `json:"metadata"`
	Spec              struct {
		Priority int32        `json:"priority"`
		Active   *bool        `json:"active"`
		PodSets  []podSetSpec `json:"podSets"`
		Seconds  int32        `json:"maximumExecutionTimeSeconds"`
	} `json:"spec"`
	Status struct {
		Conditions []metav1.Condition `json:"conditions"`
		Admission  struct {
			PodSets []podSet `json:"podSetAssignments"`
		} `json:"admission"`
		Checks  []checkState `json:"admissionChecks"`
		Ended   []podSet     `json:"reclaimablePods"`
		Requeue struct {
			Count int32       `json:"count,omitempty"`
			At    metav1.Time `json:"requeueAt"`
		} `json:"requeueState"`
	} `json:"status"`
}

type podSetSpec struct {
	Name     string                 `json:"name"`
	Count    int                    `json:"count"`
	MinCount int                    `json:"minCount"` // if Kueue may admit fewer
	Template corev1.PodTemplateSpec `json:"template"`
}

type podSet struct {
	Name     string              `json:"name"`
	Count    int                 `json:"count"`
	Usage    corev1.ResourceList `json:"resourceUsage"` // of all its pods
	Flavors  map[string]string   `json:"flavors"`       // by resource
	Topology *topology           `json:"topologyAssignment"`
}

type checkState struct {
	Name    string         `json:"name"`
	State   string         `json:"state"`
	Changed metav1.Time    `json:"lastTransitionTime"`
	Message string         `json:"message"`
	Updates []podSetUpdate `json:"podSetUpdates,omitempty"`
	// RetryAfter is in seconds. On a workload without quota, it shows that this check set it aside.
	RetryAfter int32 `json:"requeueAfterSeconds,omitempty"`
}

type podSetUpdate struct {
	Name         string            `json:"name"`
	Labels       map[string]string `json:"labels,omitempty"`
	Annotations  map[string]string `json:"annotations,omitempty"`
	NodeSelector map[string]string `json:"nodeSelector,omitempty"`
}

func (w *workload) is(condition string) bool {
	return meta.IsStatusConditionTrue(w.Status.Conditions, condition)
}

// holdsQuota reports whether Kueue has made room for the workload, and is not taking that back.
func (w *workload) holdsQuota() bool { return w.is("QuotaReserved") && !w.is("Evicted") }

// wantsQuota reports whether the workload is in Kueue's queue.
func (w *workload) wantsQuota(now time.Time) bool {
	return !w.is("QuotaReserved") && (w.Spec.Active == nil || *w.Spec.Active) && !w.Status.Requeue.At.After(now)
}

// check returns the index of the workload's check that is one of these, or -1.
func (w *workload) check(names []string) int {
	return slices.IndexFunc(w.Status.Checks, func(c checkState) bool { return slices.Contains(names, c.Name) })
}

// awaitsOthers reports whether any check but this one has yet to pass the workload.
func (w *workload) awaitsOthers(check int) bool {
	return slices.ContainsFunc(w.Status.Checks, func(c checkState) bool { return c.Name != w.Status.Checks[check].Name && c.State != ready })
}

// spec returns a set of pods as it was before the workload was admitted.
func (w *workload) spec(podSet string) *podSetSpec {
	for i := range w.Spec.PodSets {
		if set := &w.Spec.PodSets[i]; set.Name == podSet {
			return set
		}
	}
	return new(podSetSpec)
}

// left returns how many of a set's pods have yet to end, if it may have so many at once.
func (w *workload) left(podSet string, most int) int {
	for _, ended := range w.Status.Ended {
		if ended.Name == podSet {
			return max(min(most, w.spec(podSet).Count-ended.Count), 0)
		}
	}
	return most
}

// takeDefault gives each container that does not name the resource the default of its namespace's LimitRanges.
// Kubernetes does not say which of several counts, so the largest does.
func (w *workload) takeDefault(resource corev1.ResourceName, ranges []*corev1.LimitRange) {
	each := 0
	for _, r := range ranges {
		for _, item := range r.Spec.Limits {
			if item.Type == corev1.LimitTypeContainer {
				each = max(each, count(item.Default, resource), count(item.DefaultRequest, resource))
			}
		}
	}
	for _, set := range w.Spec.PodSets {
		for _, containers := range [][]corev1.Container{set.Template.Spec.InitContainers, set.Template.Spec.Containers} {
			for i, c := range containers {
				_, limited := c.Resources.Limits[resource]
				if _, requested := c.Resources.Requests[resource]; !limited && !requested {
					containers[i].Resources.Limits = corev1.ResourceList{resource: *quantity.NewQuantity(int64(each), quantity.DecimalSI)}
				}
			}
		}
	}
}

// vast is more accelerators than any site has. It stands for any larger number, so that no sum overflows.
const vast = 1 << 24

func count(list corev1.ResourceList, resource corev1.ResourceName) int {
	amount := list.Name(resource, quantity.DecimalSI)
	if amount.AsApproximateFloat64() > vast {
		return vast
	}
	return int(max(amount.Value(), 0))
}

// part is those of a workload's sets of pods that are one gang in splay. Most workloads have one.
type part struct {
	gang string
	sets []string
	// gpus is the accelerators that it still needs, and perPod the most that one pod has.
	gpus, perPod int
	pods         reserve.Members
}

// uneven reports whether some of its pods have fewer accelerators than others.
func (p *part) uneven() bool { return len(p.pods) > 1 }

// split returns the parts of a workload that has quota, the accelerators that they still need, and how many pods have any.
// Kueue's own count has the pods' overhead, but lacks a resource that it is set to exclude or replace.
func (w *workload) split(resource corev1.ResourceName) (parts []*part, gpus, pods int) {
	for _, set := range w.Status.Admission.PodSets {
		spec, left := w.spec(set.Name), w.left(set.Name, set.Count)
		if spec.Name != "" { // an elastic Job that shrinks keeps its admission, and changes only this count
			left = min(left, spec.Count)
		}
		each := max(count(set.Usage, resource)/max(set.Count, 1), spec.each(resource))
		if each*left == 0 {
			continue
		}
		name := w.gangOf(spec)
		i := slices.IndexFunc(parts, func(p *part) bool { return p.gang == name })
		if i < 0 {
			i, parts = len(parts), append(parts, &part{gang: name, pods: reserve.Members{}})
		}
		p := parts[i]
		p.pods[each] += left
		p.sets, p.gpus, p.perPod = append(p.sets, set.Name), p.gpus+each*left, max(p.perPod, each)
		gpus, pods = gpus+each*left, pods+left
	}
	return parts, gpus, pods
}

// gangOf names the gang of a set of pods, as package podnotes does.
func (w *workload) gangOf(set *podSetSpec) string {
	annotations := set.Template.Annotations
	return gang.Name(w.Namespace, cmp.Or(annotations[gang.Users.ID], annotations[gang.Checks.ID], w.gangID()))
}

// gangID returns the id of its pods' gang, if their template has none. A growth's template has none only if its Job has never
// been passed. Nothing can be added to the pods of such a Job while it runs, so they go by their owner.
func (w *workload) gangID() string {
	if owner := metav1.GetControllerOf(w); owner != nil && w.Annotations[replacesAnnotation] != "" {
		return string(owner.UID)
	}
	return string(w.UID)
}

// gangs names the gang of each of its sets of pods that has accelerators.
func (w *workload) gangs(resource corev1.ResourceName) (names []string) {
	for i := range w.Spec.PodSets {
		if set := &w.Spec.PodSets[i]; set.each(resource) > 0 {
			names = append(names, w.gangOf(set))
		}
	}
	return names
}

// topology returns where Kueue has put a set of pods, or nil if it leaves that to Kubernetes.
func (w *workload) topology(name string) *topology {
	for _, set := range w.Status.Admission.PodSets {
		if set.Name == name {
			return set.Topology
		}
	}
	return nil
}

// leastSize returns the fewest accelerators that Kueue may admit the workload with.
func (w *workload) leastSize(resource corev1.ResourceName) (gpus int) {
	for i := range w.Spec.PodSets {
		set := &w.Spec.PodSets[i]
		gpus += set.each(resource) * w.left(set.Name, cmp.Or(set.MinCount, set.Count))
	}
	return gpus
}

// each returns the accelerators of one pod.
func (s *podSetSpec) each(resource corev1.ResourceName) int {
	return accelerators(&corev1.Pod{Spec: s.Template.Spec}, resource)
}

func accelerators(pod *corev1.Pod, resource corev1.ResourceName) int {
	var all helpers.PodResourcesOptions
	return max(count(helpers.PodLimits(pod, all), resource), count(helpers.PodRequests(pod, all), resource))
}

func (w *workload) hasTopology() bool {
	return slices.ContainsFunc(w.Status.Admission.PodSets, func(set podSet) bool { return set.Topology != nil })
}

// hasFlavor reports whether Kueue has given a set of pods a flavor.
func (w *workload) hasFlavor(set, name string) bool {
	return slices.ContainsFunc(w.Status.Admission.PodSets, func(s podSet) bool {
		return s.Name == set && slices.Contains(slices.Collect(maps.Values(s.Flavors)), name)
	})
}

// sheddable reports whether the workload may be evicted for a cut: its priority is negative, or its pods say so.
func (w *workload) sheddable() bool {
	return w.Spec.Priority < 0 || slices.ContainsFunc(w.Spec.PodSets, func(set podSetSpec) bool {
		return set.Template.Annotations["splay/sheddable"] == "true"
	})
}
