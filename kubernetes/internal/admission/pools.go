package admission

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/labels"
	taints "k8s.io/component-helpers/scheduling/corev1"
	"k8s.io/component-helpers/scheduling/corev1/nodeaffinity"

	pb "splay/api/splayv1"
)

// The labels by which a workload is kept to a pool. The second is needed only where a feeder has nodes in both modes.
const feederLabel, modeLabel = "splay/feeder", "splay/mode"

// One reading of the nodes is used for poolsFor, or on a large cluster for poolsTimes as long as it took.
const poolsFor, poolsTimes = time.Second, 50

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
	until   time.Time
	nodes   map[pool][]*corev1.Node
	flavors []*flavor
	// selectors has the labels that pick just one pool's nodes, if there are such.
	selectors map[pool]labels.Set
	// allShadow says that splay governs no other scheduler's node.
	allShadow bool
	// suiting remembers the answers of [pools.suit], by version of the workload and gang.
	suiting map[[2]string][]*pb.Pool
}

// readPools renews the reading if it is old.
func (c *Controller) readPools(ctx context.Context, now time.Time) error {
	if now.Before(c.pools.until) {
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
	p := pools{flavors: flavors, nodes: map[pool][]*corev1.Node{}, selectors: map[pool]labels.Set{}, suiting: map[[2]string][]*pb.Pool{}}
	poolOf := map[string]pool{}
	for _, node := range room.GetNodes() {
		poolOf[node.GetName()] = pool{node.GetFeeder(), node.GetShadow()}
	}
	p.allShadow = len(poolOf) > 0 && !slices.ContainsFunc(room.GetNodes(), func(n *pb.NodeRoom) bool { return !n.GetShadow() })
	for _, node := range nodes {
		if in, known := poolOf[node.Name]; known {
			p.nodes[in] = append(p.nodes[in], node)
		}
	}
	for in, members := range p.nodes {
		selector := labels.Set{feederLabel: fmt.Sprint(in.feeder)}
		if _, mixed := p.nodes[pool{in.feeder, !in.shadow}]; mixed {
			selector[modeLabel] = map[bool]string{false: "adopt", true: "shadow"}[in.shadow]
		}
		if !slices.ContainsFunc(members, func(n *corev1.Node) bool { return !has(n, selector) }) {
			p.selectors[in] = selector
		}
	}
	p.until = now.Add(max(poolsFor, poolsTimes*time.Since(began)))
	c.pools = p
	return nil
}

func has(node *corev1.Node, wanted labels.Set) bool {
	return labels.SelectorFromValidatedSet(wanted).Matches(labels.Set(node.Labels))
}

// suit returns the pools that a part of a workload could be kept to: those that have labels,
// and enough accelerators on nodes that all its pods may use. Its pods would never start in any other.
func (p *pools) suit(w *workload, part *part, resource corev1.ResourceName) []*pb.Pool {
	key := [2]string{w.ResourceVersion, part.gang}
	if known, ok := p.suiting[key]; ok || len(p.nodes) < 2 {
		return known
	}
	var suiting []*pb.Pool
	for in := range p.selectors {
		gpus := 0
		for _, node := range p.nodes[in] {
			if !node.Spec.Unschedulable && !slices.ContainsFunc(part.sets, func(set string) bool { return !p.allows(w, set, node) }) {
				gpus += count(node.Status.Allocatable, resource) / part.perPod * part.perPod
			}
		}
		if gpus >= part.gpus {
			suiting = append(suiting, &pb.Pool{Feeder: in.feeder, Shadow: in.shadow})
		}
	}
	p.suiting[key] = suiting
	return suiting
}

// allows reports whether a set of pods may run on a node, by its own selectors and tolerations and those of its flavors.
func (p *pools) allows(w *workload, set string, node *corev1.Node) bool {
	spec := w.spec(set).Template.Spec
	tolerations := slices.Clone(spec.Tolerations)
	for _, f := range p.flavors {
		if !w.hasFlavor(set, f.Name) {
			continue
		}
		if !has(node, f.Spec.NodeLabels) {
			return false
		}
		tolerations = append(tolerations, f.Spec.Tolerations...)
	}
	// Most clusters add the toleration of a taint that is named after the accelerators as each pod is made.
	_, repelled := taints.FindMatchingUntoleratedTaint(node.Spec.Taints, tolerations, func(t *corev1.Taint) bool {
		return t.Effect != corev1.TaintEffectPreferNoSchedule && count(node.Status.Allocatable, corev1.ResourceName(t.Key)) == 0
	})
	matches, _ := nodeaffinity.GetRequiredNodeAffinity(&corev1.Pod{Spec: spec}).Match(node) // an affinity that is wrong matches nothing
	return matches && !repelled
}
