package admission

import (
	"slices"

	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/api/meta"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime/schema"
)

// Kueue's resources. The types below have only the fields that are used here, which keeps Kueue's
// own dependencies out of this program.
var (
	Workloads = schema.GroupVersionResource{Group: "kueue.x-k8s.io", Version: "v1beta2", Resource: "workloads"}
	Checks    = Workloads.GroupVersion().WithResource("admissionchecks")
)

// The states of a check that are used. Retry would evict a job that runs, and Rejected would fail it.
const (
	pending = "Pending"
	ready   = "Ready"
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
		Priority int32 `json:"priority"`
		PodSets  []struct {
			Name     string                       `json:"name"`
			Template metav1.PartialObjectMetadata `json:"template"`
		} `json:"podSets"`
	} `json:"spec"`
	Status struct {
		Conditions []metav1.Condition `json:"conditions"`
		Admission  struct {
			PodSets []podSet `json:"podSetAssignments"`
		} `json:"admission"`
		Checks []checkState `json:"admissionChecks"`
	} `json:"status"`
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
}

type podSetUpdate struct {
	Name        string            `json:"name"`
	Annotations map[string]string `json:"annotations,omitempty"`
}

// holdsQuota reports whether Kueue has made room for the workload, and it has yet to give that up.
func (w *workload) holdsQuota() bool {
	return meta.IsStatusConditionTrue(w.Status.Conditions, "QuotaReserved") && !meta.IsStatusConditionTrue(w.Status.Conditions, "Finished")
}

// check returns the index of the workload's check that is one of these, or -1.
func (w *workload) check(names []string) int {
	return slices.IndexFunc(w.Status.Checks, func(c checkState) bool { return slices.Contains(names, c.Name) })
}

// annotationsOf returns the annotations that a set's pods have before the workload is admitted.
func (w *workload) annotationsOf(podSet string) map[string]string {
	for i := range w.Spec.PodSets {
		if set := &w.Spec.PodSets[i]; set.Name == podSet {
			return set.Template.Annotations
		}
	}
	return nil
}

// size returns the workload's accelerators, and how many pods have any.
func (w *workload) size(resource corev1.ResourceName) (gpus, pods int) {
	for _, set := range w.Status.Admission.PodSets {
		if usage := set.Usage[resource]; usage.Value() > 0 {
			gpus, pods = gpus+int(usage.Value()), pods+set.Count
		}
	}
	return gpus, pods
}
