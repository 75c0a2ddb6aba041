package admission

import (
	"cmp"
	"encoding/json"
)

// A workload that is aside returns when it could start with the quota that Kueue would give it. If it returned sooner, Kueue might
// preempt others for nothing. Kueue may have admitted it in part, or to one flavor's nodes, and forgets that with the quota.
// So the check keeps the admission in its own state on the workload, where a restart finds it. Kueue applies none of that
// to the pods, since a pass replaces it.

const (
	// hadAnnotation holds a [had].
	hadAnnotation = "splay/had"
	// mostHadBytes is well within what Kubernetes allows a set of annotations.
	mostHadBytes = 128 << 10
)

// had is the quota that a set of pods was given, and the generation of the spec that it was given for.
type had struct {
	podSet
	Generation int64 `json:"generation"`
}

// isAside reports whether this check has taken the workload's quota, and keeps it out of the queue.
func (w entry) isAside() bool {
	return w.state().RetryAfter > 0 && !w.is("QuotaReserved") && !w.Status.Requeue.At.IsZero()
}

// remembered returns what the check's state keeps of a workload's admission as it is set aside.
func (w *workload) remembered() (updates []podSetUpdate) {
	for _, set := range w.Status.Admission.PodSets {
		text, err := json.Marshal(had{set, w.Generation})
		if err != nil || len(text) > mostHadBytes {
			return nil
		}
		updates = append(updates, podSetUpdate{Name: set.Name, Annotations: map[string]string{hadAnnotation: string(text)}})
	}
	return updates
}

// withQuota returns a workload that is aside as it would be with quota. That is as it last was, unless its owner has changed it
// or nothing was kept. It then has the fewest pods that Kueue may admit, and no flavor.
func (w entry) withQuota() *workload {
	var sets []podSet
	for _, update := range w.state().Updates {
		var last had
		if json.Unmarshal([]byte(update.Annotations[hadAnnotation]), &last) == nil && last.Generation == w.Generation {
			sets = append(sets, last.podSet)
		}
	}
	if len(sets) == 0 {
		for _, set := range w.Spec.PodSets {
			sets = append(sets, podSet{Name: set.Name, Count: cmp.Or(set.MinCount, set.Count)})
		}
	}
	next := *w.workload
	next.Status.Admission.PodSets = sets
	return &next
}
