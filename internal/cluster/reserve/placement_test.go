package reserve

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

func TestAWorkloadIsNotKeptToAFeederWhoseFreeNodesItMayNotUse(t *testing.T) {
	third := Pool{Feeder: 2}
	r := newRig(t, first, first, second, third)
	r.powers(0, 100)
	r.powers(1, 8)
	r.powers(2, 0)
	r.run("long", 1, 0xff)
	claim := sized("a", 8, first, second, third)
	claim.Allowed = NewNodeSet(1, 3, 4)
	r.claim(claim)
	r.wantPool("a", state.Share{Feeder: 1, Each: each, Count: 8})
}

// land puts a held gang's pods on random free accelerators that its reservation and its claim allow, and returns how many found any.
func (r *rig) land(random *rand.Rand, claim *Claim) (landed int) {
	share := r.Reservation(claim.Gang).Shares[0]
	for range claim.Accelerators / claim.PerNode {
		nodes := slices.DeleteFunc(slices.Collect(r.Nodes(0)), func(n *state.Node) bool {
			offRack := share.Node != 0 && r.RackOf(n.Name) != r.RackOf(r.Node(share.Node).Name)
			offFeeder := share.Feeder != whole && share.Feeder != n.Feeder
			return offRack || offFeeder || r.silent[n.ID] || !claim.Allowed.has(n.ID) || n.Free().Count() < claim.PerNode
		})
		if len(nodes) == 0 {
			break
		}
		r.addPod(claim, nodes[random.IntN(len(nodes))])
		landed++
	}
	return landed
}

func TestSearchForAHeldGangThatLandsWithoutWatts(t *testing.T) {
	landed := 0
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 2))
		r := newRig(t, first, first, first, first, second, second, second, second)
		some := func(most int) site.Watts { return site.Watts(random.IntN(most)) }
		r.wire(some(24), some(24), some(24))
		r.powers(0, some(48))
		r.powers(1, some(48))
		for turn := range 5 {
			var claims []Claim
			for i := range 1 + random.IntN(3) {
				perNode := 1 << random.IntN(4)
				claim := Claim{Gang: fmt.Sprint("s/", turn, "-", i), Accelerators: perNode * (1 + random.IntN(3)), PerNode: perNode, Even: true}
				claim.Pools, claim.Racks = []Pool{first, second}[:random.IntN(3)], random.IntN(2) == 0
				if random.IntN(3) == 0 {
					claim.Allowed = NodeSet([]byte{byte(random.IntN(256)), 1})
				}
				claims = append(claims, claim)
			}
			r.claim(claims...)
			held := slices.DeleteFunc(slices.Clone(claims), func(c Claim) bool { return r.Judge(r.State, &c).Verdict != Held })
			var gangs []string
			for _, i := range random.Perm(len(held)) {
				landed += r.land(random, &held[i])
				gangs = append(gangs, held[i].Gang)
			}
			r.claim()
			for job := range r.Waiting() {
				t.Fatalf("seed %d: %s was held, and runs without its watts", seed, job.Gang)
			}
			r.request.Released = gangs
			r.settle()
		}
	}
	if landed < 1500 {
		t.Errorf("only %d pods landed", landed)
	}
}

func TestAPodThatReplacesAnotherIsKeptOffASpentRack(t *testing.T) {
	r := newRig(t, first, first, first)
	r.wire(8)
	r.claim(racked("free", 8))
	r.run("free", 3, 0xff)
	r.claim(racked("later", 8))
	r.run("later", 1, 0xff)
	r.run("free", 3, 0)
	free := racked("free", 8)
	free.Allowed = NewNodeSet(1, 2)
	random := rand.New(rand.NewPCG(1, 2))
	if r.send(random, free) != 0 {
		t.Fatal("a pod was sent beneath a limit that cannot power it")
	}
	free.Allowed = ""
	r.send(random, free)
	r.wantCeiling("free", 3, 0)
}

