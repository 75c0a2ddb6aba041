package admission

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"

	"splay/kubernetes/internal/gang"
)

// Pods are read only where a default has risen, since each has the default of the moment when it was made.
var Pods = corev1.SchemeGroupVersion.WithResource("pods")

// podsFor is how long one reading of a namespace's pods is used.
const podsFor = 5 * time.Second

type pod struct {
	metav1.ObjectMeta `json:"metadata"`
	Spec              podSpec `json:"spec"`
	Status            struct {
		Phase corev1.PodPhase `json:"phase"`
	} `json:"status"`
}

type podList struct {
	Items []pod     `json:"items"`
	At    time.Time `json:"-"`
}

// takeDefaults gives each workload its namespace's default of accelerators. An admitted workload keeps the one that it was
// passed with, and grows by what a higher one gives its pods. Pods that cannot be read count as yet to be made.
func (c *Controller) takeDefaults(ctx context.Context, now time.Time, workloads []*workload, ranges []*corev1.LimitRange, checks []string) (err error) {
	ctx, cancel := context.WithTimeout(ctx, 2*answerFor)
	defer cancel()
	byNamespace, pods := map[string][]*corev1.LimitRange{}, map[string]podList{}
	for _, r := range ranges {
		byNamespace[r.Namespace] = append(byNamespace[r.Namespace], r)
	}
	for _, w := range workloads {
		w.takeDefault(c.Resource, defaultOf(c.Resource, byNamespace[w.Namespace]))
		check, passed := w.check(checks), 0
		if check < 0 || !w.is("Admitted") || !w.holdsQuota() {
			continue
		}
		state := w.Status.Checks[check]
		_, _ = fmt.Sscanf(state.Message, fitsWithDefault, &passed) // any other message counted none
		if w.Default > passed && state.State == ready && !w.is("Finished") {
			if _, read := pods[w.Namespace]; !read {
				list, failed := c.readPods(ctx, now, w.Namespace)
				pods[w.Namespace], err = list, errors.Join(err, failed)
			}
			w.Grown = w.sizeBy(c.Resource, pods[w.Namespace].Items)
		}
		w.takeDefault(c.Resource, passed)
	}
	c.pods = pods
	return err
}

// readPods returns a recent reading of a namespace's pods. One that fails has none.
func (c *Controller) readPods(ctx context.Context, now time.Time, namespace string) (podList, error) {
	if last := c.pods[namespace]; now.Sub(last.At) < podsFor {
		return last, nil
	}
	var pods podList
	list, err := c.API.Resource(Pods).Namespace(namespace).List(ctx, metav1.ListOptions{ResourceVersion: "0"}) // from the server's cache
	if err == nil {
		err = runtime.DefaultUnstructuredConverter.FromUnstructured(list.UnstructuredContent(), &pods)
	}
	pods.At = now
	return pods, err
}

// sizeBy returns the accelerators of an admitted workload's pods, with its present default for those that are yet to be made.
func (w *workload) sizeBy(resource corev1.ResourceName, pods []pod) int {
	gpus, missing, largest, names := 0, 0, 0, w.gangs()
	for _, set := range w.Status.Admission.PodSets {
		missing, largest = missing+w.left(set.Name, set.Count), max(largest, w.spec(set.Name).each(resource))
	}
	for _, p := range pods {
		if p.DeletionTimestamp != nil || p.Status.Phase == corev1.PodFailed || !slices.Contains(names, gang.Name(w.Namespace, gangID(p.Annotations))) {
			continue
		}
		if missing--; p.Status.Phase != corev1.PodSucceeded {
			gpus += p.Spec.asks(resource)
		}
	}
	most, _ := w.size(resource)
	return min(gpus+max(missing, 0)*largest, most)
}
