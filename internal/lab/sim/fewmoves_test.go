package sim

import (
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/lab/scenario"
	"splay/internal/power/lease"
)

// A recount calls every node of its feeder. Some accelerator of a large site is always failing, so that must not recount the whole site.
func TestFailedSensorsRecountFewFeedersOfAStandingSite(t *testing.T) {
	t.Parallel()
	const feeders = 48
	w, err := New(parse(t, `{"duration_s": 330, "settle_s": 30, "jobs": [{"name": "a", "count": 60, "accelerators": 8, "period_s": 5, "duty": 0.75}],
		"site": {"cap_w": 720000, "nodes": 480, "accelerators_per_node": 1, "controllers": 3, "feeders": %d, "swing_w": 120000,
			"swing_seal": "on", "limits_from_s": 0.1}}`, feeders), Options{StandFrom: 1})
	if err != nil {
		t.Fatal(err)
	}
	recounts := func() (sum lease.Epoch) {
		for _, page := range w.Controller(w.Leader()).State().Book().Feeders {
			sum += page.Epoch
		}
		return sum
	}
	share := func() site.Watts { return w.Controller(w.Leader()).State().Book().Feeders[3].Share }
	var mostOfFeeder3 []Process
	for node := 30; node < 37; node++ {
		mostOfFeeder3 = append(mostOfFeeder3, NodeProcess(node))
	}
	w.RunUntil(20 * time.Second)
	before, usual, highest := recounts(), share(), share()
	// Sensors break in several ways, drawn at random, and few of those make an accelerator count as failed. So they break twice, and again until one has.
	for at := 20 * time.Second; at < 60*time.Second || highest == usual && at < 300*time.Second; at += 20 * time.Second {
		mend := w.Hit(scenario.BadSensor, mostOfFeeder3...)
		for w.Now() < at+8*time.Second {
			w.RunUntil(w.Now() + 100*time.Millisecond)
			highest = max(highest, share())
		}
		mend()
		w.RunUntil(at + 20*time.Second)
	}
	if highest <= usual {
		t.Errorf("the feeder's share never rose from %v", usual)
	}
	if got := recounts() - before; got > feeders/2 {
		t.Errorf("there were %d recounts among %d feeders", got, feeders)
	}
}
