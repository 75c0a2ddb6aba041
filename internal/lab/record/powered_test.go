package record

import (
	"fmt"
	"slices"
	"testing"

	"splay/internal/lab/scenario"
)

// Four nodes have floors of 4.8 kW each. An accelerator needs 400 W more, or 1,400 W if it is protected.
// In each case a waiting job is a breach under the figure given, and is none under a watt less.
func TestAWaitIsABreachJustWhenTheWattsAreSureToBeThere(t *testing.T) {
	const (
		capped  = `"cap_w": %d`
		feeders = `"cap_w": 64000, "feeders": 2, "feeder_cap_w": %d`
		racks   = `"cap_w": 64000, "wiring": [{"name": "rack", "nodes": 2, "hard_w": %d}]`
		sources = `"cap_w": 64000, "sources": {"count": 2, "hard_w": %d}`

		plain, protected, even = `"accelerators": 4`, `"accelerators": 2, "protected": true`, `"accelerators": 8, "even": true`
	)
	for name, c := range map[string]struct {
		site             string
		watts            int
		running, waiting string
	}{
		"beside a protected job":            {capped, 19200 + 2*1400 + 4*400, protected, plain},
		"for a protected job":               {capped, 19200 + 4*400 + 2*1400, plain, protected},
		"for a protected job, on feeders":   {feeders, 9600 + 3*1400, plain, protected},
		"in racks":                          {racks, 9600 + 4*400, plain, plain},
		"in racks, beside a protected job":  {racks, 9600 + 6*400, protected, plain},
		"in racks, for a whole node":        {racks, 9600 + 8*400, plain, even},
		"in racks, for two protected jobs":  {racks, 9600 + 2*1400, protected, protected},
		"on sources, of which one may fail": {sources, 19200 + 8*400, plain, plain},
	} {
		for _, watts := range []int{c.watts, c.watts - 1} {
			s, err := scenario.Parse(fmt.Appendf(nil, `{"duration_s": 180, "site": {%s, "nodes": 4, "accelerators_per_node": 8},
				"jobs": [{"name": "running", "count": 1, %s}, {"name": "waiting", "count": 1, "submit_s": 5, %s}]}`, fmt.Sprintf(c.site, watts), c.running, c.waiting))
			if err != nil {
				t.Fatal(err)
			}
			r := &Run{Scenario: s, Power: slices.Repeat([]Row{{DrawW: 10000, CapW: 20000}}, 1800)}
			for _, job := range s.Jobs() {
				r.Jobs = append(r.Jobs, Job{Job: &job, State: Queued, Acked: job.Submit, Started: Never, Ended: Never})
			}
			r.Jobs[0].State, r.Jobs[0].Started, r.Jobs[0].Nodes = Running, 0, 1
			if breach := r.idleWithQueue(); breach != (watts == c.watts) {
				t.Errorf("%s, under %d W, the verdict of a breach is %t", name, watts, breach)
			}
		}
	}
}
