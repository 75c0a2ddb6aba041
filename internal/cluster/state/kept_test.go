package state

import (
	"slices"
	"testing"

	"splay/internal/base/site"
)

func TestSilentNodesCanLeaveAListedMachineNoRoom(t *testing.T) {
	s := newWiredSite(t, 16_000)
	s.must(Command{Enrol: wiredNode("n4", 2000)})
	fifth := oneRack("r", 16_000)
	fifth.SetWiring.Racks[0].Nodes = "n[1-5]"
	s.must(fifth)
	if s.confirm(1, 2, 3, 4); s.CrowdsListed("") == nil {
		t.Error("four silent nodes have the whole rack, and are said to leave room")
	}
	if s.confirm(4); s.CrowdsListed("") != nil {
		t.Error("one silent node is said to leave no room")
	}
}

func TestALimitThatLeavesAListedMachineNoRoomIsNotShownAsInForce(t *testing.T) {
	s := newWiredSite(t, 16_000)
	s.must(Command{Enrol: wiredNode("n4", 2000)})
	fifth := oneRack("r", 16_000)
	fifth.SetWiring.Racks[0].Nodes = "n[1-5]"
	s.must(fifth)
	rack, _ := s.Tree().Find("r")
	s.confirm(1, 2, 3, 4)
	if s.confirm(1, 2, 3, 4); s.LimitsInForce()[rack] != 0 {
		t.Errorf("four silent nodes have the whole rack, and it is in force at %v", s.LimitsInForce()[rack])
	}
	if s.confirm(4); s.LimitsInForce()[rack] != 16_000 {
		t.Errorf("beside one silent node it is in force at %v", s.LimitsInForce()[rack])
	}
}

func TestASilenceDoesNotEndKeptCeilings(t *testing.T) {
	s := newWiredSite(t, 16_000)
	s.must(Command{Enrol: wiredNode("n4", 2000)})
	s.must(Command{SetOutageCap: &SetOutageCap{Watts: 16_000}})
	s.State.raise(Newest)
	s.head.Contract.Sealed = true
	fifth := oneRack("r", 16_000)
	fifth.SetWiring.Racks[0].Nodes = "n[1-5]"
	s.must(fifth)
	stepWithout := func(silent ...site.NodeID) {
		for range 30 {
			s.confirm(silent...)
			if way := s.Reslice(nil, func(id site.NodeID) bool { return slices.Contains(silent, id) }); way != nil {
				s.must(Command{SetRaises: way.Step(0.02)})
			}
		}
	}
	if stepWithout(1, 2, 3, 4); !s.MakesRoom() {
		t.Error("room is said to be made, although no ceiling has fallen")
	}
	if stepWithout(4); s.MakesRoom() {
		t.Error("one dead node keeps the listed machine waiting")
	}
}
