package state

import (
	"testing"

	"splay/internal/base/site"
	"splay/internal/power/lease"
)

// failing is n1's word on its four accelerators, each of which may draw 1.5 kW above its floor.
func failing(edit func(*NodeSpec)) Command {
	spec := wiredNode("n1", 2000)
	edit(spec)
	return Command{Enrol: spec}
}

func allFailed(spec *NodeSpec) { spec.OutOfService = 0b1111 }

func TestTheNeighboursSlicesLeaveRoomForFailedAccelerators(t *testing.T) {
	for name, c := range map[string]struct {
		edit    func(*NodeSpec)
		ceiling site.Watts
	}{
		"out of service":       {allFailed, 4000},
		"doubtful":             {func(n *NodeSpec) { n.Doubtful = 0b1111 }, 4000},
		"idle at their floors": {func(n *NodeSpec) { n.OutOfService, n.Floored = 0b1111, 0b1111 }, 5000},
		"within its own slice": {func(n *NodeSpec) { n.OutOfService = 0b1 }, 5000},
	} {
		t.Run(name, func(t *testing.T) {
			s := newWiredSite(t, 20_000)
			s.must(failing(c.edit))
			s.has(c.ceiling, 20_000)
			s.confirm()
			s.has(c.ceiling, 20_000)
			s.must(failing(func(*NodeSpec) {}))
			s.has(5000, 20_000)
		})
	}
}

func TestACutIsNotInForceWhileFailedAcceleratorsMayPassIt(t *testing.T) {
	s := newWiredSite(t, 20_000)
	s.must(failing(allFailed))
	s.must(lower(6000))
	s.confirm()
	s.has(0, 12_000)
	s.must(failing(func(n *NodeSpec) { n.OutOfService = 0b1 }))
	s.confirm()
	s.has(0, 7500)
	s.must(Command{Down: &Down{Node: 1}})
	s.confirm()
	s.has(0, 6000)
}

func TestARackAndACapOfOneFigureLeaveJobsTheSameWatts(t *testing.T) {
	for _, out := range []site.Slots{0, 0b1, 0b111, 0b1111} {
		s := newWiredSite(t, 20_000)
		s.must(Command{SetCap: &SetCap{Watts: 20_000}})
		s.must(Command{Enrol: wiredNode("n4", 2000)})
		s.must(submission(2))
		s.must(Command{Starts: []Start{{Job: 1, Attempt: 1, Placement: []Piece{{Node: 1, Slots: 0b11}}}}})
		s.must(failing(func(n *NodeSpec) { n.OutOfService = out }))
		if rack, whole := s.SpareUnder(PoolCap(0)), s.Spare(); rack < whole || rack > whole+4 { // each slice is rounded
			t.Errorf("with %04b out of service the rack has %v to spare, and the site %v", out, rack, whole)
		}
	}
}

func TestAJobIsNotRefusedForTheWattsOfFailedAcceleratorsInItsRack(t *testing.T) {
	s := newWiredSite(t, 16_384)
	s.must(failing(allFailed))
	s.must(submission(12))
}

func TestAnUpgradeMakesRoomForAcceleratorsThatFailedBeforeIt(t *testing.T) {
	s := newWiredSite(t, 20_000)
	s.SetVersion(V3)
	s.must(failing(allFailed))
	s.has(5000, 20_000)
	s.must(Command{Upgrade: V4})
	s.has(4000, 20_000)
}

func TestASilentNodeCountsAtWhatItWasGranted(t *testing.T) {
	s := newWiredSite(t, 24_000)
	s.must(Command{SetCap: &SetCap{Watts: 24_000}})
	allotPart(s, 18_000, lease.Whole)
	s.must(failing(allFailed))
	s.must(Command{Stop: &Stop{Node: 2, Boot: 1}})
	s.must(Command{Enrol: wiredNode("n4", 2000)})
	// They have failed accelerators, no allocation, a ceiling from before that failure, and no floor yet.
	for i, want := range []site.Watts{8000, 2000, 6000, 0} {
		if got := s.Unleased(s.Node(site.NodeID(i + 1))); got != want {
			t.Errorf("n%d counts at %v, want %v", i+1, got, want)
		}
	}
}

