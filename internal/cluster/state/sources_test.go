package state

import (
	"slices"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/curtail"
	"splay/internal/power/wiring"
)

// pairedSite has its rack on two sources of 20 kW, each of which may carry half as much again after the other's loss.
func pairedSite(t *testing.T) wiredSite {
	s, c := newWiredSite(t, 40_000), oneRack("r", 40_000)
	source := wiring.Supply{Hard: 20_000, Overload: site.Surge{Ratio: 1.5, Duration: 10 * time.Second}}
	c.SetWiring.Limits = []wiring.Limit{{Name: "a", Supply: source}, {Name: "b", Supply: source}}
	c.SetWiring.Racks[0].Supply.Cords = []wiring.Cord{{To: "a", Weight: 1}, {To: "b", Weight: 1}}
	c.SetWiring.Survive = []wiring.Loss{{"a"}, {"b"}}
	s.must(c)
	s.must(Command{LowerLimits: []LimitCap{{Name: "a", Watts: 12_000}}})
	return s
}

func TestALoweredSourceHasNoOverload(t *testing.T) {
	s := pairedSite(t)
	if firm, sound := s.Tree().Ceiling(0, s.Division().Shares); firm != 3000 || sound != 3000 {
		t.Errorf("a node may have %v, or %v with the reserve", firm, sound)
	}
}

func TestASourceThatIsDownHoldsNoNodeBack(t *testing.T) {
	s := pairedSite(t)
	s.must(Command{Sources: &Sources{Down: []string{"a"}}})
	down := s.Ceiling("n1")
	outlet, _ := s.Outlet(s.Node(1))
	if first := slices.IndexFunc(s.Tree().Pools, func(p wiring.Pool) bool { return p.ID == outlet.Slices[0].Pool }); s.LimitName(PoolCap(first)) != "b" {
		t.Error("the source that is down would be named as holding jobs back")
	}
	s.must(Command{Sources: &Sources{Sound: []string{"a"}}})
	if down != 5000 || s.Ceiling("n1") != 3000 {
		t.Errorf("the ceiling is %v while it is down, and %v once it is back", down, s.Ceiling("n1"))
	}
}

func TestALoadThatAMeterHasShownOutlastsAWiringAndARestore(t *testing.T) {
	s := newWiredSite(t, 20_000)
	s.must(meteredRack(2000))
	s.must(Command{Metered: []Metered{{Name: "r", Stated: 2000, Excess: 3000}}})
	keeps := func(when string, want site.Watts) {
		if kept := s.OtherLoad(0); kept != want {
			t.Errorf("%s %v is kept, want %v", when, kept, want)
		}
	}
	s.must(meteredRack(2100))
	keeps("with a little more stated", 5000)
	s.refuses(oneRack("renamed", 20_000), "has shown 5 kW")
	s.SkipAhead(1, 1)
	if refusal := s.RestoreWiring(1, oneRack("renamed", 40_000).SetWiring); refusal != nil {
		t.Fatal(refusal)
	}
	s.refuses(Command{ConfirmCap: &ConfirmCap{Watts: NoCap}}, "keeps 5 kW for the other load")
	s.must(meteredRack(1000))
	keeps("after a restore", 5000)
	s.must(meteredRack(6000))
	keeps("with more stated than was shown", 6000)
}

func TestNodesWithNoOtherPathStillCountWhenTheirSourceIsReportedDown(t *testing.T) {
	for _, name := range []string{"r", "ups", "intake"} {
		s, c := newWiredSite(t, 40_000), oneRack("r", 40_000)
		c.SetWiring.Limits = []wiring.Limit{{Name: "intake", Supply: wiring.Supply{Hard: 40_000}}, {Name: "ups", Supply: wiring.Supply{Hard: 40_000, From: "intake"}}}
		c.SetWiring.Racks[0].Supply.From = "ups"
		s.must(c)
		s.must(Command{LowerLimits: []LimitCap{{Name: name, Watts: 12_000}}})
		s.must(Command{Sources: &Sources{Down: []string{"ups"}}})
		s.confirm()
		b := s.Beneath(curtail.Scope{Limit: name})
		if ceiling := s.Ceiling("n1"); ceiling != 3000 || b.Floors != 6000 || b.Surging != 12_000 {
			t.Errorf("with %s cut a node may have %v, and it is said to carry from %v to %v", name, ceiling, b.Floors, b.Surging)
		}
	}
}

