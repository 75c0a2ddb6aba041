package state

import (
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/curtail"
)

func TestNoFloorRisesPastALimitDuringARestore(t *testing.T) {
	for name, rise := range map[string]Command{"the shadow": intoShadow(), "a new node": {Enrol: wiredNode("n4", 2000)}} {
		t.Run(name, func(t *testing.T) {
			s := newWiredSite(t, 20_000)
			s.SkipAhead(1, 1)
			if refusal := s.RestoreWiring(1, oneRack("r", 20_000).SetWiring); refusal != nil {
				t.Fatal(refusal)
			}
			s.must(Command{RemoveNode: &RemoveNode{Node: s.NodeByName("n4").ID}})
			for _, node := range []string{"n1", "n2", "n3"} {
				s.must(Command{Enrol: wiredNode(node, 2000)})
			}
			s.must(lower(7000))
			s.refuses(rise, "is held to 7 kW")
			s.must(lower(0))
			s.must(rise)
		})
	}
}

// Four floors and n1's peak come to 14 kW, and the peak of the node that is silent makes that 20 kW.
func TestNoFloorRisesIntoThePeakOfANodeThatHasNotReported(t *testing.T) {
	bounds := map[string]Command{
		"a rack":         lower(15_000),
		"the site's cap": {SetCap: &SetCap{Watts: 15_000}},
		"a feeder's cap": {SetCap: &SetCap{Feeder: new(site.FeederID), Watts: 15_000}},
		"the outage cap": {SetOutageCap: &SetOutageCap{Watts: 15_000}},
		"a curtailment":  curtailTo(15_000, curtail.Scope{}, time.Hour),
	}
	for name, bound := range bounds {
		for silent, heard := range map[string]string{"n3": "n4", "n4": "n3"} { // the backup lacks n4
			t.Run(name+", "+silent, func(t *testing.T) {
				s := newWiredSite(t, 40_000)
				s.SkipAhead(1, 1)
				if refusal := s.RestoreWiring(1, oneRack("r", 40_000).SetWiring); refusal != nil {
					t.Fatal(refusal)
				}
				s.must(Command{Enrol: wiredNode("n2", 2000)})
				s.must(Command{Enrol: wiredNode(heard, 2000)})
				s.must(bound)

				unreported := wiredSite{s.Clone(), t} // here the request is n1's first report, so it can only wait
				for i, c := range []Command{intoShadow(), {Enrol: wiredNode(silent, 2000)}} {
					unreported.must(c)
					for range 3 {
						unreported.confirm()
					}
					if covered := unreported.Covered(unreported.Node(1)); covered != (i == 1) {
						t.Errorf("with %d nodes silent, that its peak is covered is %v", 1-i, covered)
					}
				}

				s.must(Command{Enrol: wiredNode("n1", 2000)})
				s.refuses(intoShadow(), "has not reported since the restore")
				s.must(Command{Enrol: wiredNode(silent, 2000)})
				s.must(intoShadow())
			})
		}
	}
}

func TestARiseWaitsForTheConfirmationOfARestoreWithNoWiring(t *testing.T) {
	s := wiredSite{New(DefaultLeast), t}
	s.must(Command{Enrol: wiredNode("n1", 2000)})
	s.must(Command{SetCap: &SetCap{Watts: 9000}})
	s.SkipAhead(1, 1)
	s.must(Command{Enrol: wiredNode("n1", 2000)})
	s.refuses(intoShadow(), "machines that the backup lacks")
	s.must(Command{ConfirmCap: &ConfirmCap{Watts: 9000}})
	s.must(intoShadow())
}

// The search of limits found this with seed 1396.
func TestNoNewMachineEnrolsWhileARestoreMayLackOthers(t *testing.T) {
	r := newRig(t, 1)
	r = r.restored(r.now, 1)
	r.ok(Command{Enrol: new(r.Node(1).NodeSpec)})
	id := r.ok(Command{Enrol: &NodeSpec{Name: "new", Hardware: hardware}}).Node
	if r.ok(Command{Enrol: &NodeSpec{Name: "new", Hardware: hardware}}); r.Covered(r.Node(id)) {
		t.Error("it is given a floor beside machines that the restore may lack")
	}
	if r.Lacks("new") != nil || r.Book().Floors() != 2*hardware.NodeFloor() {
		t.Error("it may be a forgotten machine, and is not counted")
	}
	if r.ok(Command{ConfirmCap: &ConfirmCap{Watts: r.Book().Ordered()}}); !r.Covered(r.Node(id)) {
		t.Error("it still waits after the confirmation")
	}
}