// The nodes need longer to confirm a change of the slices than the accelerators stay in either state.
func TestAFlappingAcceleratorHoldsUpNoCut(t *testing.T) {
	doubtful, sound := failing(func(n *NodeSpec) { n.Doubtful = 0b1111 }), failing(func(*NodeSpec) {})
	for name, flaps := range map[string][]Command{"sound at each confirmation": {doubtful, sound}, "doubtful at each": {sound, doubtful}} {
		s := newWiredSite(t, 20_000)
		s.must(lower(16_000))
		for round := 0; round < 2 && s.Book().Wiring.Fitting(); round++ {
			confirmed := s.Book().Wiring.Changed
			for _, flap := range flaps {
				s.must(flap)
			}
			s.must(Command{Fit: &Fit{Changed: confirmed}})
		}
		if inForce := s.LimitsInForce()[0]; inForce != 16_000 || s.Book().Wiring.Fitting() {
			t.Errorf("%s: %v is in force", name, inForce)
		}
	}
}

func TestAFailureTakesItsRoomAtOnceWhileACutIsBeingConfirmed(t *testing.T) {
	s := newWiredSite(t, 24_000)
	s.must(lower(20_000))
	s.must(failing(func(n *NodeSpec) { n.Doubtful = 0b1111 }))
	if outlet, _ := s.Outlet(s.Node(1)); outlet.Suspect != 0 {
		t.Errorf("the leases are told that the slices keep %v for a doubt", outlet.Suspect)
	}
	doubting := s.SpareUnder(PoolCap(0))
	s.must(failing(allFailed))
	if ceiling := s.Ceiling("n2"); ceiling > 4000 {
		t.Errorf("a neighbour still has %v", ceiling)
	}
	if spare := s.SpareUnder(PoolCap(0)); doubting > spare+4 { // each slice is rounded
		t.Errorf("jobs could start on %v beside the doubt, and on %v beside the failure", doubting, spare)
	}
}

func TestNoJobIsRefusedForADoubtThatHasPassed(t *testing.T) {
	s := newWiredSite(t, 14_000)
	fits, tooLarge := Demand{Accelerators: 8}, Demand{Accelerators: 12}
	s.must(failing(func(n *NodeSpec) { n.Doubtful = 0b1111 }))
	s.must(failing(func(*NodeSpec) {}))
	for _, when := range []string{"before", "after"} {
		if refusal := s.NeverFits(fits); refusal != nil {
			t.Errorf("%s the nodes have confirmed: %v", when, refusal)
		}
		if s.NeverFits(tooLarge) == nil {
			t.Errorf("%s the nodes have confirmed, a job that can never run is taken", when)
		}
		s.confirm()
	}
}

func TestTheStartOfAnAgentMovesNoSlice(t *testing.T) {
	for name, before := range map[string]func(*NodeSpec){"sound": func(*NodeSpec) {}, "failed": allFailed} {
		s := newWiredSite(t, 20_000)
		s.must(failing(before))
		s.confirm()
		ceiling := s.Ceiling("n2")
		for _, certified := range []bool{false, true} {
			s.must(failing(func(n *NodeSpec) { n.Doubtful, n.Unjudged, n.Certified = 0b1111, true, certified }))
			if s.Ceiling("n2") != ceiling || s.Book().Wiring.Fitting() {
				t.Errorf("%s before: a neighbour's ceiling goes from %v to %v", name, ceiling, s.Ceiling("n2"))
			}
		}
		s.must(failing(func(n *NodeSpec) { n.Doubtful = 0b1111 }))
		s.has(4000, 20_000)
	}
}
