package controller

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/genesis"
	"splay/internal/cluster/state"
	"splay/internal/cluster/vouch"
	"splay/internal/power/allocator"
	"splay/internal/power/corridor"
	"splay/internal/power/curtail"
	"splay/internal/power/wire"
	"splay/internal/power/wiring"
)

// sealedAndWired has racks of 12 nodes under four more levels with two cords, and a job on half of the nodes. Its even slices are under the least level.
func sealedAndWired(racks int) genesis.Site {
	g := testSite(12 * racks)
	w := &g.Wiring
	limit := func(name, from string, hard site.Watts) {
		overload := site.Surge{Ratio: 1.4, Duration: 10 * time.Second}
		w.Limits = append(w.Limits, wiring.Limit{Name: name, Supply: wiring.Supply{From: from, Hard: hard, Overload: overload}})
	}
	limit("site", "", 1100e6)
	for hall := range 20 {
		limit(fmt.Sprint("hall", hall), "site", 56e6)
		for ups := range 4 {
			name := fmt.Sprint("ups", hall, "-", ups)
			limit(name, fmt.Sprint("hall", hall), 20e6)
			w.Survive = append(w.Survive, wiring.Loss{name})
			for bus := range 19 {
				limit(fmt.Sprint(name, "-", bus), name, 1.2e6)
			}
		}
	}
	for rack := range racks {
		hall, bus, first := rack%20, rack/20%19, rack/380%4
		cord := func(ups int) wiring.Cord { return wiring.Cord{To: fmt.Sprint("ups", hall, "-", ups%4, "-", bus)} }
		supply := wiring.Supply{Hard: 90_000, Cords: []wiring.Cord{cord(first), cord(first + 1 + rack/1520%3)}}
		feeder, names := site.FeederID(hall*7+bus%7), fmt.Sprintf("n[%d-%d]", 12*rack+1, 12*rack+12)
		w.Racks = append(w.Racks, state.Rack{Name: fmt.Sprint("r", rack), Nodes: names, Feeder: feeder, NodePeak: 16_000, Supply: supply})
		for i := range 12 {
			node := &g.Nodes[12*rack+i]
			node.Feeder, node.Model, node.Hardware.Ballast = feeder, fmt.Sprint("kind", i%2), true
		}
	}
	for i := range 6 * racks {
		g.Jobs = append(g.Jobs, state.Spec{User: fmt.Sprint(i % 1000), Accelerators: 8, Preemptible: true, Model: "kind0"})
	}
	g.Swing = &state.SetSwing{Budget: new(g.Cap / 10), Sealing: new(state.SealAlways)}
	return g
}

// runConfirming runs the cluster while the least draws keep any clearance, and the nodes confirm their slices once a second.
func (c *cluster) runConfirming(d time.Duration) {
	for step := range d / (100 * time.Millisecond) {
		c.run(100 * time.Millisecond)
		m := c.leader()
		if m == nil {
			continue
		}
		for feeder := range site.FeederID(len(m.state.Feeders())) {
			m.Telemetry(c.now, &wire.Telemetry{From: 1, Feeder: feeder, At: m.Time(c.now), Nodes: 1, Corridor: &corridor.Status{Cleared: 1}})
		}
		if step%10 == 0 {
			c.time(stateLoop, func() { m.News(c.now, allocator.News{Fit: &allocator.Fit{Changed: m.state.Book().Wiring.Changed}}) })
		}
	}
}

