package state

import (
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/curtail"
	"splay/internal/power/lease"
)

// intoShadow takes n1's floor from 2 kW to 8 kW.
func intoShadow() Command {
	spec := wiredNode("n1", 8000)
	spec.Mode = site.Shadow
	return Command{Enrol: spec}
}

func curtailTo(watts site.Watts, scope curtail.Scope, in time.Duration) Command {
	return Command{Curtail: &Curtail{Scope: scope, Intervals: []Interval{{Watts: watts, In: in}}}}
}

func meteredRack(other site.Watts) Command {
	c := oneRack("r", 20_000)
	c.SetWiring.Racks[0].Supply.Other, c.SetWiring.Racks[0].Supply.Meter = other, 2*time.Second
	return c
}

// Three nodes have floors of 6 kW in all, each bound has room for 7 kW, and each rise adds at least 6 kW that no job's end would lower.
func TestNoFloorRisesPastAnyKindOfBound(t *testing.T) {
	heavy := func(name string) *NodeSpec {
		return &NodeSpec{Name: name, Hardware: site.Hardware{Accelerators: 1, Base: 8000, Floor: 1, Peak: 2}}
	}
	light := heavy("n4")
	light.Hardware.Base = 0
	rises := map[string][]Command{ // all but the last come before the bound
		"a new node":    {{Enrol: heavy("n4")}},
		"the shadow":    {intoShadow()},
		"a higher base": {{Enrol: light}, {Enrol: heavy("n4"), Rebase: true}},
		"an unlock":     {{Enrol: heavy("n4")}, {Down: &Down{Node: 4, LockedOut: true}}, {Unlock: &Unlock{Node: 4}}},
	}
	bounds := map[string][]Command{
		"is held to 7 kW":        {lower(7000)},
		"is held to 20 kW":       {meteredRack(0), {Metered: []Metered{{Name: "r", Excess: 13_000}}}},
		"outage cap is 7 kW":     {{SetOutageCap: &SetOutageCap{Watts: 7000}}},
		"holds the site to 7 kW": {curtailTo(7000, curtail.Scope{}, 0)},
		"holds feeder 0 to 7 kW": {curtailTo(7000, curtail.OnFeeder(0), time.Hour)},
		"holds r to 7 kW":        {curtailTo(7000, curtail.Scope{Limit: "r"}, 0)},
	}
	for name, rise := range rises {
		for why, bound := range bounds {
			t.Run(name+", "+why, func(t *testing.T) {
				s, last := newWiredSite(t, 20_000), len(rise)-1
				for _, c := range rise[:last] {
					s.must(c)
				}
				wiredSite{s.Clone(), t}.must(rise[last])
				for _, c := range bound {
					s.must(c)
				}
				s.refuses(rise[last], why)
			})
		}
	}
}

func TestANeighboursDoubtDelaysANewNodeAndDoesNotRefuseIt(t *testing.T) {
	s, doubtful := newWiredSite(t, 12_400), wiredNode("n1", 2000)
	doubtful.Doubtful = 0xf
	s.must(Command{Enrol: doubtful})
	s.must(Command{Enrol: wiredNode("n4", 2000)})
	for _, spec := range []*NodeSpec{doubtful, wiredNode("n1", 2000)} {
		s.must(Command{Enrol: spec})
		for range 3 {
			s.confirm()
		}
		if covered := s.Covered(s.Node(4)); covered != (spec.Doubtful == 0) {
			t.Errorf("beside %d doubtful accelerators, that it has its floor is %v", spec.Doubtful.Count(), covered)
		}
	}
}

func TestAPeakWaitsForASilentNeighboursCeiling(t *testing.T) {
	s := newWiredSite(t, 12_400)
	s.must(intoShadow())
	for range 3 {
		s.confirm(2)
	}
	if s.Covered(s.Node(1)) {
		t.Error("the peak is covered while a neighbour may still draw 3.1 kW")
	}
	s.confirm()
	if !s.Covered(s.Node(1)) {
		t.Error("the peak is not covered once that neighbour has confirmed")
	}
}

