package state

import (
	"bytes"
	"strings"
	"testing"

	"splay/internal/base/site"
	"splay/internal/power/bounds"
	"splay/internal/power/curtail"
)

// Three nodes have floors of 6 kW. Each bound in turn leaves 1 kW above those, and a fourth node asks for 2 kW.
func TestEveryKindOfBoundRefusesARiseInItsOwnWords(t *testing.T) {
	feeder := site.FeederID(0)
	for words, order := range map[string]Command{
		"7 kW is under 8 kW":                {SetCap: &SetCap{Watts: 7000}},
		"on feeder 0, 7 kW is under 8 kW":   {SetCap: &SetCap{Watts: 7000, Feeder: &feeder}},
		"its outage cap is 7 kW":            {SetOutageCap: &SetOutageCap{Watts: 7000}},
		"is held to 7 kW":                   lower(7000),
		"curtailment 1 holds r to 7 kW, wh": {Curtail: &Curtail{Scope: curtail.Scope{Limit: "r"}, Intervals: []Interval{{Watts: 7000}}}},
	} {
		t.Run(words, func(t *testing.T) {
			s := newWiredSite(t, 24_000)
			s.must(order)
			spec := wiredNode("n4", 2000)
			spec.Hardware.Idle = spec.Hardware.Floor // so that it leaves nothing undrawn
			for node := range s.Nodes(0) {
				next := *node
				next.Hardware = spec.Hardware
				s.putNode(node, &next)
			}
			s.refuses(Command{Enrol: spec}, words)
			spec.Hardware.Floor, spec.Hardware.Idle = 250, 250
			s.must(Command{Enrol: spec})
		})
	}
}

func TestRoomUnderIsTheRowsRoom(t *testing.T) {
	s, feeder := newWiredSite(t, 24_000), site.FeederID(0)
	for _, order := range []Command{{SetCap: &SetCap{Watts: 20_000}}, {SetCap: &SetCap{Watts: 15_000, Feeder: &feeder}}, lower(9000),
		{Curb: &Curb{Lowered: []Lowered{{Watts: 12_000}, {Scope: curtail.OnFeeder(0), Watts: 11_000}}}}} {
		s.must(order)
		for _, limit := range s.CapsOver(s.Node(1)) {
			if short, full := s.RoomUnder(limit, bounds.ToAdmit), s.Bound(limit).Room(bounds.ToAdmit); short != full {
				t.Errorf("cap %d has room for %v, and its row for %v", limit, short, full)
			}
		}
	}
}

func TestARowIsInForceOnceItsNodesHaveConfirmedItAndNotAfterARestore(t *testing.T) {
	s := newWiredSite(t, 24_000)
	rack, _ := s.Tree().Find("r")
	s.must(Command{SetCap: &SetCap{Watts: 20_000}})
	s.must(Command{SetOutageCap: &SetOutageCap{Watts: 10_000}})
	s.must(lower(12_000))
	if row := s.LimitBound(rack); row.InForce() || row.Kept() != 24_000 || row.Room(bounds.ForJobs) != 6000 {
		t.Errorf("before the nodes confirm it, the rack keeps %v and has room for %v", row.Kept(), row.Room(bounds.ForJobs))
	}
	s.confirm()
	rows := func() bounds.Table { return bounds.Table{s.Bound(WholeSite), s.OutageBound(), s.LimitBound(rack)} }
	for _, row := range rows() {
		if !row.InForce() {
			t.Errorf("the %v of %v keeps only %v", row.Kind, row.Ordered, row.Kept())
		}
	}
	s.SkipAhead(1e9, 1)
	for _, row := range rows() {
		if row.InForce() {
			t.Errorf("the %v is in force although no machine has reported since a restore", row.Kind)
		}
	}
}

func TestAControllerThatReadsASnapshotJudgesAnEmptiedFeederAsTheOthersDo(t *testing.T) {
	s, feeder := wiredSite{New(DefaultLeast), t}, site.FeederID(1)
	s.must(Command{Enrol: wiredNode("stays", 2000)})
	spec := wiredNode("leaves", 2000)
	spec.Feeder = feeder
	s.must(Command{Enrol: spec})
	s.must(Command{SetCap: &SetCap{Watts: 2500, Feeder: &feeder}})
	s.must(Command{RemoveNode: &RemoveNode{Node: s.NodeByName("leaves").ID}})

	restarted := must(Decode(s.Encode()))
	spec.OutOfService = 1
	enrol := Command{Enrol: spec}
	result, _ := s.Apply(&enrol)
	if result.Refusal == nil || !strings.Contains(result.Refusal.Reason, "failed accelerators hold") {
		t.Fatalf("the feeder has no room for the failed accelerator, and the refusal is %v", result.Refusal)
	}
	if other, _ := restarted.Apply(&enrol); !bytes.Equal(s.Encode(), restarted.Encode()) {
		t.Errorf("one controller refused the node, and the one that had restarted answered %+v", other)
	}
}

func TestControllersThatDisagreeOnAnEmptiedFeederAgreeOnceUpgraded(t *testing.T) {
	s := wiredSite{New(DefaultLeast), t}
	s.SetVersion(V4)
	spec := wiredNode("leaves", 2000)
	spec.Feeder = 1
	s.must(Command{Enrol: spec})
	s.must(Command{RemoveNode: &RemoveNode{Node: 1}})
	restarted := must(Decode(s.Encode()))
	s.must(Command{Upgrade: V5})
	restarted.Apply(&Command{Upgrade: V5})
	if len(s.Feeders()) != len(restarted.Feeders()) {
		t.Errorf("one has sums for %d feeders, and the other for %d", len(s.Feeders()), len(restarted.Feeders()))
	}
}
