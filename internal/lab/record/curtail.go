package record

import (
	"fmt"
	"slices"
	"time"

	"splay/internal/lab/scenario"
)

// rampLead is how long before its ramp a curtailment may begin to bring the draw down.
const rampLead = 5 * time.Second

func (r *Run) curtailed() bool {
	return slices.ContainsFunc(r.Scenario.Events, func(e scenario.Event) bool { return e.Do == scenario.Curtail })
}

// judgeCurtailments holds every instant's draw to each curtailment, with no rating and no excuse.
func (r *Run) judgeCurtailments() Promise {
	p, highest := Promise{Name: "curtail"}, 0.0
	for e, when := range r.events {
		if e.Do != scenario.Curtail {
			continue
		}
		r.everyRow(&p, fmt.Sprintf("a draw over the curtailment to %.0f W", e.CapW), func(i int, row *Row) bool {
			if startOf(i) < when.from || startOf(i+1) > when.to {
				return false
			}
			highest = max(highest, row.PeakW/e.CapW)
			return row.PeakW > e.CapW*(1+rounding)
		})
	}
	p.Evidence = fmt.Sprintf("the draw reached %.2f%% of a curtailment", 100*highest)
	return p
}

// rampAllowances allows each curtailment its depth along its ramp down. An operator's budget allows nothing.
func (r *Run) rampAllowances() (list []allowance) {
	for e, when := range r.events {
		depth := r.Scenario.Site.CapW - e.CapW
		if e.Do != scenario.Curtail || r.Scenario.Site.SwingW > 0 || depth <= 0 {
			continue
		}
		during := stretch{when.from - scenario.Seconds(e.RampS) - rampLead, when.from + recovery}
		list = append(list, allowance{stretch: during, watts: depth, why: changedCap, lowCap: e.CapW})
	}
	return list
}
