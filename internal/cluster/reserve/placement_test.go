package reserve

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/test/openbug"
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
			return offRack || offFeeder || !claim.Allowed.has(n.ID) || n.Free().Count() < claim.PerNode
		})
		if len(nodes) == 0 {
			break
		}
		node := nodes[random.IntN(len(nodes))]
		slots := node.InUse(claim.Gang)
		for _, i := range slices.Collect(node.Free().All)[:claim.PerNode] {
			slots |= 1 << i
		}
		r.run(claim.Gang[len("s/"):], node.ID, slots)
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
	node := r.Reservation("s/free").Shares[0].Node
	if node == 0 { // its pods have no selector
		node = 2
	}
	r.run("free", node, 0xff)
	r.settle()
	_, task := r.GangTask(node, "s/free")
	openbug.Expect(t, "a pod starts beneath a limit that cannot power it", task.Unadmitted != 0, "it is on node %d", node)
}
