package admission

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"time"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/labels"
	"k8s.io/apimachinery/pkg/types"

	pb "splay/api/splayv1"
	"splay/internal/base/site"
	"splay/internal/cluster/reserve"
	"splay/kubernetes/internal/gang"
)

// One selector cannot divide a workload among feeders or racks, and it cannot follow what is spent later. So pods are made
// with a scheduling gate, even where all nodes are beneath the same caps for now.
// Each is let through with an affinity for nodes that have its
// watts, and Kubernetes chooses among those. One that has watts wherever it lands gets no affinity,
// and the first pods of a workload that has them throughout one pool or rack get its selector.

// Pods are listed only if they have [PlacedLabel], or [UnplacedSelector] picks them.
var Pods = corev1.SchemeGroupVersion.WithResource("pods")

// sentAnnotation names one of the nodes to which a pod was sent.
const sentAnnotation = "splay/sent-to"

// caps tells apart the nodes that are not beneath the same caps.
type caps struct {
	pool
	limits string
}

func (m member) caps() caps {
	if m.room.GetShadow() {
		return caps{pool: pool{m.room.GetFeeder(), true}}
	}
	return caps{pool{feeder: m.room.GetFeeder()}, fmt.Sprint(m.room.GetLimitParts())}
}

func gangOf(pod *corev1.Pod) string {
	id := cmp.Or(pod.Annotations[gang.Users.ID], pod.Annotations[gang.Checks.ID])
	if owner := metav1.GetControllerOf(pod); id == "" && owner != nil {
		id = string(owner.UID)
	}
	return gang.Name(pod.Namespace, id)
}

func gateOf(pod *corev1.Pod) int {
	return slices.Index(pod.Spec.SchedulingGates, corev1.PodSchedulingGate{Name: gateName})
}

// placing is a gang that has pods at the gate.
type placing struct {
	// gated are the largest of those, which are alike and have each accelerators.
	gated []*corev1.Pod
	each  int
	// all counts those and the others at the gate.
	all reserve.Members
	// nodes are where they may run.
	nodes map[caps][]member
	// used counts the accelerators of the gang's other pods, but for those on silent nodes.
	used map[caps]int
	// has is its accelerators that are in use or sent somewhere, and waits those of gated.
	has, waits int
	// settled says that the last request asked the same, so that the answer to this one is about it.
	settled bool
	// cordoned says that all their nodes are.
	cordoned bool
}

// listPods returns the pods that this controller places and those of elastic Jobs, the largest first.
func (c *Controller) listPods() ([]*corev1.Pod, error) {
	if !c.PodsListed() {
		return nil, nil
	}
	pods, err := list[corev1.Pod](c.Pods)
	unplaced, unread := list[corev1.Pod](c.Unplaced)
	pods = append(pods, slices.DeleteFunc(unplaced, func(pod *corev1.Pod) bool { return pod.Annotations[chainAnnotation] == "" })...)
	slices.SortFunc(pods, func(a, b *corev1.Pod) int {
		return cmp.Or(accelerators(b, c.Resource)-accelerators(a, c.Resource), cmp.Compare(a.Name, b.Name))
	})
	return pods, errors.Join(err, unread)
}

// inPlay reports whether Kueue has let a pod through its own gates, and the pod has not ended.
func inPlay(pod *corev1.Pod) bool {
	return !awaitsKueue(pod) && !awaitsGrowth(pod) && pod.Status.Phase != corev1.PodSucceeded && pod.Status.Phase != corev1.PodFailed
}

// pastGate reports whether a pod has left splay's gate or never had it, though the cache may not show that yet.
func (c *Controller) pastGate(pod *corev1.Pod) bool {
	_, sent := c.sent[pod.UID]
	return sent || gateOf(pod) < 0
}

// readPods finds the gangs that have pods to place, and returns the pods that may go anywhere.
func (c *Controller) readPods(all *sorted, pods []*corev1.Pod) (free []*corev1.Pod) {
	added := c.addedPods(all, pods)
	maps.DeleteFunc(c.anywhere, func(name string, left int) bool {
		return left <= 0 || !all.checked[name] || slices.Contains(all.evicted, name)
	})
	c.atGate = map[types.UID]bool{}
	anywhere := maps.Clone(c.anywhere)
	gated, others, sent := map[string][]*corev1.Pod{}, map[string][]*corev1.Pod{}, map[types.UID]string{}
	for _, pod := range pods {
		name := gangOf(pod)
		to, lags := c.sent[pod.UID]
		c.atGate[pod.UID] = gateOf(pod) >= 0
		switch {
		case !inPlay(pod):
		case gateOf(pod) < 0:
			others[name] = append(others[name], pod)
		case lags:
			sent[pod.UID] = to
			pod.Annotations = map[string]string{sentAnnotation: to}
			others[name] = append(others[name], pod)
		case pod.DeletionTimestamp != nil, added[pod] && !c.pools.allShadow:
		case !all.checked[name] || c.pools.allShadow || accelerators(pod, c.Resource) == 0: // as when a running Job is copied
			free = append(free, pod)
		case anywhere[name] > 0 && !c.pools.needsPlaces(c.answer.GetReservations()[name]):
			anywhere[name] -= accelerators(pod, c.Resource)
			free = append(free, pod)
		default:
			gated[name] = append(gated[name], pod)
		}
	}
	c.sent = sent
	c.overlaps = map[string]overlap{}
	for name, pods := range others {
		c.overlaps[name] = c.overlapOf(slices.Concat(pods, gated[name]))
	}
	before := c.placing
	c.placing = map[string]*placing{}
	for name, pods := range gated {
		p, last := c.newPlacing(name, pods, others[name]), before[name]
		p.settled = last != nil && last.has == p.has && last.waits == p.waits
		c.placing[name] = p
	}
	return free
}