// BenchmarkLongestWiredTurn runs three controllers with 125,004 sealed nodes under 12,038 limits. Use -benchtime 1x.
func BenchmarkLongestWiredTurn(b *testing.B) {
	c := newCluster(b, 1, sealedAndWired(10_417))
	var raft time.Duration
	turns := map[string]time.Duration{}
	measure := func(name string, trigger func()) {
		c.stopwatch = stopwatch{}
		trigger()
		c.runConfirming(2 * time.Second)
		raft, turns[name] = max(raft, c.longest[raftLoop]), c.longest[stateLoop]
	}
	for b.Loop() {
		measure("raises", func() {
			for changed := uint64(0); c.leader() == nil || changed != c.leader().state.Book().Wiring.Changed; c.runConfirming(2 * time.Second) {
				if m := c.leader(); m != nil {
					changed = m.state.Book().Wiring.Changed
				}
			}
		})
		measure("rack", func() { c.do(state.Command{LowerLimits: []state.LimitCap{{Name: "r9000", Watts: 89_000}}}) })
		measure("cut", func() { c.do(state.Command{LowerLimits: []state.LimitCap{{Name: "hall3", Watts: 40e6}}}) })
		measure("curtailments", func() {
			for rack := range 500 {
				order := &state.Curtail{Scope: curtail.Scope{Limit: fmt.Sprint("r", rack)}, Intervals: []state.Interval{{Watts: 80_000, In: time.Hour}}}
				c.leader().Propose(c.now, &state.Command{Curtail: order}, func(state.Result, error) {})
			}
		})
		measure("takeover", func() { c.leader().Controller = nil })
	}
	if s := c.leader().state; len(s.Division().Raises) < 10_000 || len(s.Curtailments()) < 500 {
		b.Fatalf("there are only %d raises and %d curtailments", len(s.Division().Raises), len(s.Curtailments()))
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(raft.Seconds()*1e3, "ms-raft")
	for name, turn := range turns {
		b.ReportMetric(turn.Seconds()*1e3, "ms-state-"+name)
	}
}

// BenchmarkWiredSubmission applies one submission to the state of that site, under a grid's limit.
func BenchmarkWiredSubmission(b *testing.B) {
	g := sealedAndWired(10_417)
	g.Jobs, g.Swing.Sealed = nil, new(true)
	g.Swing.Limits = []corridor.Limit{{Window: 5 * time.Second, Watts: g.Cap / 10}}
	s, err := genesis.Build(g)
	if err != nil {
		b.Fatal(err)
	}
	for b.Loop() {
		spec := state.Spec{User: "ada", Accelerators: 8, Model: "kind1", Shape: state.Even}
		if result, _ := s.Apply(&state.Command{Submit: &state.Submit{Spec: spec}}); result.Refusal != nil {
			b.Fatal(result.Refusal)
		}
	}
}

// BenchmarkAWiredSiteComesUp times three controllers for 5 s of that site, in which its silent nodes are heard at 1,000 a second. Use -benchtime 1x.
func BenchmarkAWiredSiteComesUp(b *testing.B) {
	g := sealedAndWired(10_417)
	for i := range g.Wiring.Racks { // so that no ceiling needs a raise
		g.Wiring.Racks[i].Supply.Hard = 180_000
	}
	for i := range g.Wiring.Limits {
		g.Wiring.Limits[i].Supply.Hard *= 2
	}
	c := newCluster(b, 1, g)
	c.runConfirming(time.Second)
	var silent []site.NodeID
	for node := range c.leader().state.Nodes(10_000) {
		silent = append(silent, node.ID)
	}
	c.leader().News(c.now, allocator.News{Silent: silent})
	c.run(11 * time.Second)
	for b.Loop() {
		c.stopwatch = stopwatch{}
		comeUp(c, silent[:5000])
	}
	b.ReportMetric(c.longest[stateLoop].Seconds()*1e3, "ms-turn")
}

func comeUp(c *cluster, nodes []site.NodeID) {
	for alive := range slices.Chunk(nodes, 50) {
		c.time(stateLoop, func() { c.leader().News(c.now, allocator.News{Alive: alive}) })
		c.run(50 * time.Millisecond)
	}
}

// BenchmarkTheLeadersSums times what the leader of 125,004 sealed nodes works out at least once a second.
func BenchmarkTheLeadersSums(b *testing.B) {
	g := sealedAndWired(10_417)
	for i := range g.Nodes {
		g.Nodes[i].Witness = true
	}
	s, err := genesis.Build(g)
	if err != nil {
		b.Fatal(err)
	}
	l := &leader{Controller: &Controller{state: s}}
	for node := range s.Nodes(0) {
		l.silence.begin(node, 1)
		l.silence.end(node.ID)
	}
	for name, sum := range map[string]func(){
		"needs":     func() { s.Needs(func(*state.Node) bool { return false }) },
		"witnesses": func() { vouch.Candidates(s, func(site.NodeID) bool { return true }) },
		"silent":    func() { l.silentWithTasks(0) },
		"lost node": func() { l.roomForALostNode(g.Cap/10, s.NarrowestCorridor()) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				sum()
			}
		})
	}
}
