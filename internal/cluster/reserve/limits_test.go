package reserve

import (
	"fmt"
	"testing"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/power/wiring"
)

// wire puts each two of the first nodes in a rack that powers so many accelerators. The others get a rack with no limit.
func (r *rig) wire(accelerators ...site.Watts) {
	r.Helper()
	var w state.Wiring
	for i, count := range accelerators {
		w.Racks = append(w.Racks, state.Rack{
			Name: fmt.Sprint("rack", i), Nodes: fmt.Sprintf("n%d,n%d", 2*i+1, 2*i+2), Feeder: r.Node(site.NodeID(2*i + 1)).Feeder,
			NodePeak: hardware.NodePeak(), Supply: wiring.Supply{Hard: 2*hardware.NodeFloor() + count*each + 1},
		})
	}
	for node := range r.Nodes(0) {
		if int(node.ID) > 2*len(accelerators) {
			w.Racks = append(w.Racks, state.Rack{Name: node.Name, Nodes: node.Name, Feeder: node.Feeder, NodePeak: hardware.NodePeak()})
		}
	}
	r.apply(state.Command{SetWiring: &w})
}

func (r *rig) wantLimit(claim int, want string) {
	r.Helper()
	if got := r.LimitName(r.Judge(r.State, &r.request.Claims[claim]).Limit); got != want {
		r.Fatalf("claim %d waits for the limit %q, want %q", claim, got, want)
	}
}

func TestAClaimWaitsForItsRack(t *testing.T) {
	r := newRig(t, first, first, first, first)
	r.wire(10, 16)
	r.claim(on("a", 8, 1), on("vast", 8, 1, 2), on("b", 4, 2), on("c", 2, 2), on("elsewhere", 8, 3, 4))
	r.want(Held, TooLarge, Watts, Turn, Held)
	r.wantLimit(1, "rack0")
	r.wantLimit(2, "rack0")

	r.run("a", 1, 0xff)
	r.wantCeiling("a", 1, 0)
	r.wire(12, 16)
	r.want(Held, TooLarge, Held, Watts, Held)
}

func TestAReservationKeepsItsRacksWattsFromOtherStarts(t *testing.T) {
	r := newRig(t, first, first)
	r.wire(10)
	r.claim(on("a", 8, 1))
	r.run("unasked", 2, 0x0f)
	r.wantCeiling("unasked", 2, hardware.Floor+each/2) // what is left, among four
	r.apply(state.Command{RemoveNode: &state.RemoveNode{Node: 1}})
	r.wantCeiling("unasked", 2, 0)
}

// racked is a claim by size whose scheduler can keep it to a rack.
func racked(name string, count int) Claim {
	claim := sized(name, count, first)
	claim.Racks, claim.Even = true, true
	return claim
}

func TestAGangIsKeptToARackThatCanPowerIt(t *testing.T) {
	r := newRig(t, first, first, first, first)
	r.wire(8, 12)
	r.claim(racked("a", 8), racked("vast", 24))
	r.want(Held, TooLarge)
	r.run("a", 1, 0xff)
	r.claim(racked("a", 8), racked("vast", 24), racked("b", 8), racked("c", 8), racked("d", 2))
	r.want(Held, TooLarge, Held, Watts, Turn)
	r.wantPool("b", state.Share{Each: each, Count: 8, Node: 3})
	r.wantLimit(3, "rack0")
	r.run("b", 4, 0xff)
	r.wantCeiling("b", 4, 0)
	r.wire(8, 16)
	r.want(Held, TooLarge, Held, Held, Watts)
}

func TestAGangThatCannotBeKeptOffASpentRackWaits(t *testing.T) {
	r := newRig(t, first, first, first, first)
	r.wire(16, 8)
	r.run("running", 3, 0xff)
	r.claim(sized("a", 8, first))
	r.want(Watts)
	r.wantLimit(0, "rack1")
	r.request.Claims[0].Allowed = NewNodeSet(1, 2, 3)
	r.want(Held)
}

func TestAClaimWaitsForWattsThatAreKeptForASilentNode(t *testing.T) {
	r := newRig(t, first, first, first, first)
	r.powers(whole, 10)
	r.Silent = state.Load{whole: 3 * each}
	r.claim(on("a", 8, 1), on("small", 2, 2))
	r.want(TooLarge, Held)
	r.Silent = nil
	r.want(Held, Held)
}

func TestAJobThatStartedUnaskedGetsNoWattsThatAreKeptForASilentNode(t *testing.T) {
	r := newRig(t, first, first, first, first)
	r.powers(whole, 10)
	r.Silent = state.Load{whole: 3 * each}
	r.deferred = r.CapsBind()
	r.run("unasked", 1, 0xff)
	r.wantCeiling("unasked", 1, hardware.Floor+7*each/8)
	r.Silent = nil
	r.wantCeiling("unasked", 1, 0)
}

func TestAGangThatHasArrivedAndIsNotYetAdoptedKeepsItsRacksWatts(t *testing.T) {
	r := newRig(t, first, first)
	r.wire(12)
	r.claim(sized("a", 8))
	// The node has seen one of its two members, so it is no job yet.
	work := []state.Work{{Gang: "s/a", User: "ada", Slots: 0xff, Members: 2}}
	r.apply(state.Command{Adopt: &state.Adopt{Node: 1, Work: work, Checked: true}})
	r.claim(sized("a", 8), sized("b", 8))
	r.want(Held, Watts)
	r.claim(sized("a", 8), sized("c", 4))
	r.want(Held, Held)
}

func TestAGangWithNoNodesWaitsUntilTheRacksCouldPowerIt(t *testing.T) {
	r := newRig(t, first, first, first, first)
	r.divisible = true
	r.wire(8, 12)
	r.claim(sized("a", 8), sized("vast", 24), sized("b", 8), sized("c", 8), sized("d", 2))
	r.want(Held, TooLarge, Held, Watts, Watts)
	r.wantLimit(3, "rack1")
	r.run("a", r.Reservation("s/a").Shares[0].Node, 0xff)
	r.want(Held, TooLarge, Held, Watts, Watts)
	r.wire(8, 16)
	r.want(Held, Watts, Held, Turn, Turn)
	r.claim(sized("c", 8))
	r.want(Held)
}

func TestOnlyAGangThatHasStartedIsGivenWattsBesideSilentPeaks(t *testing.T) {
	r := newRig(t, first, first, first, first)
	r.powers(whole, 10)
	r.SilentPeaks = state.Load{whole: 3 * each}
	gang := on("a", 8, 1)
	r.claim(gang)
	r.want(TooLarge)
	gang.Started = true
	r.claim(gang)
	r.want(Held)
}

func TestAJobThatStartedUnaskedGetsNoWattsOfSilentPeaks(t *testing.T) {
	r := newRig(t, first, first, first, first)
	r.powers(whole, 10)
	r.SilentPeaks = state.Load{whole: 3 * each}
	r.deferred = r.CapsBind()
	r.run("unasked", 1, 0xff)
	r.wantCeiling("unasked", 1, hardware.Floor+7*each/8)
}