// mixedSite has n1 and n2 on source a alone, and n3 on a and b. Both hang on an intake. a is cut to 9 kW, and reported down.
func mixedSite(t *testing.T, toB wiring.Cord) wiredSite {
	s, source := newWiredSite(t, 40_000), wiring.Supply{Hard: 40_000, From: "intake"}
	s.must(Command{SetWiring: &Wiring{
		Limits: []wiring.Limit{{Name: "intake", Supply: wiring.Supply{Hard: 40_000}}, {Name: "a", Supply: source}, {Name: "b", Supply: source}},
		Racks: []Rack{
			{Name: "one", Nodes: "n[1-2]", NodePeak: 8192, Supply: wiring.Supply{From: "a"}},
			{Name: "two", Nodes: "n3", NodePeak: 8192, Supply: wiring.Supply{Cords: []wiring.Cord{{To: "a", Weight: 1}, toB}}},
		},
	}})
	s.must(Command{LowerLimits: []LimitCap{{Name: "a", Watts: 9000}}})
	s.must(Command{Sources: &Sources{Down: []string{"a"}}})
	s.confirm()
	return s
}

func TestASourceThatIsDownKeepsItsOrdersWhileAnyNodeRunsOnIt(t *testing.T) {
	for name, toB := range map[string]wiring.Cord{"shared": {To: "b", Weight: 1}, "standby": {To: "b"}} {
		s := mixedSite(t, toB)
		binds := func(when string, floors site.Watts) {
			t.Helper()
			ceiling := s.Ceiling("n1")
			s.confirm()
			if b := s.Beneath(curtail.Scope{Limit: "a"}); ceiling > 4500 || b.Floors != floors || b.Surging != 9000 || s.Borne(s.Node(3), &b, 1000) != 0 {
				t.Errorf("%s: %s a node may have %v, and the source is said to carry from %v to %v", name, when, ceiling, b.Floors, b.Surging)
			}
		}
		binds("at first", 4000)
		s.must(Command{Down: &Down{Node: 1}})
		s.must(Command{Down: &Down{Node: 2}})
		if ceiling := s.Ceiling("n3"); ceiling < 8000 {
			t.Errorf("%s: a source that carries no node holds one to %v", name, ceiling)
		}
		s.must(Command{Enrol: wiredNode("n1", 2000)})
		binds("once one is back", 2000)
	}
}

func TestANodeThatIsOffAndHasNoPathCountsInNoCurtailmentAboveIt(t *testing.T) {
	s := mixedSite(t, wiring.Cord{To: "b", Weight: 1})
	s.must(Command{Down: &Down{Node: 1}})
	s.must(Command{Down: &Down{Node: 3}}) // this one has a path, and so may boot
	if floors := s.Beneath(curtail.Scope{Limit: "intake"}).Floors; floors != 4000 {
		t.Errorf("the floors beneath the intake come to %v", floors)
	}
}

func TestASmallSourceThatIsDownKeepsNothingForTheLossOfAnother(t *testing.T) {
	s, c := newWiredSite(t, 40_000), oneRack("r", 40_000)
	c.SetWiring.Limits = []wiring.Limit{{Name: "a", Supply: wiring.Supply{Hard: 8000}}, {Name: "b", Supply: wiring.Supply{Hard: 20_000}}}
	c.SetWiring.Racks[0].Supply.Cords = []wiring.Cord{{To: "a", Weight: 1}, {To: "b", Weight: 1}}
	c.SetWiring.Survive = []wiring.Loss{{"a"}, {"b"}}
	s.must(c)
	ceiling := func(report Sources) site.Watts {
		s.must(Command{Sources: &report})
		if s.SparingDue() {
			s.must(Command{SpareDarkLimits: &SpareDarkLimits{}})
		}
		return s.Ceiling("n1")
	}
	// The four nodes get twice what a has, since it may still carry half of their load.
	got := []site.Watts{ceiling(Sources{Down: []string{"a"}}), ceiling(Sources{Sound: []string{"a"}}), ceiling(Sources{Down: []string{"b"}})}
	if want := []site.Watts{4000, 2000, 2000}; !slices.Equal(got, want) {
		t.Errorf("with a down, neither and b, the ceilings are %v, want %v", got, want)
	}
}
