package state

import (
	"fmt"
	"maps"
	"testing"

	"splay/internal/base/site"
)

// roomRig has a node in mode adopt on each of these feeders.
func roomRig(t *testing.T, feeders ...site.FeederID) *rig {
	t.Helper()
	r := &rig{TB: t, State: New(DefaultLeast), now: 1e18}
	r.ok(Command{SetCap: &SetCap{Watts: 1_000_000}})
	for i, feeder := range feeders {
		r.ok(Command{Enrol: &NodeSpec{Name: fmt.Sprint("n", i+1), Feeder: feeder, Hardware: hardware, Mode: site.Adopt}})
	}
	return r
}

// capFor sets the cap of a feeder, or of the site, to power so many accelerators.
func (r *rig) capFor(feeder *site.FeederID, accelerators site.Watts) {
	r.Helper()
	floors := r.total.Floors
	if feeder != nil {
		floors = r.feeders[*feeder].Floors
	}
	r.ok(Command{SetCap: &SetCap{Feeder: feeder, Watts: floors + accelerators*r.LeastWatts(&hardware) + 1}})
}

func (r *rig) wantRoom(powerable int) {
	r.Helper()
	if room := r.Room(); room.Powerable != powerable {
		r.Errorf("the room is %+v, want %d", room, powerable)
	}
}

func TestTheRoomHoldsWhicheverNodesTheOtherSchedulerTakes(t *testing.T) {
	r := roomRig(t, 0, 0, 0, 0)
	r.wantRoom(32)
	r.ok(r.inMode(3, site.Shadow))
	r.ok(r.inMode(4, site.Shadow))
	r.capFor(nil, 4)
	r.wantRoom(4)
	r.declare(3, false, found("watched", 0xff, 1))
	r.wantRoom(12)
	r.declare(1, false, found("governed", 0x3f, 1))
	r.wantRoom(12)
	r.capFor(nil, 16)
	r.wantRoom(32)
}

// The test of which nodes are closed under these caps is in package hold.
func TestTheRoomCountsOnlyWhatEachFeederCanPower(t *testing.T) {
	first, second := new(site.FeederID(0)), new(site.FeederID(1))
	r := roomRig(t, 0, 0, 1, 1)
	r.capFor(second, 10)
	r.wantRoom(26)
	r.declare(4, false, found("a", 0x0f, 1))
	r.wantRoom(26)
	r.capFor(nil, 10)
	r.wantRoom(10)

	// Neither feeder can power a whole node. The count is of both, and a start on one is bounded by its spare watts.
	r = roomRig(t, 0, 1)
	r.capFor(first, 4)
	r.capFor(second, 3)
	r.wantRoom(7)
	if spare, each := r.Room().FeederSpare, r.LeastWatts(&hardware); int(spare[0]/each) != 4 || int(spare[1]/each) != 3 {
		t.Errorf("the feeders have %v to spare, want the watts of 4 and 3", spare)
	}
	r.declare(1, false, found("a", 0x0f, 1))
	r.wantRoom(7)
}

func TestTheRoomLeavesOutTheAcceleratorsOfPodsThatHaveEnded(t *testing.T) {
	r := roomRig(t, 0, 1)
	r.capFor(nil, 12)
	r.capFor(new(site.FeederID(1)), 9)
	for _, slots := range []site.Slots{0xff, 0x03} {
		r.declare(2, false, found("sweep", slots, 1))
		used, each := slots.Count(), r.LeastWatts(&hardware)
		room := r.Room()
		if room.Powerable != 12 || room.Used != used || r.Gangs(r.Node(2))["sweep"] != used || room.Spare != site.Watts(12-used)*each+1 ||
			!maps.Equal(room.FeederSpare, map[site.FeederID]site.Watts{1: site.Watts(9-used)*each + 1}) {
			t.Errorf("with %d in use, the room is %+v", used, room)
		}
	}
}

func TestTheRoomLeavesOutTheWattsOfFailedAccelerators(t *testing.T) {
	for _, feeder := range []*site.FeederID{nil, new(site.FeederID(0))} {
		r := roomRig(t, 0, 0)
		spec := r.Node(1).NodeSpec
		spec.OutOfService = 0b11
		r.ok(Command{Enrol: &spec})
		r.wantRoom(16)

		each, held := r.LeastWatts(&hardware), 2*hardware.Cost(hardware.Peak-hardware.Floor)
		r.ok(Command{SetCap: &SetCap{Feeder: feeder, Watts: r.total.Floors + held + 5*each}})
		want := func(powerable int, spare site.Watts) {
			t.Helper()
			room := r.Room()
			if feeder != nil {
				room.Spare = room.FeederSpare[*feeder]
			}
			if room.Powerable != powerable || room.Spare != spare {
				t.Errorf("the room is %+v, want %d accelerators and %v", room, powerable, spare)
			}
		}
		want(5, 5*each)
		r.declare(1, false, found("a", 0b1111, 1))
		want(7, 3*each)
		r.declare(1, false, found("a", 0b1100, 1))
		want(5, 3*each)
	}
}

func TestNoWattsAreKeptForIdleAcceleratorsThatFailedAtTheirFloors(t *testing.T) {
	r := roomRig(t, 0, 0)
	spec, each := r.Node(1).NodeSpec, r.LeastWatts(&hardware)
	spec.OutOfService, spec.Floored = 0b111, 0b011
	r.ok(Command{Enrol: &spec})
	r.ok(Command{SetCap: &SetCap{Watts: r.total.Floors + hardware.Cost(hardware.Peak-hardware.Floor) + 5*each}})
	if r.State = must(Decode(r.Encode())); r.Spare() != 5*each {
		t.Errorf("%v are spare, want %v", r.Spare(), 5*each)
	}
	r.wantRoom(5)
}