// send asks where a gang's missing pods may go, puts them on random nodes there, and returns how many it placed.
func (r *rig) send(random *rand.Rand, claim Claim) (sent int) {
	r.Helper()
	claim.Started, claim.Placing = true, claim.Accelerators
	r.claim(claim)
	if r.Judge(r.State, &claim).Verdict == Held {
		claim.Accelerators = state.CountOf(r.Reservation(claim.Gang).Pending)
		return r.land(random, &claim)
	}
	for _, share := range r.Places(claim.Gang) {
		nodes := slices.DeleteFunc(slices.Collect(r.Nodes(0)), func(n *state.Node) bool {
			return n.Feeder != share.Feeder || r.RackOf(n.Name) != r.RackOf(r.Node(share.Node).Name) || r.silent[n.ID]
		})
		for _, node := range nodes {
			share.Count -= node.InUse(claim.Gang).Count()
		}
		for range share.Count / claim.PerNode {
			nodes = slices.DeleteFunc(nodes, func(n *state.Node) bool {
				return !claim.Allowed.has(n.ID) || r.Node(n.ID).Free().Count() < claim.PerNode
			})
			if len(nodes) == 0 {
				r.Fatalf("%s is sent to %+v, where no node is free", claim.Gang, share)
			}
			r.addPod(&claim, r.Node(nodes[random.IntN(len(nodes))].ID))
			sent++
		}
	}
	return sent
}

func (r *rig) addPod(claim *Claim, node *state.Node) {
	slots := node.InUse(claim.Gang)
	for _, i := range slices.Collect(node.Free().All)[:claim.PerNode] {
		slots |= 1 << i
	}
	r.run(claim.Gang[len("s/"):], node.ID, slots)
}

func TestAPodThatReplacesOneOnASilentNodeIsPlaced(t *testing.T) {
	r, random := newRig(t, first, second), rand.New(rand.NewPCG(1, 2))
	r.claim(sized("a", 8))
	r.run("a", 1, 0xff)
	r.silent[1] = true
	r.send(random, sized("a", 8))
	r.wantCeiling("a", 2, 0)
}

func TestTwoGangsThatArePlacingDoNotWaitForEachOther(t *testing.T) {
	r := newRig(t, first, first, first, first)
	a, b := sized("a", 8), sized("b", 8)
	r.claim(a, b)
	r.wire(8, 8)
	a.Started, a.Placing, b.Started, b.Placing = true, 8, true, 8
	r.claim(a, b)
	r.want(Held, Possible)
	r.run("a", 1, 0xff)
	r.claim(b)
	if got := r.Places(b.Gang); state.CountOf(got) != 8 || got[0].Node != 3 {
		t.Errorf("the second's places are %+v", got)
	}
}

func TestSearchForAPlacedPodThatLacksWatts(t *testing.T) {
	placed := 0
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 3))
		r := newRig(t, first, first, first, first, second, second, second, second)
		r.divisible = true
		some := func(most int) site.Watts { return site.Watts(random.IntN(most)) }
		r.wire(some(20), some(20), some(20))
		r.powers(0, some(40))
		r.powers(1, some(40))
		var started []Claim
		for turn := range 8 {
			perNode := 1 << random.IntN(4)
			pods := 1 + random.IntN(16/perNode)
			claim := Claim{Gang: fmt.Sprint("s/", turn), Accelerators: perNode * pods, PerNode: perNode, Even: true}
			r.claim(claim)
			if r.Judge(r.State, &claim).Verdict == Held {
				started = append(started, claim)
				if sent := r.send(random, claim); sent != pods {
					t.Fatalf("seed %d: %s was held, and only %d of its %d pods have a place", seed, claim.Gang, sent, pods)
				}
			}
			// A node is drained, and its pods are replaced.
			drained := site.NodeID(1 + random.IntN(8))
			for _, claim := range started {
				r.run(claim.Gang[len("s/"):], drained, 0)
				claim.Allowed = NewNodeSet(slices.DeleteFunc([]site.NodeID{1, 2, 3, 4, 5, 6, 7, 8}, func(id site.NodeID) bool { return id == drained })...)
				placed += r.send(random, claim)
			}
			r.claim()
			for job := range r.Waiting() {
				t.Fatalf("seed %d: %s was placed, and runs without its watts", seed, job.Gang)
			}
		}
	}
	if placed < 500 {
		t.Errorf("only %d pods were replaced", placed)
	}
}

func TestAPodThatHasWattsAnywhereIsGivenNoPlace(t *testing.T) {
	r := newRig(t, first, second)
	a := sized("a", 8)
	r.claim(a)
	a.Started, a.Placing = true, 8
	r.claim(a)
	r.want(Held)
}
