package record

import (
	"slices"
	"strings"
	"testing"
	"time"

	"splay/internal/lab/scenario"
)

func TestAQueueThatStandsStillIsSeen(t *testing.T) {
	const resident, small = 0, 2
	for name, c := range map[string]struct {
		change func(*Run)
		seen   bool
	}{
		"for an hour":          {func(*Run) {}, true},
		"until a late start":   {func(r *Run) { r.Jobs[small].Started = 27 * time.Minute }, true},
		"until an early start": {func(r *Run) { r.Jobs[small].Started = 25 * time.Minute }, false},
		"with a late arrival":  {func(r *Run) { r.Jobs[small].Acked = 40 * time.Minute }, false},
		"with none that fits":  {func(r *Run) { r.Jobs[small].Group.Accelerators = 17 }, false},
		"with little free":     {func(r *Run) { r.Jobs[resident].Group.Accelerators = 25 }, false},
		"for want of watts":    {func(r *Run) { r.from(0, func(row *Row) { row.DrawW = 60000 }) }, false},
		"during a fault":       {event(scenario.Event{Do: scenario.Kill, Target: scenario.Target{Kind: scenario.Leader}}), false},
		"with empty nodes":     {func(r *Run) { r.Jobs[small].Group.Even = true }, true},
		"with a sure hole":     {func(r *Run) { r.Jobs[small].Group.Even, r.Jobs[resident].Nodes = true, 4 }, true},
		"with only holes": {func(r *Run) {
			r.Jobs[small].Group.Even, r.Jobs[resident].Nodes, r.Jobs[resident].Group.Accelerators = true, 4, 20
		}, false},
		"after a long wait": {func(r *Run) { r.Jobs[resident].Started = 20 * time.Minute }, false},
	} {
		s, err := scenario.Parse([]byte(`{"duration_s": 3600, "site": {"cap_w": 64000, "nodes": 4, "accelerators_per_node": 8},
			"jobs": [{"name": "resident", "count": 1, "accelerators": 16}, {"name": "large", "count": 1, "accelerators": 24, "submit_s": 30},
				{"name": "small", "count": 1, "accelerators": 4, "submit_s": 60}]}`))
		if err != nil {
			t.Fatal(err)
		}
		r := &Run{Scenario: s, Power: slices.Repeat([]Row{{DrawW: 30000, CapW: 64000}}, 36000)}
		for _, job := range s.Jobs() {
			r.Jobs = append(r.Jobs, Job{Job: &job, Acked: job.Submit, Started: Never, Ended: Never})
		}
		r.Jobs[resident].Started, r.Jobs[resident].Nodes = 0, 2
		c.change(r)
		var p Promise
		if r.judgeStandstills(&p); (len(p.Breaches) > 0) != c.seen || c.seen && !strings.Contains(p.Breaches[0], "first job-3") {
			t.Errorf("%s: got %q", name, p.Breaches)
		}
	}
}
