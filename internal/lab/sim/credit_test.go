package sim

import (
	"cmp"
	"slices"
	"testing"

	"splay/internal/lab/record"
)

func TestElectionsGiveNoJobItsCreditForDelaysBack(t *testing.T) {
	t.Parallel()
	run, err := Run(t.Context(), parse(t, `{"duration_s": 130, "settle_s": 60, "site": {"cap_w": 384000, "nodes": 24, "accelerators_per_node": 8},
		"jobs": [{"name": "sweep", "count": 24, "accelerators": 8, "period_s": 2, "duty": 0.7, "jitter": 0.005, "start": "locked",
			"long_pause": {"every": 8, "seconds": 3}}],
		"events": [{"at_s": 30, "do": "kill", "target": "leader", "for_s": 3}, {"at_s": 60, "do": "kill", "target": "leader", "for_s": 3},
			{"at_s": 90, "do": "kill", "target": "leader", "for_s": 3}]}`), Options{})
	if err != nil {
		t.Fatal(err)
	}
	slower := func(a, b record.Job) int { return cmp.Compare(a.ProgressS, b.ProgressS) }
	const most = 3*2 + 0.02*130 // three cycles, and 2% of the time
	if lost := slices.MaxFunc(run.Jobs, slower).ProgressS - slices.MinFunc(run.Jobs, slower).ProgressS; lost > most {
		t.Errorf("a job lost %.1f s, where the bound is %.1f s", lost, most)
	}
	if got := run.Judge(); !got.Held() {
		t.Error(got.Promises)
	}
}
