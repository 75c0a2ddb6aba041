package admission

import (
	"slices"

	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/api/meta"
	"k8s.io/apimachinery/pkg/apis/meta/v1/unstructured"
	"k8s.io/apimachinery/pkg/types"

	"splay/internal/cluster/reserve"
)

// An elastic Job grows without stopping. Kueue makes a new workload of the whole new size, which names the one that
// it replaces. As soon as the new one has its quota, Kueue finishes the old one and takes its own gate off the added pods,
// whatever the checks say. So only splay's gate holds those, and the old pods run on with no admitted workload.
//
// Until the new workload is passed, the old pods therefore count as admitted, and it asks only for what it adds.
// That stays so if it loses its quota without an eviction, and if the old workload is deleted.
const (
	replacesAnnotation = "kueue.x-k8s.io/workload-slice-replacement-for"
	// chainAnnotation is the same on all of an elastic Job's workloads and pods.
	chainAnnotation = "kueue.x-k8s.io/workload-slice-name"
	elasticGate     = "kueue.x-k8s.io/elastic-job"
)

// UnplacedSelector picks Kueue's pods that never had splay's gate. Those of an elastic Job count towards its size.
const UnplacedSelector = "kueue.x-k8s.io/podset,!" + PlacedLabel

// TrimUnplaced is the transform for a cache of those. It keeps only the name of a pod that is no elastic Job's.
func TrimUnplaced(object any) (any, error) {
	pod, whole := object.(*unstructured.Unstructured)
	if !whole || pod.GetAnnotations()[chainAnnotation] != "" {
		return object, nil
	}
	trimmed := new(unstructured.Unstructured)
	trimmed.SetNamespace(pod.GetNamespace())
	trimmed.SetName(pod.GetName())
	trimmed.SetResourceVersion(pod.GetResourceVersion())
	return trimmed, nil
}

// growths says which workloads are old and new sizes of elastic Jobs.
type growths struct {
	// from has the workload whose pods run, for each that waits to add to those. That is nil if it has been deleted
	// or evicted, and only the pods themselves tell what runs.
	from map[types.UID]*workload
	// replaced are those whose pods a later workload counts.
	replaced map[types.UID]bool
}

// findGrowths takes passed, which reports whether a workload's pods have been let start.
func findGrowths(workloads []*workload, passed func(*workload) bool) growths {
	g := growths{from: map[types.UID]*workload{}, replaced: map[types.UID]bool{}}
	byName := map[string]*workload{}
	for _, w := range workloads {
		byName[w.Namespace+"/"+w.Name] = w
	}
	for _, w := range workloads {
		name := w.Annotations[replacesAnnotation]
		tookOver := w.holdsQuota() || byName[name] == nil || byName[name].is("Finished")
		if w.is("Finished") || !tookOver {
			continue
		}
		// A Job may grow again while a growth waits. The count bounds a chain that somebody has made into a loop.
		waits := !passed(w) && !w.wasEvicted()
		for steps := 0; name != "" && byName[name] != w && steps < len(workloads); steps++ {
			earlier := byName[name]
			if earlier != nil {
				g.replaced[earlier.UID] = true
			}
			if waits && (earlier == nil || passed(earlier) && !earlier.is("Evicted")) {
				g.from[w.UID] = earlier
				break
			}
			if earlier == nil {
				break
			}
			if waits && earlier.is("Evicted") { // Kueue does not stop the Job for that while a growth waits
				g.from[w.UID] = nil
			}
			waits = waits && !earlier.wasEvicted()
			name = earlier.Annotations[replacesAnnotation]
		}
	}
	return g
}

// wasEvicted reports whether a workload has ever been evicted, which stops all the pods of its Job. When it has its quota again,
// it still names the workload that it once replaced, and that one still reads as admitted. Kueue keeps the condition, as false.
func (w *workload) wasEvicted() bool {
	return meta.FindStatusCondition(w.Status.Conditions, "Evicted") != nil
}

// hasPassed reports whether a workload's pods have been let start, though the cache may not show it yet.
func (c *Controller) hasPassed(w *workload) bool {
	return w.is("Admitted") || c.passed[w.UID] == w.ResourceVersion
}

// runningOf returns the parts that a growth's Job has already, given the workload that they were admitted with, or nil.
// Kueue lets no pod replace another while the growth has no quota, so then too only the pods that are left count.
func (c *Controller) runningOf(growth, old *workload, pods []*corev1.Pod) (running []*part) {
	if old != nil && (growth.holdsQuota() || !c.PodsListed()) {
		running, _, _ = old.split(c.Resource)
		for _, p := range running {
			p.gang = growth.gangOf(growth.spec(p.sets[0]))
		}
		return running
	}
	for _, pod := range pods {
		chain, each := pod.Annotations[chainAnnotation], accelerators(pod, c.Resource)
		own := chain != "" && chain == growth.Annotations[chainAnnotation] && pod.Namespace == growth.Namespace
		if !own || each == 0 || !c.stays(pod) {
			continue
		}
		i := slices.IndexFunc(running, func(p *part) bool { return p.gang == gangOf(pod) })
		if i < 0 {
			i = len(running)
			running = append(running, &part{gang: gangOf(pod), pods: reserve.Members{}})
		}
		running[i].pods[each]++
		running[i].gpus += each
	}
	return running
}

// stays reports whether a pod runs or is on its way to, and is not being deleted.
func (c *Controller) stays(pod *corev1.Pod) bool {
	return inPlay(pod) && c.pastGate(pod) && pod.DeletionTimestamp == nil
}

// countGrowth makes an entry a growth from the parts that are running, and counts those as admitted.
func (all *sorted) countGrowth(w *entry, running []*part) {
	for _, p := range slices.Concat(w.parts, running) {
		all.growing[p.gang] = true
	}
	if len(running) == 0 {
		return
	}
	w.beyond(running)
	w.adds = true
	before := *w.workload
	before.Status.Checks = []checkState{{State: ready}}
	all.admitted = append(all.admitted, entry{workload: &before, parts: running, growth: w})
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

// addedPods returns the pods at the gate that must wait for their gangs' growths. The rest replace pods which those had.
// A pod on a silent node may well run on, so it has a replacement only once it is deleted.
func (c *Controller) addedPods(all *sorted, pods []*corev1.Pod) map[*corev1.Pod]bool {
	if len(all.growing) == 0 {
		return nil
	}
	room, added := all.sizes(), map[*corev1.Pod]bool{}
	for _, pod := range pods {
		if c.stays(pod) {
			room[gangOf(pod)] -= accelerators(pod, c.Resource)
		}
	}
	for _, pod := range pods {
		name, needs := gangOf(pod), accelerators(pod, c.Resource)
		switch {
		case !all.growing[name] || needs == 0 || !inPlay(pod) || c.pastGate(pod) || pod.DeletionTimestamp != nil:
		case needs <= room[name]:
			room[name] -= needs
		default:
			added[pod] = true
		}
	}
	return added
}

func awaitsGrowth(pod *corev1.Pod) bool {
	return slices.Contains(pod.Spec.SchedulingGates, corev1.PodSchedulingGate{Name: elasticGate})
}