func TestAPeakThatIsTakenRegardlessIsCounted(t *testing.T) {
	s := newWiredSite(t, 20_000)
	s.must(lower(7000))
	s.confirm()
	taken := intoShadow()
	taken.Regardless = true
	s.must(taken)
	s.confirm()
	if s.has(0, 12_000); s.Covered(s.Node(1)) {
		t.Error("the peak is said to be covered")
	}
}

func TestAnIdleNodeMayEnrolUnderACurtailmentThatItKeeps(t *testing.T) {
	s := newWiredSite(t, 20_000)
	s.must(curtailTo(1000, curtail.Scope{}, time.Hour))
	s.must(Command{Enrol: wiredNode("n4", 2000)})
}

// allotPart takes feeder 0 through a recount in which all its covered nodes confirm a Part.
func allotPart(s wiredSite, share site.Watts, part lease.Part) {
	epoch := s.Book().Feeders[0].Epoch + 1
	s.must(Command{Recounts: []lease.Change{
		{Step: lease.Open, Epoch: epoch, Share: share, Allots: true, Part: part},
		{Step: lease.Close, Epoch: epoch},
		{Step: lease.Done, Epoch: epoch, Confirmed: NoCap},
	}})
}

func TestANewFloorWaitsForTheAllocationsToFitTheOutageCap(t *testing.T) {
	s := newWiredSite(t, 40_000)
	allotPart(s, 9000, lease.Whole/2)
	s.must(Command{SetOutageCap: &SetOutageCap{Watts: 15_000}})
	s.must(Command{Enrol: wiredNode("n4", 2000)})
	early := s.Covered(s.Node(4))
	allotPart(s, 9000, lease.Whole/4)
	if early || !s.Covered(s.Node(4)) {
		t.Errorf("it is covered before the allocations have fallen: %v; and after: %v", early, s.Covered(s.Node(4)))
	}
}

func TestACutThatWaitsHoldsUpOnlyItsOwnFeedersNewcomers(t *testing.T) {
	s := wiredSite{New(DefaultLeast), t}
	s.must(Command{Enrol: wiredNode("n1", 2000)})
	allotPart(s, 6000, lease.Whole)
	s.must(Command{SetCap: &SetCap{Feeder: new(site.FeederID), Watts: 5000}})
	s.must(Command{Enrol: wiredNode("n2", 2000)})
	elsewhere := wiredNode("n3", 2000)
	elsewhere.Feeder = 1
	s.must(Command{Enrol: elsewhere})
	if s.Covered(s.Node(2)) || !s.Covered(s.Node(3)) {
		t.Errorf("the newcomer on that feeder is covered: %v; and the one on another: %v", s.Covered(s.Node(2)), s.Covered(s.Node(3)))
	}
	s.must(Command{RemoveNode: &RemoveNode{Node: 3}})
	if reserved := s.Book().Feeders[1].Reserved; reserved != 0 {
		t.Errorf("%v stay reserved after its removal", reserved)
	}
}

func TestALockedOutNodeThatIsStartedAnywayCountsInItsRack(t *testing.T) {
	s := newWiredSite(t, 7000)
	s.must(Command{Down: &Down{Node: 3, LockedOut: true}})
	s.must(Command{Enrol: wiredNode("n4", 2000)})
	s.must(Command{Enrol: wiredNode("n3", 2000)})
	s.has(0, 8000)
}

