package state

import (
	"fmt"
	"reflect"
	"strings"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/curtail"
	"splay/internal/power/wiring"
)

// wiredSite has nodes n1 to n3 in one rack, which lists n4 too. Each has a floor of 2 kW and a peak of 8 kW.
type wiredSite struct {
	*State
	testing.TB
}

func wiredNode(name string, floor site.Watts) *NodeSpec {
	return &NodeSpec{Name: name, Hardware: site.Hardware{Accelerators: 4, Floor: floor / 4, Peak: 2000}}
}

func oneRack(name string, hard site.Watts) Command {
	return Command{SetWiring: &Wiring{Racks: []Rack{{Name: name, Nodes: "n[1-4]", NodePeak: 8192, Supply: wiring.Supply{Hard: hard}}}}}
}

func newWiredSite(t testing.TB, hard site.Watts) wiredSite {
	s := wiredSite{New(DefaultLeast), t}
	for i := range 3 {
		s.must(Command{Enrol: wiredNode(fmt.Sprint("n", i+1), 2000)})
	}
	s.must(oneRack("r", hard))
	s.confirm()
	return s
}

// must carries out a command, and requires a snapshot to give the same slices.
func (s wiredSite) must(c Command) {
	s.Helper()
	if result, _ := s.Apply(&c); result.Refusal != nil {
		s.Fatal(result.Refusal)
	}
	read, err := Decode(s.Encode())
	if err != nil || len(s.outlets) > 0 && (!reflect.DeepEqual(read.outlets, s.outlets) || !reflect.DeepEqual(read.pools, s.pools)) {
		s.Fatalf("a snapshot differs: %v", err)
	}
}

func (s wiredSite) refuses(c Command, why string) {
	s.Helper()
	before := string(s.Encode())
	if result, _ := s.Apply(&c); result.Refusal == nil || !strings.Contains(result.Refusal.Reason, why) || string(s.Encode()) != before {
		s.Errorf("got %v, want %q and no change", result.Refusal, why)
	}
}

func (s wiredSite) confirm(missing ...site.NodeID) {
	s.must(Command{Fit: &Fit{Changed: s.Book().Wiring.Changed, Missing: missing}})
}

func (s wiredSite) has(ceiling, inForce site.Watts) {
	s.Helper()
	if limit, _ := s.Limit("r"); s.Ceiling("n1") != ceiling || limit.InForce != inForce {
		s.Errorf("the ceiling is %v under %+v, want %v with %v in force", s.Ceiling("n1"), limit, ceiling, inForce)
	}
}

func lower(watts site.Watts) Command {
	return Command{LowerLimits: []LimitCap{{Name: "r", Watts: watts}}}
}

func TestALowerLimitWaitsForTheNeighboursOfASilentNode(t *testing.T) {
	s := newWiredSite(t, 24_000)
	s.has(6000, 24_000)
	early := s.Book().Wiring.Changed
	s.must(lower(18_000))
	s.must(Command{Fit: &Fit{Changed: early}})
	s.has(4500, 24_000)
	s.confirm(3)
	s.has(4000, 24_000)
	s.confirm(3)
	s.has(4000, 18_000)
	s.confirm()
	s.has(4500, 18_000)

	s.refuses(oneRack("renamed", 24_000), "is lowered to 18 kW")
	s.refuses(lower(25_000), "over the hard figure")
	s.must(lower(1000))
	s.confirm()
	s.has(0, 6000)
	s.must(lower(0))
	s.has(6000, 24_000)
}

func TestARenamingUndoesNoReportAndNoComingCurtailment(t *testing.T) {
	s := newWiredSite(t, 24_000)
	fedBy := func(name string) Command {
		c := oneRack("r", 24_000)
		c.SetWiring.Limits = []wiring.Limit{{Name: name, Supply: wiring.Supply{Hard: 30_000}}, {Name: "b", Supply: wiring.Supply{Hard: 30_000}}}
		c.SetWiring.Racks[0].Supply.Cords = []wiring.Cord{{To: name}, {To: "b"}}
		return c
	}
	s.must(fedBy("a"))
	s.must(Command{Sources: &Sources{Down: []string{"a"}}})
	s.refuses(fedBy("ups-a"), "is down")
	s.must(Command{Sources: &Sources{Sound: []string{"a"}}})
	s.must(Command{Curtail: &Curtail{Scope: curtail.Scope{Limit: "r"}, Intervals: []Interval{{Watts: 14_000, In: time.Hour}}, Operator: true}})
	s.refuses(oneRack("renamed", 24_000), "has curtailment")
	s.must(Command{EndCurtailment: &EndCurtailment{ID: s.Curtailments()[0].ID, Operator: true}})
	s.must(oneRack("renamed", 24_000))
}

