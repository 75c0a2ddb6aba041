package state

import "testing"

func TestALockedOutNodeReservesNothingUntilItsFloorFitsAgain(t *testing.T) {
	r := newRig(t, 2)
	floor, spec := hardware.NodeFloor(), r.Node(2).NodeSpec
	r.ok(Command{Down: &Down{Node: 2}})
	if got := r.Book().Floors(); got != 2*floor {
		t.Errorf("a node that anybody may switch on leaves floors of %v", got)
	}
	r.ok(Command{Down: &Down{Node: 2, LockedOut: true}})
	r.ok(Command{SetCap: &SetCap{Watts: 2*floor - 1}})
	r.refuses(Command{Unlock: &Unlock{Node: 2}}, NeverFits, "must stay off")
	r.ok(Command{Enrol: &spec})
	if r.Node(2).Open() {
		t.Error("a node that was switched on with no floor takes jobs")
	}
	r.ok(Command{SetCap: &SetCap{Watts: 3 * floor}})
	r.ok(Command{Unlock: &Unlock{Node: 2}})
	if err := audit(r.State); err != nil || !r.Node(2).Open() || r.Book().Floors() != 2*floor {
		t.Errorf("once unlocked, the floors are %v: %v", r.Book().Floors(), err)
	}
}

func TestALockedOutNodeThatIsHeardHasItsFloorReserved(t *testing.T) {
	r := newRig(t, 2)
	r.ok(Command{Down: &Down{Node: 2, LockedOut: true}})
	r.ok(Command{Fences: []SetFence{{Node: 2, Lift: true}}})
	if got := r.Book().Floors(); got != 2*hardware.NodeFloor() || r.Node(2).LockedOut {
		t.Errorf("the floors are %v", got)
	}
}
