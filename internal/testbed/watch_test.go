package testbed

import (
	"testing"
	"time"

	"splay/internal/liveplant"
	"splay/internal/plant"
	"splay/internal/record"
	"splay/internal/scenario"
	"splay/internal/site"
)

type recorder struct{ *record.Meter }

func (recorder) Floor(time.Duration, int, bool) {}

// A node on one machine hands 1,000 W to a node on another, whose readings come first.
func TestMergerForgivesOnlyTheClocksError(t *testing.T) {
	const ms = time.Millisecond
	s, err := scenario.Parse([]byte(`{"duration_s": 0.1, "site": {"cap_w": 9000, "nodes": 2, "accelerators_per_node": 1}, "jobs": []}`))
	if err != nil {
		t.Fatal(err)
	}
	for overlap, want := range map[time.Duration]site.Watts{ms: 1000, 3 * ms: 2000} {
		meter := record.NewMeter(s, nil)
		m := newMerger(recorder{meter}, []*remote{{count: 1}, {count: 1}, {}}, 2)
		m.sources[0].doubt, m.sources[1].doubt, m.sources[1].shift = ms, ms, -time.Second
		m.add(1, &liveplant.Readout{
			Through: 1200 * ms, Flows: []plant.Flow{{At: time.Second, DrawW: 300}},
			Holds: []liveplant.Hold{{At: 1050*ms - overlap, Expiry: 1500 * ms, Node: 1, Watts: 1000}},
		})
		m.add(0, &liveplant.Readout{
			Through: 200 * ms, Flows: []plant.Flow{{DrawW: 500}},
			Holds: []liveplant.Hold{{Expiry: 400 * ms, Watts: 1000}, {At: 50 * ms, Expiry: 400 * ms}},
		})
		run, err := meter.Finish()
		if err != nil {
			t.Fatal(err)
		}
		if row := run.Power[0]; row.GrantedW-s.Floors() != want || row.PeakW != 800 {
			t.Errorf("an overlap of %v: granted %v above the floors and drew %v, want %v and 800", overlap, row.GrantedW-s.Floors(), row.PeakW, want)
		}
	}
}