// overlap counts the accelerators of a gang's pods, and of those that are being deleted. A Job replaces
// a pod as soon as it is deleted, so the gang needs watts for both until that has gone.
type overlap struct{ all, leaving int }

// overlapOf leaves out the pods on silent nodes, whose watts go to those that replace them.
func (c *Controller) overlapOf(pods []*corev1.Pod) (o overlap) {
	for _, pod := range pods {
		if c.pools.named[pod.Spec.NodeName].room.GetSilent() {
			continue
		}
		o.all += accelerators(pod, c.Resource)
		if pod.DeletionTimestamp != nil {
			o.leaving += accelerators(pod, c.Resource)
		}
	}
	return o
}

func (c *Controller) newPlacing(name string, gated, others []*corev1.Pod) *placing {
	first := gated[0]
	p := &placing{each: accelerators(first, c.Resource), nodes: map[caps][]member{}, used: map[caps]int{}, all: reserve.Members{}}
	for _, pod := range gated {
		p.all[accelerators(pod, c.Resource)]++
	}
	shape := func(pod *corev1.Pod) []any {
		return []any{accelerators(pod, c.Resource), pod.Spec.NodeSelector, pod.Spec.Affinity, pod.Spec.Tolerations}
	}
	p.gated = slices.DeleteFunc(gated, func(pod *corev1.Pod) bool { return !reflect.DeepEqual(shape(pod), shape(first)) })
	p.waits = len(p.gated) * p.each
	bound, sent := map[string]int{}, map[string]int{}
	for _, pod := range others {
		if pod.Spec.NodeName != "" {
			bound[pod.Spec.NodeName] += accelerators(pod, c.Resource)
		} else {
			sent[pod.Annotations[sentAnnotation]] += accelerators(pod, c.Resource)
		}
	}
	for _, node := range c.pools.named {
		count := sent[node.Name]
		if !node.room.GetSilent() {
			count += max(bound[node.Name], int(node.room.GetGangs()[name])) // splay may have yet to hear that a pod has ended
		}
		p.used[node.caps()] += count
		p.has += count
		if suits(node.Node, &first.Spec, first.Spec.Tolerations) {
			p.nodes[node.caps()] = append(p.nodes[node.caps()], node)
		}
	}
	return p
}

// ask makes the claim of a gang that has started ask where its pods may go.
func (p *placing) ask(claim *pb.Claim) {
	var allowed []site.NodeID
	for _, nodes := range p.nodes {
		for _, node := range nodes {
			if !node.Spec.Unschedulable {
				allowed = append(allowed, site.NodeID(node.room.GetId()))
			}
		}
	}
	claim.Gpus = max(claim.GetGpus(), size(p.each))
	p.cordoned = len(allowed) == 0 && len(p.nodes) > 0
	if len(allowed) > 0 {
		claim.PlacingGpus, claim.GpusPerNode, claim.AllowedNodes = size(p.has+p.waits), size(p.each), []byte(reserve.NewNodeSet(allowed...))
	}
}

// placePods lets pods through the gate, for a second at most.
func (c *Controller) placePods(ctx context.Context, free []*corev1.Pod, judged judgements) (err error) {
	ctx, cancel := context.WithTimeout(ctx, 2*answerFor)
	defer cancel()
	began := time.Now()
	for name, p := range c.placing {
		if p.settled && !p.cordoned && judged[types.UID(name)].GetVerdict() == pb.Verdict_VERDICT_HELD {
			free = append(free, p.gated...)
			continue
		}
		room := map[caps]int{}
		for _, node := range c.pools.named {
			if count := judged[types.UID(name)].GetPlacedGpus()[node.room.GetId()]; count > 0 && p.settled {
				room[node.caps()] += int(count)
			}
		}
		for in, left := range p.shareOut(room) {
			for ; left > 0 && len(p.gated) > 0 && len(p.nodes[in]) > 0 && time.Since(began) < answerFor; left-- {
				err = errors.Join(err, c.open(ctx, p.gated[0], p.nodes[in]))
				p.gated = p.gated[1:]
			}
		}
	}
	for _, pod := range free {
		if time.Since(began) < answerFor {
			err = errors.Join(err, c.open(ctx, pod, nil))
		}
	}
	return err
}

