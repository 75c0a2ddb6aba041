package sim

import (
	"math"
	"testing"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/cluster/controller"
	"splay/internal/cluster/state"
	"splay/internal/lab/scenario"
	"splay/internal/power/wiring"
)

// A hundred like jobs have a period of 3 s, and the meter is half of that late, at which a throttle would lock them.
func TestALateMeterFreesTheOtherLoadsWattsAndLocksNoJobs(t *testing.T) {
	t.Parallel()
	s, err := scenario.Parse([]byte(`{"duration_s": 420, "site": {"cap_w": 800000, "nodes": 50, "accelerators_per_node": 8},
		"jobs": [{"name": "twin", "count": 100, "accelerators": 4, "period_s": 3, "duty": 0.7}]}`))
	if err != nil {
		t.Fatal(err)
	}
	const hard, stated = 660_000, 180_000
	supply := wiring.Supply{Hard: hard, Other: stated, Meter: 5 * time.Second}
	w, err := New(s, Options{Wiring: &state.Wiring{Racks: []state.Rack{{Name: "hall", Nodes: "node-[0-49]", NodePeak: 16_000, Supply: supply}}}})
	if err != nil {
		t.Fatal(err)
	}
	keptAt := func(seconds, otherW float64) site.Watts {
		for w.Now() < scenario.Seconds(seconds) {
			w.RunUntil(w.Now() + 1100*time.Millisecond)
			reading := otherW
			for node := range s.Site.Nodes {
				draw, _ := w.Plant.Node(node).Draw()
				reading += draw
			}
			read := func(c *controller.Controller, now mono.Time, _ func(bool)) { c.ReadMeter(now, "hall", reading, 0) }
			if !math.IsNaN(reading) {
				w.At(w.Now()+1500*time.Millisecond, func() { Call(w, w.Leader(), time.Second, read, func(bool, bool) {}) })
			}
		}
		kept := w.Controller(w.Leader()).State().OtherLoad(0)
		if granted := w.Meter.Granted(); granted+kept > hard || granted+kept < hard*0.9 {
			t.Errorf("at %v the grants are %v beside %v of other load", w.Now(), granted, kept)
		}
		t.Logf("at %v, %v is kept", w.Now(), kept)
		return kept
	}
	if kept := keptAt(300, 80_000); kept < 80_000 || kept > 90_000 {
		t.Errorf("%v is kept for a steady 80 kW", kept)
	}
	if kept := keptAt(315, 130_000); kept < 125_000 {
		t.Errorf("%v is kept 15 s after a rise to 130 kW", kept)
	}
	keptAt(400, 130_000)
	if kept := keptAt(420, math.NaN()); kept != stated {
		t.Errorf("%v is kept for a silent meter", kept)
	}
	run, err := w.Finish()
	if err != nil {
		t.Fatal(err)
	}
	for row, order := range run.Column("r1") {
		// In the first seconds the jobs come up from their floors together, and no reading has counted yet.
		if row >= 200 && order > 3/math.Sqrt(100) {
			t.Fatalf("the jobs' order is %.2f at %d s", order, row/10)
		}
	}
	t.Logf("goodput went from %.4f to %.4f", goodputBetween(run, 15, 25), goodputBetween(run, 240, 300))
}
