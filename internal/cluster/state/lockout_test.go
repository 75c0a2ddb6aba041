package state

import (
	"testing"

	"splay/internal/base/site"
)

func TestALockedOutNodeReservesNothingUntilItsFloorFitsAgain(t *testing.T) {
	r := newRig(t, 2)
	floor := hardware.NodeFloor()
	r.ok(Command{Down: &Down{Node: 2}})
	if got := r.Book().Floors(); got != 2*floor {
		t.Errorf("a node that anybody may switch on leaves floors of %v", got)
	}
	r.ok(Command{Down: &Down{Node: 2, LockedOut: true}})
	r.ok(Command{SetCap: &SetCap{Watts: 2*floor - 1}})
	r.refuses(Command{Unlock: &Unlock{Node: 2}}, NeverFits, "must stay off")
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

func TestALockedOutNodeThatIsHeardWithNoRoomPutsItsCapUnderTheFloors(t *testing.T) {
	for _, feeder := range []*site.FeederID{nil, new(site.FeederID)} {
		r := newRig(t, 2)
		spec := r.Node(2).NodeSpec
		floors := r.Book().Floors()
		if feeder != nil {
			*feeder, floors = spec.Feeder, r.Book().Feeders[spec.Feeder].Floors
		}
		r.ok(Command{Down: &Down{Node: 2, LockedOut: true}})
		r.ok(Command{SetCap: &SetCap{Feeder: feeder, Watts: floors - 1}})
		r.ok(Command{Enrol: &spec})
		if caps := r.CapsUnderFloors(); len(caps) != 1 || caps[0].Course.Watts != floors-1 {
			t.Errorf("the caps under the floors are %+v", caps)
		}
		if min(r.Headroom(), r.FeederHeadroom(spec.Feeder)) > 0 {
			t.Error("a node that was switched on with no floor takes jobs")
		}
		r.ok(Command{SetCap: &SetCap{Feeder: feeder, Watts: 2 * floors}})
		if err := audit(r.State); err != nil || len(r.CapsUnderFloors()) > 0 || r.Book().Floors() != 2*hardware.NodeFloor() {
			t.Errorf("once the cap is raised, the floors are %v: %v", r.Book().Floors(), err)
		}
	}
}