// shareOut returns how many of the gated pods go beneath each set of caps, given the gang's accelerators there.
// It leaves its smaller pods room if it can.
func (p *placing) shareOut(room map[caps]int) map[caps]int {
	cells := slices.SortedFunc(maps.Keys(room), func(a, b caps) int { return room[a] - p.used[a] - (room[b] - p.used[b]) })
	counts := map[caps]int{}
	var left []int
	for i, in := range cells {
		left = append(left, max(room[in]-p.used[in], 0))
		counts[in] = left[i] / p.each
	}
	for i, some := range p.all.Pack(left) {
		counts[cells[i]] = some[p.each]
	}
	return counts
}

// open takes the gate from a pod, and keeps it to some nodes unless they are none.
func (c *Controller) open(ctx context.Context, pod *corev1.Pod, nodes []member) error {
	to, changes := "", []change{{Op: "remove", Path: fmt.Sprint("/spec/schedulingGates/", gateOf(pod))}}
	if selector := c.firstSelector(pod, nodes); selector != nil {
		changes = append(changes, change{"add", "/spec/nodeSelector", labels.Merge(selector, pod.Spec.NodeSelector)})
	}
	if len(nodes) > 0 {
		to = nodes[0].Name
		annotations := labels.Merge(pod.Annotations, labels.Set{sentAnnotation: to})
		changes = append(changes, change{"add", "/spec/affinity", narrowed(pod.Spec.Affinity, nodes)}, change{"add", "/metadata/annotations", annotations})
	}
	err := c.patch(ctx, Pods, &pod.ObjectMeta, changes...)
	if err == nil {
		c.sent[pod.UID] = to
	}
	if err == nil && c.anywhere[gangOf(pod)] > 0 {
		c.anywhere[gangOf(pod)] -= accelerators(pod, c.Resource)
	}
	return err
}

// firstSelector returns the selector of the pool or rack that has a gang's watts, if the pod is one of its first and is sent nowhere else.
func (c *Controller) firstSelector(pod *corev1.Pod, nodes []member) labels.Set {
	selector, _ := c.pools.selector(c.answer.GetReservations()[gangOf(pod)], reach{racks: len(nodes) > 0})
	elsewhere := slices.ContainsFunc(nodes, func(n member) bool { return !has(n.Node, selector) })
	if c.anywhere[gangOf(pod)] <= 0 || accelerators(pod, c.Resource) == 0 || elsewhere {
		return nil
	}
	return selector
}

// narrowed returns an affinity that also requires one of some nodes. Kubernetes lets a pod that has a gate be given
// terms if it has none, and otherwise only more requirements in each. A requirement of a node's name takes just one.
func narrowed(affinity *corev1.Affinity, nodes []member) *corev1.Affinity {
	affinity = cmp.Or(affinity.DeepCopy(), &corev1.Affinity{})
	affinity.NodeAffinity = cmp.Or(affinity.NodeAffinity, &corev1.NodeAffinity{})
	required := cmp.Or(affinity.NodeAffinity.RequiredDuringSchedulingIgnoredDuringExecution, &corev1.NodeSelector{})
	affinity.NodeAffinity.RequiredDuringSchedulingIgnoredDuringExecution = required
	hosts := corev1.NodeSelectorRequirement{Key: corev1.LabelHostname, Operator: corev1.NodeSelectorOpIn}
	var byName []corev1.NodeSelectorTerm
	for _, node := range nodes {
		hosts.Values = append(hosts.Values, node.Labels[corev1.LabelHostname])
		name := corev1.NodeSelectorRequirement{Key: "metadata.name", Operator: corev1.NodeSelectorOpIn, Values: []string{node.Name}}
		byName = append(byName, corev1.NodeSelectorTerm{MatchFields: []corev1.NodeSelectorRequirement{name}})
	}
	if len(required.NodeSelectorTerms) == 0 && slices.Contains(hosts.Values, "") {
		required.NodeSelectorTerms = byName
		return affinity
	}
	if len(required.NodeSelectorTerms) == 0 {
		required.NodeSelectorTerms = make([]corev1.NodeSelectorTerm, 1)
	}
	for i := range required.NodeSelectorTerms {
		term := &required.NodeSelectorTerms[i]
		term.MatchExpressions = append(term.MatchExpressions, hosts)
	}
	return affinity
}
