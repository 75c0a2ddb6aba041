package admission

import (
	"cmp"
	"slices"
	"time"

	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/api/meta"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime/schema"

	"splay/kubernetes/internal/gang"
)

// Kueue's resources. The types below have only the fields that are used here, which keeps Kueue's
// own dependencies out of this program.
var (
	Workloads = schema.GroupVersionResource{Group: "kueue.x-k8s.io", Version: "v1beta2", Resource: "workloads"}
	Checks    = Workloads.GroupVersion().WithResource("admissionchecks")
)

// The states of a check that are used. A verdict of Retry takes a workload's quota, and would stop one that runs.
const (
	pending = "Pending"
	ready   = "Ready"
	retry   = "Retry"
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
	Name     string `json:"name"`
	Count    int    `json:"count"`
	Template struct {
		metav1.ObjectMeta `json:"metadata"`
		Spec              struct {
			Containers []struct {
				Resources corev1.ResourceRequirements `json:"resources"`
			} `json:"containers"`
		} `json:"spec"`
	} `json:"template"`
}

type podSet struct {
	Name  string              `json:"name"`
	Count int                 `json:"count"`
	Usage corev1.ResourceList `json:"resourceUsage"` // of all its pods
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
	Name        string            `json:"name"`
	Annotations map[string]string `json:"annotations,omitempty"`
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

// size returns the accelerators that the workload still needs, and how many pods have any.
func (w *workload) size(resource corev1.ResourceName) (gpus, pods int) {
	for _, set := range w.Status.Admission.PodSets {
		if usage := set.Usage[resource]; usage.Value() > 0 && set.Count > 0 {
			left := w.left(set.Name, set.Count)
			gpus, pods = gpus+int(usage.Value())*left/set.Count, pods+left
		}
	}
	if len(w.Status.Admission.PodSets) > 0 {
		return gpus, pods
	}
	for i := range w.Spec.PodSets {
		set := &w.Spec.PodSets[i]
		for _, container := range set.Template.Spec.Containers {
			limit, request := container.Resources.Limits[resource], container.Resources.Requests[resource]
			gpus += int(max(limit.Value(), request.Value())) * w.left(set.Name, set.Count)
		}
	}
	return gpus, 0
}

// gangs returns what splay calls the workload's pods, once the check has passed it. A name may be repeated.
func (w *workload) gangs() []string {
	names := []string{gang.Name(w.Namespace, string(w.UID))}
	for i := range w.Spec.PodSets {
		annotations := w.Spec.PodSets[i].Template.Annotations
		if id := cmp.Or(annotations[gang.Users.ID], annotations[gang.Checks.ID]); id != "" {
			names = append(names, gang.Name(w.Namespace, id))
		}
	}
	return names
}
