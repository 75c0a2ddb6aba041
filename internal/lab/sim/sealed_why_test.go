package sim

import (
	"strings"
	"testing"
	"time"
)

// Each rack leaves an accelerator 1,300 W. The old job has that much, and the new one must climb to it through the corridor.
func TestASealedSiteBlamesARackOnlyOnceTheCorridorHasReachedIt(t *testing.T) {
	t.Parallel()
	w := watch(t, `{"duration_s": 300, "settle_s": 25,
		"site": {"cap_w": 128000, "nodes": 8, "accelerators_per_node": 8, "swing_w": 24000, "swing_seal": "on", "wiring": [{"name": "rack", "nodes": 4, "hard_w": 41600}]},
		"jobs": [{"name": "new", "count": 1, "accelerators": 32, "period_s": 4, "submit_s": 25}, {"name": "old", "count": 4, "accelerators": 8, "period_s": [2, 5]}]}`)
	w.RunUntil(70 * time.Second)
	if job := w.job(0); job.Report.Limit > 1200 || !strings.Contains(job.Why, "swing budget") {
		t.Errorf("in the first minute its limit is %v, and it is %s", job.Report.Limit, job.Why)
	}
	var binding int
	for _, rack := range w.Controller(w.Leader()).WiringNews().Bindings {
		if rack.Part > 0 {
			binding++
		}
	}
	if binding > 1 {
		t.Errorf("in the first minute %d racks are said to hold jobs back", binding)
	}
	w.RunUntil(300 * time.Second)
	if job := w.job(0); !strings.Contains(job.Why, "rack") {
		t.Errorf("in the end its limit is %v, and it is %s", job.Report.Limit, job.Why)
	}
}
