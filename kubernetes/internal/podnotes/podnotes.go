// Package podnotes tells a node's agent which pods have which accelerators. It joins the kubelet's
// list of devices, which names only pods, to the pods themselves, and leaves the agent a note for each.
package podnotes

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/labels"
	"k8s.io/apimachinery/pkg/types"
	listers "k8s.io/client-go/listers/core/v1"
	podresources "k8s.io/kubelet/pkg/apis/podresources/v1"

	"splay/internal/base/durable"
	"splay/internal/daemon/adopt"
	"splay/kubernetes/internal/gang"
)

const (
	// Every is how often the kubelet is asked. It has no watch.
	Every = 500 * time.Millisecond
	// answerWithin bounds one call of the kubelet.
	answerWithin = 10 * time.Second
	// prefix begins the name of each note that is this package's to end.
	prefix = "pod-"
	// unchanged stands for a note that is left as it is, if there is one.
	unchanged = ""
)

// Writer keeps a directory of notes in line with a node's pods.
type Writer struct {
	Kubelet podresources.PodResourcesListerClient
	Pods    listers.PodLister
	Dir     string
	// Resource is the name under which the device plugin offers accelerators.
	Resource string
	// Priorities gives the priority in splay of each priority class.
	Priorities map[string]int
}

// Update writes and ends notes. If the kubelet does not answer, it leaves them as they are.
func (w *Writer) Update(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, answerWithin)
	defer cancel()
	list, err := w.Kubelet.List(ctx, &podresources.ListPodResourcesRequest{})
	if err != nil {
		return fmt.Errorf("ask the kubelet: %w", err)
	}
	held := map[types.NamespacedName][]string{}
	for _, pod := range list.GetPodResources() {
		held[types.NamespacedName{Namespace: pod.GetNamespace(), Name: pod.GetName()}] = w.cards(pod)
	}
	pods, err := w.Pods.List(labels.Everything())
	if err != nil {
		return err
	}
	notes := map[string]string{}
	for _, pod := range pods {
		switch cards := held[types.NamespacedName{Namespace: pod.Namespace, Name: pod.Name}]; {
		case pod.Status.Phase == corev1.PodSucceeded || pod.Status.Phase == corev1.PodFailed:
			// Before version 1.34 the kubelet also lists pods that have ended.
		case len(cards) > 0:
			notes[prefix+string(pod.UID)+".job"] = w.note(pod, cards)
		default:
			// A kubelet that has just started lists no pods, and a pod keeps its accelerators until it ends.
			notes[prefix+string(pod.UID)+".job"] = unchanged
		}
	}
	return w.store(notes)
}

// cards returns the UUIDs of a pod's accelerators.
func (w *Writer) cards(pod *podresources.PodResources) (uuids []string) {
	for _, container := range pod.GetContainers() {
		for _, devices := range container.GetDevices() {
			if devices.GetResourceName() != w.Resource {
				continue
			}
			for _, id := range devices.GetDeviceIds() {
				uuid, _, _ := strings.Cut(id, "::") // under time-slicing a replica's number follows
				uuids = append(uuids, uuid)
			}
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(uuids)))
}

// note describes a pod. Its gang is the one that its user's annotations name, or else its workload, or else
// all the pods of its Job, or else itself. The namespace is its user, and keeps it out of other users' gangs.
func (w *Writer) note(pod *corev1.Pod, cards []string) string {
	id, name, members := string(pod.UID), pod.Name, 1
	if owner := metav1.GetControllerOf(pod); owner != nil && strings.HasSuffix(owner.Kind, "Job") {
		id, name, members = string(owner.UID), owner.Name, 0
	}
	if named := pod.Annotations[gang.Checks.ID]; named != "" {
		id, name, members = named, cmp.Or(pod.Annotations[gang.Checks.Name], name), count(pod.Annotations[gang.Checks.Pods])
	}
	if named := pod.Annotations[gang.Users.ID]; named != "" {
		id, members = named, count(pod.Annotations[gang.Users.Pods])
	}
	name = cmp.Or(pod.Annotations[gang.Users.Name], name)
	return fmt.Sprintf("gang=%s\nname=%s\nuser=%s\nproject=%[3]s\nmembers=%d\npriority=%d\ngpus=%s\n",
		gang.Name(pod.Namespace, id), adopt.Printable(name), pod.Namespace, members, w.Priorities[pod.Spec.PriorityClassName], strings.Join(cards, ","))
}

// count reads a number of pods, and gives 0, which means not known, for anything else.
func count(text string) int {
	pods, _ := strconv.ParseUint(text, 10, 20)
	return int(pods)
}

func (w *Writer) store(notes map[string]string) error {
	if err := os.MkdirAll(w.Dir, 0o755); err != nil {
		return err
	}
	entries, err := os.ReadDir(w.Dir)
	for _, entry := range entries {
		if _, wanted := notes[entry.Name()]; !wanted && strings.HasPrefix(entry.Name(), prefix) {
			err = errors.Join(err, adopt.End(filepath.Join(w.Dir, entry.Name())))
		}
	}
	for name, note := range notes {
		if note != unchanged {
			err = errors.Join(err, durable.Update(filepath.Join(w.Dir, name), []byte(note), 0o644))
		}
	}
	return err
}
