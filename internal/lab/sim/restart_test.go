package sim

import (
	"testing"
	"time"

	"splay/internal/lab/scenario"
)

// The site is sealed and its queue is full. The giant's spare has a preemptible job when the node dies.
func TestAGiantIsTrainingAgainInSecondsWhileTheFeedStandsStill(t *testing.T) {
	run, err := Run(t.Context(), parse(t, `{"duration_s": 250, "settle_s": 70,
		"site": {"cap_w": 112000, "nodes": 14, "accelerators_per_node": 4, "node_base_w": 2400, "swing_w": 40000, "swing_seal": "on"},
		"accelerator": {"floor_w": 654, "idle_w": 200},
		"jobs": [{"name": "giant", "count": 1, "accelerators": 40, "period_s": 5, "duty": 0.75, "even": true, "retries": 3, "spares": 1, "setup_s": 10, "checkpoint_s": 5},
			{"name": "waiting", "count": 10, "accelerators": 4, "even": true, "submit_s": 5},
			{"name": "filler", "count": 1, "accelerators": 4, "even": true, "preemptible": true, "submit_s": 20}],
		"events": [{"at_s": 100, "do": "crash", "group": "giant"}, {"at_s": 180, "do": "lose_node", "group": "giant"}]}`), Options{})
	if err != nil {
		t.Fatal(err)
	}
	got := run.Judge()
	crash, death := got.RestartS[scenario.Crash], got.RestartS[scenario.LoseNode]
	if !got.Held() || crash == 0 || crash > 5 || death == 0 || death > 15 {
		t.Errorf("broke %v; %v", got.Broken(), got.Failures)
	}
	if filler := run.Jobs[len(run.Jobs)-1].Attempts; len(filler) != 1 || filler[0].Ended < 180*time.Second {
		t.Errorf("the job on the spare had the attempts %+v", filler)
	}
}

// The site is still rising to its level, so the corridor has next to no room when a rank crashes.
func TestAGiantThatCrashesDuringARiseKeepsItsPlaceInTheCorridor(t *testing.T) {
	for _, at := range []int{66, 72} {
		run, err := Run(t.Context(), parse(t, `{"duration_s": %d, "settle_s": 60,
			"site": {"cap_w": 1080000, "nodes": 135, "accelerators_per_node": 4, "node_base_w": 2400, "feeders": 5,
				"swing_w": 180000, "grid": [{"window_s": 5, "swing_w": 108000}], "limits_from_s": 0.1},
			"accelerator": {"floor_w": 654, "idle_w": 200, "actuation_ms": 230, "overshoot": 0.05},
			"jobs": [{"name": "giant", "count": 1, "accelerators": 480, "period_s": 4, "duty": 0.75, "even": true, "retries": 3},
				{"name": "small", "count": 11, "accelerators": 4, "even": true}],
			"events": [{"at_s": %d, "do": "crash", "group": "giant"}]}`, at+10, at), Options{StandFrom: 50})
		if err != nil {
			t.Fatal(err)
		}
		got := run.Judge()
		if took := got.RestartS[scenario.Crash]; !got.Held() || took == 0 || took > 1.5 {
			t.Errorf("with a crash at %d s, it broke %v; %v", at, got.Broken(), got.Failures)
		}
	}
}
