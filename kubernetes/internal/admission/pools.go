package admission

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/labels"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/util/sets"
	taints "k8s.io/component-helpers/scheduling/corev1"
	"k8s.io/component-helpers/scheduling/corev1/nodeaffinity"

	pb "splay/api/splayv1"
	"splay/internal/base/site"
	"splay/internal/cluster/reserve"
)

// The labels by which a workload is kept to a pool. The second is needed only where a feeder has nodes in both modes.
const feederLabel, modeLabel = "splay/feeder", "splay/mode"

// rackLabel keeps a workload to one rack of the wiring.
const rackLabel = "splay/rack"

// One reading of the nodes is used for poolsFor or until a node changes, and at least for poolsTimes as long as it took.
const poolsFor, poolsTimes = time.Second, 50

// mostUsable keeps that list within what a request has room for.
const mostUsable = 16384

// Nodes and Flavors say where a workload's pods could go.
var (
	Nodes   = corev1.SchemeGroupVersion.WithResource("nodes")
	Flavors = Workloads.GroupVersion().WithResource("resourceflavors")
)

type flavor struct {
	metav1.ObjectMeta `json:"metadata"`
	Spec              struct {
		NodeLabels  labels.Set          `json:"nodeLabels"`
		Tolerations []corev1.Toleration `json:"tolerations"`
	} `json:"spec"`
}

// pool is as in [pb.Pool].
type pool struct {
	feeder uint32
	shadow bool
}

// pools is one reading of the nodes.
type pools struct {
	until, leastUntil time.Time
	// read has the nodes' objects, each of which is replaced when it changes.
	read sets.Set[runtime.Object]

	nodes   map[pool][]member
	named   map[string]member
	flavors []*flavor
	// selectors has the labels that pick just one pool's nodes, if there are such.
	selectors map[pool]labels.Set
	// allShadow says that splay governs no other scheduler's node.
	allShadow bool
	// usable is as in [pb.ReserveRequest].
	usable map[uint32]uint32
	// reaches remembers the answers of [pools.reach], by workload, version and gang.
	reaches map[[3]string]reach
}

// member is a node as Kubernetes and splay know it.
type member struct {
	*corev1.Node
	room *pb.NodeRoom
}

// reach is where a part of a workload may land. Its fields are as in [pb.Claim].
type reach struct {
	pools   []*pb.Pool
	racks   bool
	allowed []byte
	// placed is set if Kueue has chosen the node of every pod.
	placed map[uint32]uint32
}

// readPools renews the reading if it is old.
func (c *Controller) readPools(ctx context.Context, now time.Time) error {
	if now.Before(c.pools.leastUntil) {
		return nil
	}
	objects, _ := c.Nodes.List(labels.Everything()) // it would fail again below
	read := sets.New(objects...)
	if now.Before(c.pools.until) && read.Equal(c.pools.read) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	room, err := c.Splay.GetRoom(ctx, &pb.GetRoomRequest{Nodes: true})
	began := time.Now()
	nodes, noNodes := list[corev1.Node](c.Nodes)
	flavors, noFlavors := list[flavor](c.Flavors)
	if err := errors.Join(err, noNodes, noFlavors); err != nil {
		return err
	}
	p := pools{flavors: flavors, nodes: map[pool][]member{}, selectors: map[pool]labels.Set{}, reaches: map[[3]string]reach{}}
	p.named, p.usable = map[string]member{}, map[uint32]uint32{}
	rooms := map[string]*pb.NodeRoom{}
	for _, node := range room.GetNodes() {
		rooms[node.GetName()] = node
	}
	p.allShadow = len(rooms) > 0 && !slices.ContainsFunc(room.GetNodes(), func(n *pb.NodeRoom) bool { return !n.GetShadow() })
	for _, node := range nodes {
		if room := rooms[node.Name]; room != nil {
			in := pool{room.GetFeeder(), room.GetShadow()}
			p.nodes[in] = append(p.nodes[in], member{node, room})
			p.named[node.Name] = member{node, room}
			if usable := size(count(node.Status.Allocatable, c.Resource)); usable < room.GetGpus() && len(p.usable) < mostUsable {
				p.usable[room.GetId()] = usable
			}
		}
	}
	for in, members := range p.nodes {
		selector := labels.Set{feederLabel: fmt.Sprint(in.feeder)}
		if _, mixed := p.nodes[pool{in.feeder, !in.shadow}]; mixed {
			selector[modeLabel] = map[bool]string{false: "adopt", true: "shadow"}[in.shadow]
		}
		if !slices.ContainsFunc(members, func(n member) bool { return !has(n.Node, selector) }) {
			p.selectors[in] = selector
		}
	}
	p.until, p.leastUntil, p.read = now.Add(poolsFor), now.Add(poolsTimes*time.Since(began)), read
	c.pools = p
	c.Gate.allShadow.Store(new(p.allShadow))
	return nil
}

func has(node *corev1.Node, wanted labels.Set) bool {
	return labels.SelectorFromValidatedSet(wanted).Matches(labels.Set(node.Labels))
}

