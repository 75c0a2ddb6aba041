package record

import (
	"strings"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/lab/plant"
	"splay/internal/lab/scenario"
)

// wired has 16 nodes with floors of 1 kW on 2 feeders. Above the floors a rack has room for 2 kW, a bus for 3, a row for 5 and the feed for 9.
const wired = `{"duration_s": 20, "jobs": [], "accelerator": {"floor_w": 1000, "peak_w": 4000},
	"site": {"cap_w": 64000, "nodes": 16, "accelerators_per_node": 1, "feeders": 2, "wiring": [
		{"name": "feed", "nodes": 16, "hard_w": 25000}, {"name": "row", "nodes": 8, "hard_w": 13000},
		{"name": "bus", "nodes": 4, "hard_w": 7000}, {"name": "rack", "nodes": 2, "hard_w": 4000, "surge": {"ratio": 1.25, "seconds": 1}}]},
	"events": [{"at_s": 5, "do": "move_node", "node": 0, "limit": "rack-1"}, {"at_s": 10, "do": "set_limit", "limit": "rack-7", "cap_w": 3000}]}`

func TestEachLevelOfTheWiringIsJudged(t *testing.T) {
	type watts = map[int]site.Watts // by node
	for _, c := range []struct {
		breach      string
		atS         float64
		held, drawn watts
		drawnFor    time.Duration
		neverKept   bool
	}{
		{atS: 1, held: watts{0: 2000, 2: 1000, 4: 2000, 8: 2000, 12: 2000}},
		{breach: "grants over the cap of a rack", atS: 1, held: watts{0: 1000, 1: 1001}},
		{breach: "grants over the cap of a bus", atS: 1, held: watts{0: 2000, 2: 1001}},
		{breach: "grants over the cap of a row", atS: 1, held: watts{0: 2000, 2: 1000, 4: 2000, 6: 1}},
		{breach: "grants over the cap of a feed", atS: 1, held: watts{0: 2000, 2: 1000, 4: 2000, 8: 2000, 12: 2000, 14: 1}},

		// Node 0 moves to the rack of nodes 2 and 3 from 5 s, which is in force from 6 s.
		{atS: 5.2, held: watts{0: 1000, 2: 2000}},
		{breach: "grants over the cap of a rack", atS: 5.2, held: watts{2: 2001}},
		{breach: "grants over the cap of a bus", atS: 5.2, held: watts{0: 3001}},
		{breach: "grants over the cap of a rack", atS: 5.8, held: watts{0: 500, 2: 501}},
		{atS: 7, held: watts{0: 500, 2: 500, 1: 2000}},

		{atS: 10.2, held: watts{15: 2000}},
		{breach: "grants over the cap of a rack", atS: 10.8, held: watts{15: 1001}},
		{breach: "at 10s was not in force", neverKept: true},

		{atS: 1, drawn: watts{0: 5000}, drawnFor: time.Second},
		{breach: "draw over what a rack may carry", atS: 1, drawn: watts{0: 5001}, drawnFor: ms},
		{breach: "a rack's debt over its surge rating", atS: 1, drawn: watts{0: 5000}, drawnFor: 1010 * ms},
		{breach: "draw over what a bus may carry", atS: 1, drawn: watts{0: 4000, 2: 3001}, drawnFor: ms},
	} {
		s, err := scenario.Parse([]byte(wired))
		if err != nil {
			t.Fatal(err)
		}
		m, at := NewMeter(s, nil), scenario.Seconds(c.atS)
		if m.Rewired(6 * time.Second); !c.neverKept {
			m.Rewired(11 * time.Second)
		}
		rise, fall := plant.Flow{At: at}, plant.Flow{At: at + c.drawnFor}
		for node := range s.Site.Nodes {
			m.Hold(at, node, c.held[node], at+400*ms)
			rise.Feeders = append(rise.Feeders, plant.FeederStep{Feeder: s.Circuit(node), Watts: float64(c.drawn[node])})
			fall.Feeders = append(fall.Feeders, plant.FeederStep{Feeder: s.Circuit(node), Watts: -float64(c.drawn[node])})
		}
		m.Flow(&rise)
		m.Flow(&fall)
		run, _ := m.Finish()
		var p Promise
		run.judgeLimits(&p)
		if got := strings.Join(p.Breaches, "; "); !strings.Contains(got, c.breach) || len(p.Breaches) > min(len(c.breach), 1) {
			t.Errorf("%+v: got %q", c, got)
		}
	}
}
