package admit

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

func TestAJobWithUnequalPartsIsTakenIfTheCapJustPowersIt(t *testing.T) {
	r := newRig(t, 2, 4, 1)
	r.setCap(r.state.Total().Floors + 7*400)
	r.await(r.add(state.Spec{Accelerators: 7, Shape: state.Even, NodeList: "n0"}, 0), time.Second, nil)
}

// Every way to put a job of unequal parts on six nodes is tried, under caps that bind.
func TestSearchForAJobWithUnequalPartsThatIsMisjudged(t *testing.T) {
	const nodes, feeders = 6, 3
	taken := 0
	for seed := range uint64(3000) {
		random, r := rand.New(rand.NewPCG(seed, 4)), newRig(t, nodes, 4, feeders)
		spec := state.Spec{Shape: state.Even, Nodes: 2 + random.IntN(3)}
		least := 1 + random.IntN(3)
		spec.Accelerators = spec.Nodes*least + 1 + random.IntN(spec.Nodes-1)
		listed, leaves := map[int]bool{}, [nodes]int{}
		if random.IntN(3) == 0 {
			spec.Within = state.Leaf
			var w state.Wiring
			for i := range nodes {
				node := r.state.Node(site.NodeID(i + 1))
				leaves[i] = random.IntN(2)
				w.Racks = append(w.Racks, state.Rack{Name: node.Name, Nodes: node.Name, Feeder: node.Feeder, NodePeak: node.Hardware.NodePeak(), Leaf: "ab"[leaves[i]:][:1]})
			}
			r.apply(state.Command{SetWiring: &w})
		} else {
			var names []string
			for _, i := range random.Perm(nodes)[:1+random.IntN(nodes)] {
				listed[i] = true
				names = append(names, r.state.Node(site.NodeID(i+1)).Name)
			}
			spec.NodeList = strings.Join(names, ",")
		}
		var powered [feeders]int
		for i := range powered {
			powered[i] = random.IntN(9)
			r.apply(state.Command{SetCap: &state.SetCap{Feeder: new(site.FeederID(i)), Watts: r.state.Under(state.Cap(i)).Floors + site.Watts(400*powered[i]+1)}})
		}
		onSite := spec.Accelerators - 1 + random.IntN(4)
		r.setCap(r.state.Total().Floors + site.Watts(400*onSite))

		var fits func(node, parts, size, leaf int, left [feeders]int) bool
		fits = func(node, parts, size, leaf int, left [feeders]int) bool {
			if node == nodes {
				return parts == spec.Nodes && size == spec.Accelerators && size <= onSite
			}
			confined := len(listed) >= spec.Nodes
			for count := least; count <= least+1 && (listed[node] || !confined) && leaves[node] == leaf; count++ {
				rest := left
				rest[node/2] -= count
				if rest[node/2] >= 0 && fits(node+1, parts+1, size+count, leaf, rest) {
					return true
				}
			}
			return (confined || !listed[node]) && fits(node+1, parts, size, leaf, left)
		}
		want, refusal := fits(0, 0, 0, 0, powered) || fits(0, 0, 0, 1, powered), r.state.NeverFits(spec.Demand())
		if want != (refusal == nil) {
			t.Fatalf("seed %d: %+v fits beneath %v: %v, and the refusal is %v", seed, spec.Demand(), powered, want, refusal)
		}
		if want {
			taken++
			id := r.add(spec, 0)
			r.run(time.Second, nil)
			if !r.started(id) {
				t.Fatalf("seed %d: %+v waits beneath %v: %s", seed, spec.Demand(), powered, r.why(id))
			}
		}
	}
	if taken < 500 {
		t.Errorf("only %d jobs fitted", taken)
	}
}