// selector returns what keeps pods to where their watts are reserved, or nil if they may go anywhere.
// It reports false if no selector is enough for that.
func (p *pools) selector(held *pb.Reservation, from reach) (_ labels.Set, enough bool) {
	if held.GetPool() == nil {
		return nil, !held.GetPlaced()
	}
	selector := p.selectors[pool{held.GetPool().GetFeeder(), held.GetPool().GetShadow()}]
	if selector == nil || held.GetRack() != "" && !from.racks {
		return selector, !held.GetPlaced()
	}
	if held.GetRack() != "" {
		selector = labels.Merge(selector, labels.Set{rackLabel: held.GetRack()})
	}
	return selector, true
}

// needsPlaces reports whether a gang's first pods need more than the selector of a pool, if that.
func (p *pools) needsPlaces(held *pb.Reservation) bool {
	selector, _ := p.selector(held, reach{})
	return held.GetPlaced() || selector == nil && held.GetPool() != nil
}

// reach returns where a part of a workload may land.
func (p *pools) reach(w *workload, part *part, resource corev1.ResourceName) reach {
	key := [3]string{string(w.UID), w.ResourceVersion, part.gang}
	if known, ok := p.reaches[key]; ok {
		return known
	}
	found := reach{racks: true, placed: p.placed(w, part, resource)}
	domains := map[string]map[string]int{}
	for _, set := range part.sets {
		if t := w.topology(set); t != nil {
			domains[set] = t.pods()
		}
	}
	var allowed []site.NodeID
	for in, members := range p.nodes {
		gpus := 0 // on nodes that all its pods may use
		for _, node := range members {
			sets := slices.DeleteFunc(slices.Clone(part.sets), func(set string) bool {
				if t := w.topology(set); t != nil {
					return domains[set][t.domainOf(node.Node)] == 0
				}
				return node.Spec.Unschedulable || !p.allows(w, set, node.Node)
			})
			if len(sets) == 0 {
				continue
			}
			allowed = append(allowed, site.NodeID(node.room.GetId()))
			found.racks = found.racks && (in.shadow || node.Labels[rackLabel] == node.room.GetRack())
			if len(sets) == len(part.sets) {
				gpus += count(node.Status.Allocatable, resource) / part.perPod * part.perPod
			}
		}
		// A selector could contradict the nodes that Kueue has chosen.
		if p.selectors[in] != nil && gpus >= part.gpus && len(domains) == 0 {
			found.pools = append(found.pools, &pb.Pool{Feeder: in.feeder, Shadow: in.shadow})
		}
	}
	slices.SortFunc(found.pools, func(a, b *pb.Pool) int { return cmp.Compare(a.GetFeeder(), b.GetFeeder()) })
	found.allowed = []byte(reserve.NewNodeSet(allowed...)) // pods that no node allows now may land on any later
	p.reaches[key] = found
	return found
}

// placed returns a part's accelerators on each of splay's nodes, or nil unless each domain that Kueue has chosen is one node.
func (p *pools) placed(w *workload, part *part, resource corev1.ResourceName) map[uint32]uint32 {
	placed := map[uint32]uint32{}
	for _, set := range part.sets {
		t := w.topology(set)
		if t == nil {
			return nil
		}
		pods, seen := t.pods(), map[string]bool{}
		each := cmp.Or(w.spec(set).each(resource), part.perPod)
		for _, node := range slices.Concat(slices.Collect(maps.Values(p.nodes))...) {
			domain := t.domainOf(node.Node)
			if seen[domain] {
				return nil
			}
			if pods[domain] > 0 {
				seen[domain] = true
				placed[node.room.GetId()] += size(pods[domain] * each)
			}
		}
	}
	return placed
}

// allows reports whether a set of pods may run on a node, by its own selectors and tolerations and those of its flavors.
func (p *pools) allows(w *workload, set string, node *corev1.Node) bool {
	spec := w.spec(set).Template.Spec
	tolerations := slices.Clone(spec.Tolerations)
	for _, f := range p.flavors {
		chosen, suited := w.hasFlavor(set, f.Name), has(node, f.Spec.NodeLabels)
		if chosen && !suited {
			return false
		}
		if chosen || suited && !w.is("QuotaReserved") { // a workload that is aside may yet get any flavor
			tolerations = append(tolerations, f.Spec.Tolerations...)
		}
	}
	return suits(node, &spec, tolerations)
}

// suits reports whether a pod that has some tolerations may run on a node, once that is not cordoned.
func suits(node *corev1.Node, spec *corev1.PodSpec, tolerations []corev1.Toleration) bool {
	// Most clusters add the toleration of a taint that is named after the accelerators as each pod is made.
	_, repelled := taints.FindMatchingUntoleratedTaint(node.Spec.Taints, tolerations, func(t *corev1.Taint) bool {
		binds := t.Effect != corev1.TaintEffectPreferNoSchedule && t.Key != corev1.TaintNodeUnschedulable
		return binds && count(node.Status.Allocatable, corev1.ResourceName(t.Key)) == 0
	})
	matches, _ := nodeaffinity.GetRequiredNodeAffinity(&corev1.Pod{Spec: *spec}).Match(node) // an affinity that is wrong matches nothing
	return matches && !repelled
}
