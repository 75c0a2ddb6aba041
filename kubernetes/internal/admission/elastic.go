package admission

import (
	"slices"

	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/api/meta"
	"k8s.io/apimachinery/pkg/types"
)

// An elastic Job grows without stopping. Kueue makes a new workload of the whole new size, which names the one that
// it replaces, and finishes that one as soon as the new one has its quota. The old pods run on, and the added ones
// wait at a gate of Kueue's until the new workload is admitted.
//
// So until the new workload is passed, the old one still counts as admitted, and the new one asks only for what it adds.
// From then on, only the new one counts.
const (
	replacesAnnotation = "kueue.x-k8s.io/workload-slice-replacement-for"
	elasticGate        = "kueue.x-k8s.io/elastic-job"
)

// growths says which workloads are old and new sizes of elastic Jobs.
type growths struct {
	// from has the workload whose pods run, for each that waits to add to those. into is the reverse.
	from, into map[types.UID]*workload
	// replaced are those whose pods a later workload counts.
	replaced map[types.UID]bool
}

// findGrowths takes passed, which reports whether a workload's pods have been let start.
func findGrowths(workloads []*workload, passed func(*workload) bool) growths {
	g := growths{from: map[types.UID]*workload{}, into: map[types.UID]*workload{}, replaced: map[types.UID]bool{}}
	byName := map[string]*workload{}
	for _, w := range workloads {
		byName[w.Namespace+"/"+w.Name] = w
	}
	for _, w := range workloads {
		if w.is("Finished") || !w.holdsQuota() {
			continue
		}
		// A Job may grow again while a growth waits. The count bounds a chain that somebody has made into a loop.
		earlier := byName[w.Annotations[replacesAnnotation]]
		stopped := w.wasEvicted()
		for steps := 0; earlier != nil && earlier != w && steps < len(workloads); steps++ {
			if passed(earlier) && !passed(w) && !stopped && !earlier.is("Evicted") {
				g.from[w.UID] = earlier
				g.into[earlier.UID] = w
				break
			}
			g.replaced[earlier.UID] = true
			stopped = stopped || earlier.wasEvicted()
			earlier = byName[earlier.Annotations[replacesAnnotation]]
		}
	}
	return g
}

// wasEvicted reports whether a workload has ever been evicted, which stops all the pods of its Job. When it has its quota again,
// it still names the workload that it once replaced, and that one still reads as admitted. Kueue keeps the condition, as false.
func (w *workload) wasEvicted() bool {
	return meta.FindStatusCondition(w.Status.Conditions, "Evicted") != nil
}

// ended reports whether a workload stands for no pods any more.
func (g growths) ended(w *workload) bool {
	return g.replaced[w.UID] || w.is("Finished") && g.into[w.UID] == nil
}

// hasPassed reports whether a workload's pods have been let start, though the cache may not show it yet.
func (c *Controller) hasPassed(w *workload) bool {
	return w.is("Admitted") || c.passed[w.UID] == w.ResourceVersion
}

// countGrowth makes an entry a growth from old, unless that is nil.
func (c *Controller) countGrowth(all *sorted, w *entry, old *workload) {
	if old == nil {
		return
	}
	running, _, _ := old.split(c.Resource)
	w.beyond(running)
	w.adds = true
	for _, p := range running {
		all.beforeGrowth[p.gang] += p.gpus
	}
}

// beyond leaves only what an entry adds to the parts that are running.
func (w *entry) beyond(running []*part) {
	for _, old := range running {
		i := slices.IndexFunc(w.parts, func(p *part) bool { return p.gang == old.gang })
		if i < 0 {
			continue
		}
		for each, count := range old.pods {
			has := min(count, w.parts[i].pods[each])
			if has > 0 {
				w.parts[i].pods[each] -= has
				w.parts[i].gpus -= has * each
				w.gpus -= has * each
			}
		}
	}
}

// withinSize returns those of a gang's gated pods that replace pods which it had. The rest must wait for its growth.
// Kueue's own gate does not always tell them apart, since a Job may have been made without it.
func (c *Controller) withinSize(gated, others []*corev1.Pod, size int) (replacing []*corev1.Pod) {
	running := c.overlapOf(others)
	room := size - (running.all - running.leaving)
	for _, pod := range gated {
		needs := accelerators(pod, c.Resource)
		if needs <= room {
			room -= needs
			replacing = append(replacing, pod)
		}
	}
	return replacing
}

func awaitsGrowth(pod *corev1.Pod) bool {
	return slices.Contains(pod.Spec.SchedulingGates, corev1.PodSchedulingGate{Name: elasticGate})
}
