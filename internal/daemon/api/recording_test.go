package api

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/controller"
	"splay/internal/cluster/state"
	"splay/internal/daemon/history"
	"splay/internal/power/telemetry"
	"splay/internal/power/wire"
	"splay/internal/power/wiring"
)

func atTenth(n int) site.Time { return site.Time(time.Hour + time.Duration(n)*telemetry.Interval) }

// twoRacks has a node of 8 kW in each, beneath one limit.
func twoRacks(t *testing.T) *state.State {
	s := state.New(state.DefaultLeast)
	wired := &state.Wiring{Limits: []wiring.Limit{{Name: "feed", Supply: wiring.Supply{Hard: 12_000, Surge: site.Surge{Ratio: 1.25, Duration: 10 * time.Second}}}}}
	var commands []state.Command
	for _, name := range []string{"n1", "n2"} {
		commands = append(commands, state.Command{Enrol: &state.NodeSpec{Name: name, Hardware: site.Hardware{Accelerators: 4, Floor: 500, Peak: 2000}}})
		wired.Racks = append(wired.Racks, state.Rack{Name: "r" + name, Nodes: name, NodePeak: 8000, Supply: wiring.Supply{From: "feed"}})
	}
	for _, command := range append(commands, state.Command{SetWiring: wired}) {
		if result, _ := s.Apply(&command); result.Refusal != nil {
			t.Fatal(result.Refusal)
		}
	}
	return s
}

func TestRacksAreAddedInstantByInstantAndNoOldSampleStands(t *testing.T) {
	s := twoRacks(t)
	var past timeline
	var racks rackSamples
	past.note(atTenth(0), s)
	racks.take(atTenth(0), s, nil)
	report := func(node site.NodeID, draws ...site.Watts) controller.RackReport {
		made := controller.RackReport{Racks: []wire.RackLoad{{Node: node}}}
		for i, draw := range draws {
			made.Surveyed = append(made.Surveyed, atTenth(1+i))
			made.Racks[0].Samples = append(made.Racks[0].Samples, wire.RackSample{Nodes: 1, Draw: 1000*draw + 100, Unused: 100})
		}
		return made
	}
	racks.take(atTenth(20), s, []controller.RackReport{report(1, 8, 2, 8, 2, 2, 2, 2), report(2, 2, 8, 8, 2)})
	var got [][2]site.Watts
	racks.addUp(atTenth(7), &past, takeCensus(s), func(_ site.Time, instants ...[]history.Load) {
		for _, loads := range instants {
			got = append(got, [2]site.Watts{loads[0].Draw - loads[0].Unused, loads[0].Unheard})
		}
	})
	if want := [][2]site.Watts{{10_000}, {10_000}, {16_000}, {4000}, {4000}, {4000}, {2000, 8000}}; !slices.Equal(got, want) {
		t.Errorf("the limit's draws, with what was unheard, are %v and not %v", got, want)
	}
}

func TestALateReadingMeetsTheCapOfItsTimeAndALoweredLimitHasNoRating(t *testing.T) {
	var past timeline
	for i, watts := range []site.Watts{12_000, 12_000, 9000} {
		s := twoRacks(t)
		feed, _ := s.Tree().Find("feed")
		s.Division().InForce[feed], s.Division().Shares[feed].Cap = watts, watts
		past.note(atTenth(10*i), s)
	}
	before, after := past.at(atTenth(5)).limit("feed"), past.at(atTenth(20)).limit("feed")
	if before.InForce != 12_000 || !before.Surge.Rated() || after != (history.Cap{InForce: 9000, Ordered: 9000}) {
		t.Errorf("the cap was %+v, and then %+v", before, after)
	}
}

func TestTheSitesSampleHasNeitherACorrectionNorAnAssumedDraw(t *testing.T) {
	s, heard := twoRacks(t), telemetry.New()
	heard.Record(atTenth(1), &wire.Telemetry{At: atTenth(1), Nodes: 2, Draw: 10_000, Correction: -300, Unread: wire.Unread{Nodes: 1, Assumed: 1000, Peak: 2000}})
	if got := sampleOf(s, boundsOf(s), takeCensus(s), heard.Instant()).Feeders[0]; got.Draw != 9300 || got.Unheard != 2000 || got.Silent != 1 {
		t.Errorf("it records %+v", got)
	}
}

// BenchmarkAddingUpASecondOfRacks is what the leader spends on 12,000 racks beneath 100 limits, before it tallies them.
func BenchmarkAddingUpASecondOfRacks(b *testing.B) {
	s, wired := state.New(state.DefaultLeast), &state.Wiring{}
	for i := range 100 {
		wired.Limits = append(wired.Limits, wiring.Limit{Name: fmt.Sprint("ups", i), Supply: wiring.Supply{Hard: 5e6}})
	}
	for i := range 12_000 {
		wired.Racks = append(wired.Racks, state.Rack{
			Name: fmt.Sprint("r", i), Nodes: fmt.Sprint("n", i), NodePeak: 50_000, Supply: wiring.Supply{Hard: 40_000, From: fmt.Sprint("ups", i%100)},
		})
	}
	if result, _ := s.Apply(&state.Command{SetWiring: wired}); result.Refusal != nil {
		b.Fatal(result.Refusal)
	}
	var past timeline
	var racks rackSamples
	past.note(atTenth(0), s)
	racks.take(atTenth(0), s, nil)
	for i := range 20 * len(wired.Racks) {
		racks.waiting[i/20] = append(racks.waiting[i/20], rackSample{atTenth(i % 20), telemetry.Heard{Nodes: 1, Draw: 30_000}})
	}
	counted := takeCensus(s)
	for b.Loop() {
		racks.added = atTenth(0)
		racks.addUp(atTenth(10), &past, counted, func(site.Time, ...[]history.Load) {})
	}
}

func TestSilentNodesCountForNoMoreThanTheHeardOnesLeave(t *testing.T) {
	var feeder expected
	for _, accelerators := range []int{8, 1, 1, 1} {
		var node state.Node
		node.Hardware = site.Hardware{Accelerators: accelerators, Peak: 1000}
		feeder.add(&node)
	}
	// The heard node may be a small one, so the large one and two others may be silent.
	if got := feeder.load(telemetry.Heard{Nodes: 1, Draw: 900}).Unheard; got != 10_000 {
		t.Errorf("the silent nodes may draw %v, of a feeder's 11 kW", got)
	}
}