func TestAPeakThatIsTakenIsCountedEvenIfTheChangeOfModeIsRefused(t *testing.T) {
	for name, c := range map[string]struct {
		busy          bool
		cap, reserved site.Watts
	}{"it has a job": {true, 20_000, 8000}, "the cap has too little room": {false, 9000, 5000}} {
		s := newWiredSite(t, 20_000)
		s.must(Command{SetCap: &SetCap{Watts: c.cap}})
		if c.busy {
			s.must(submission(2))
			s.must(Command{Starts: []Start{{Job: 1, Attempt: 1, Placement: []Piece{{Node: 1, Slots: 0b11}}}}})
		}
		usual, taken := s.Node(1).NodeSpec, intoShadow()
		taken.Regardless = true
		for range 2 {
			if result, _ := s.Apply(&taken); result.Refusal == nil {
				t.Fatalf("%s: the node has changed its mode", name)
			}
		}
		if b, reserved := s.Beneath(curtail.Scope{}), s.Node(1).Reserved(); reserved != c.reserved || b.Floors != 12_000 || b.Surging < 12_000 {
			t.Errorf("%s: %v is reserved, and a curtailment takes the site to draw from %v to %v", name, reserved, b.Floors, b.Surging)
		}
		s.must(Command{Enrol: &usual})
		if floors := s.Beneath(curtail.Scope{}).Floors; floors != 6000 || s.Book().Floors() != 6000 {
			t.Errorf("%s: once it is governed again the floors are %v, and %v in the book", name, floors, s.Book().Floors())
		}
	}
}

// failingNode makes n2's floor of 2 kW a draw of up to 8 kW.
func failingNode() Command {
	spec := wiredNode("n2", 2000)
	spec.OutOfService = 1<<spec.Hardware.Accelerators - 1
	return Command{Enrol: spec}
}

func TestNoFloorRisesPastACapBesideFailedAccelerators(t *testing.T) {
	heavier := wiredNode("n1", 2000)
	heavier.Hardware.Base += 2000
	rises := map[string][]Command{
		"a new node":    {{Enrol: wiredNode("n3", 2000)}},
		"the shadow":    {intoShadow()},
		"a higher base": {{Enrol: heavier, Rebase: true}},
		"an unlock":     {{Enrol: wiredNode("n3", 2000)}, {Down: &Down{Node: 3, LockedOut: true}}, {Unlock: &Unlock{Node: 3}}},
	}
	for name, rise := range rises {
		for bound, feeder := range map[string]*site.FeederID{"the site": nil, "a feeder": new(site.FeederID)} {
			t.Run(name+", "+bound, func(t *testing.T) {
				s, last := wiredSite{New(DefaultLeast), t}, len(rise)-1
				s.must(Command{Enrol: wiredNode("n1", 2000)})
				s.must(failingNode())
				for _, c := range rise[:last] {
					s.must(c)
				}
				s.must(Command{SetCap: &SetCap{Feeder: feeder, Watts: 11_000}})
				s.refuses(rise[last], "since failed accelerators hold")
				s.must(Command{Enrol: wiredNode("n2", 2000)})
				s.must(rise[last])
			})
		}
	}
}

func TestAFloorThatWaitsIsNotCoveredOnceAcceleratorsHaveFailedInItsWay(t *testing.T) {
	noted := func(watts site.Watts) Command {
		return Command{Recounts: []lease.Change{{Step: lease.NoteFailed, Share: watts}}}
	}
	for name, c := range map[string]struct{ fail, mend Command }{
		"by the record":        {failingNode(), Command{Enrol: wiredNode("n2", 2000)}},
		"by the leader's note": {noted(6000), noted(0)},
	} {
		s := wiredSite{New(DefaultLeast), t}
		s.must(Command{Enrol: wiredNode("n1", 2000)})
		s.must(Command{Enrol: wiredNode("n2", 2000)})
		s.must(Command{SetCap: &SetCap{Watts: 11_000}})
		allotPart(s, 7000, 0)
		s.must(intoShadow())
		s.must(c.fail)
		allotPart(s, 0, 0)
		early := s.Covered(s.Node(1))
		s.must(c.mend)
		if early || !s.Covered(s.Node(1)) {
			t.Errorf("%s: it is covered beside them: %v; and once they are mended: %v", name, early, s.Covered(s.Node(1)))
		}
	}
}
