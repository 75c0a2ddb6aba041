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
	supply := wiring.Supply{Hard: hard, Other: stated, OtherLeast: 1, Meter: 5 * time.Second}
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

// Four idle nodes each draw 1 kW of a stated base of 3 kW, and 10 kW of other load is stated.
func TestAMeterFreesOnlyWhatIsSureToBeFree(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ otherLeast, drawn, least, most site.Watts }{
		"idle bases are no fall of the other load": {1, 10_000, 10_000, 10_000},
		"a fall that they cannot explain is freed": {1, 2000, 2000, 8000},
		"nothing is freed without other_least":     {0, 2000, 10_000, 10_000},
	} {
		s := parse(t, `{"duration_s": 200, "site": {"cap_w": 60000, "nodes": 4, "accelerators_per_node": 8, "node_base_w": 3000},
			"accelerator": {"peak_w": 700, "floor_w": 200, "idle_w": 70}, "actual": {"base_w": [1000, 3000]},
			"jobs": [{"name": "late", "count": 1, "accelerators": 1, "submit_s": 195}]}`)
		supply := wiring.Supply{Hard: 40_000, Other: 10_000, OtherLeast: c.otherLeast, Meter: 2 * time.Second}
		w, err := New(s, Options{Wiring: &state.Wiring{Racks: []state.Rack{{Name: "hall", Nodes: "node-[0-3]", NodePeak: 9000, Supply: supply}}}})
		if err != nil {
			t.Fatal(err)
		}
		for second := range 190 {
			w.RunUntil(time.Duration(second+2) * time.Second)
			reading := float64(c.drawn) + float64(second%5)
			for node := range s.Site.Nodes {
				draw, _ := w.Plant.Node(node).Draw()
				reading += draw
			}
			read := func(c *controller.Controller, now mono.Time, _ func(bool)) { c.ReadMeter(now, "hall", reading, 0) }
			Call(w, w.Leader(), time.Second, read, func(bool, bool) {})
		}
		if kept := w.Controller(w.Leader()).State().OtherLoad(0); kept < c.least || kept > c.most {
			t.Errorf("%s: %v is kept, want %v to %v", name, kept, c.least, c.most)
		}
	}
}

// The nodes draw 1 kW of a stated base of 3 kW while they are idle. The other load is 20 kW over what is stated from 20 s on.
func TestAMeterKeepsMoreThanIsStatedOnlyWhileThatLoadIsThere(t *testing.T) {
	t.Parallel()
	const idle, ending = `"submit_s": 295`, `"work_s": 60`
	for name, c := range map[string]struct {
		jobs                string
		goesAt              int
		stated, least, most site.Watts
	}{
		"it goes beside idle nodes":                     {idle, 80, 10_000, 10_000, 10_000},
		"the meter then reads under their stated bases": {idle, 80, 1000, 1000, 1000},
		"it stays, and the jobs end":                    {ending, 300, 10_000, 28_000, 40_000},
	} {
		s := parse(t, `{"duration_s": 300, "site": {"cap_w": 60000, "swing_w": 1e6, "nodes": 4, "accelerators_per_node": 8, "node_base_w": 3000},
			"accelerator": {"peak_w": 700, "floor_w": 200, "idle_w": 70}, "actual": {"base_w": [1000, 3000]},
			"jobs": [{"name": "a", "count": 4, "accelerators": 8, "duty": 0.99, %s}]}`, c.jobs)
		supply := wiring.Supply{Hard: 80_000, Other: c.stated, Meter: 2 * time.Second}
		w, err := New(s, Options{Wiring: &state.Wiring{Racks: []state.Rack{{Name: "hall", Nodes: "node-[0-3]", NodePeak: 9000, Supply: supply}}}})
		if err != nil {
			t.Fatal(err)
		}
		var kept, highest site.Watts
		for second := range 290 {
			w.RunUntil(time.Duration(second+2) * time.Second)
			reading := float64(c.stated) + float64(second%5)
			if second >= 20 && second < c.goesAt {
				reading += 20_000
			}
			for node := range s.Site.Nodes {
				draw, _ := w.Plant.Node(node).Draw()
				reading += draw
			}
			read := func(c *controller.Controller, now mono.Time, _ func(bool)) { c.ReadMeter(now, "hall", reading, 0) }
			Call(w, w.Leader(), time.Second, read, func(bool, bool) {})
			kept = w.Controller(w.Leader()).State().OtherLoad(0)
			highest = max(highest, kept)
		}
		if kept < c.least || kept > c.most || highest < c.stated+10_000 {
			t.Errorf("%s: %v is kept, after up to %v; want %v to %v", name, kept, highest, c.least, c.most)
		}
	}
}