func TestARevokedNodeKeepsItsCeilingUntilItIsRemoved(t *testing.T) {
	s := newWiredSite(t, 24_000)
	s.must(Command{RevokeNode: &RevokeNode{Node: 3}})
	s.must(lower(18_000))
	for range 3 {
		s.confirm()
	}
	s.has(4000, 18_000)
	s.must(Command{RemoveNode: &RemoveNode{Node: 3}})
	s.confirm()
	s.has(4500, 18_000)
}

func TestAFloorOverItsSliceWaitsForRoomOrIsRefused(t *testing.T) {
	s := newWiredSite(t, 13_600)
	s.refuses(oneRack("r", 5999), "come to 6 kW")
	s.refuses(Command{Enrol: wiredNode("n4", 8000)}, "come to 14 kW")
	s.must(Command{Enrol: wiredNode("n4", 7000)})
	early := s.Covered(s.Node(4))
	s.confirm()
	s.has(2200, 13_600)
	if early || !s.Covered(s.Node(4)) {
		t.Errorf("the floor fits before the others have confirmed: %v; and after: %v", early, s.Covered(s.Node(4)))
	}
}

func TestARestoreKnowsNoCeiling(t *testing.T) {
	s := newWiredSite(t, 20_000)
	s.SkipAhead(1, 1)
	if refusal := s.RestoreWiring(1, oneRack("r", 20_000).SetWiring); refusal != nil {
		t.Fatal(refusal)
	}
	s.has(5000, 0)
	s.confirm(3)
	s.confirm(3)
	s.has(4000, 20_000)
}

// largestSite has 125,000 nodes in 10,417 racks, under four more levels with two cords.
func largestSite() (*State, *Wiring) {
	s, w := New(DefaultLeast), &Wiring{}
	limit := func(name, from string, hard site.Watts) {
		overload := site.Surge{Ratio: 1.4, Duration: 10 * time.Second}
		w.Limits = append(w.Limits, wiring.Limit{Name: name, Supply: wiring.Supply{From: from, Hard: hard, Overload: overload}})
	}
	limit("site", "", 800e6)
	for hall := range 20 {
		limit(fmt.Sprint("hall", hall), "site", 41e6)
		for ups := range 4 {
			name := fmt.Sprint("ups", hall, "-", ups)
			limit(name, fmt.Sprint("hall", hall), 11e6)
			w.Survive = append(w.Survive, wiring.Loss{name})
			for bus := range 19 {
				limit(fmt.Sprint(name, "-", bus), name, 0.9e6)
			}
		}
	}
	for rack := range 10_417 {
		hall, bus, first := rack%20, rack/20%19, rack/380%4
		cord := func(ups int) wiring.Cord { return wiring.Cord{To: fmt.Sprint("ups", hall, "-", ups%4, "-", bus)} }
		supply := wiring.Supply{Hard: 80_000, Cords: []wiring.Cord{cord(first), cord(first + 1 + rack/1520%3)}}
		w.Racks = append(w.Racks, Rack{Name: fmt.Sprint("r", rack), Nodes: fmt.Sprintf("r%dn[0-11]", rack), Feeder: site.FeederID(hall), NodePeak: 8000, Supply: supply})
		for node := range 12 {
			spec := wiredNode(fmt.Sprintf("r%dn%d", rack, node), 2000)
			spec.Feeder = site.FeederID(hall)
			s.Apply(&Command{Enrol: spec})
		}
	}
	return s, w
}

func BenchmarkTheLargestWiredSite(b *testing.B) {
	s, w := largestSite()
	for _, c := range []struct {
		name    string
		command Command
	}{
		{"apply", Command{SetWiring: w}},
		{"lower", Command{LowerLimits: []LimitCap{{Name: "hall3", Watts: 30e6}}}},
		{"lose", Command{Sources: &Sources{Down: []string{"ups3-1"}}}},
	} {
		b.Run(c.name, func(b *testing.B) {
			for b.Loop() {
				if result, _ := s.Clone().Apply(&c.command); result.Refusal != nil {
					b.Fatal(result.Refusal)
				}
			}
		})
		s.Apply(&c.command)
	}
}
