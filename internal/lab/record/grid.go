package record

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"splay/internal/lab/scenario"
)

// forcedFor is for how long a cut of the cap or a loss of power excuses the windows of a grid's limits.
const forcedFor = 5 * time.Second

// judgeGrid checks each of the scenario's grid limits in every window after settling.
func (r *Run) judgeGrid(s *Summary) Promise {
	p, first, forced := Promise{Name: "grid"}, r.settledRow(), r.forced()
	var draws []float64
	for _, row := range r.Power[first:] {
		draws = append(draws, row.DrawW)
	}
	var evidence []string
	for _, stated := range r.Scenario.Site.Grid {
		limit, worst, worstAt := stated.Limit(), 0.0, time.Duration(0)
		for i, measure := range limit.Measures(draws) {
			from := startOf(first + i*limit.Stride())
			if measure > worst && !slices.ContainsFunc(forced, stretch{from, from + limit.Window}.touches) {
				worst, worstAt = measure, from
			}
		}
		s.GridShares = append(s.GridShares, worst/float64(limit.Watts))
		text := fmt.Sprintf("the %s was %v, where the limit is %v", limit.Measure(), watts(worst), limit.Watts)
		evidence = append(evidence, text)
		if worst > float64(limit.Watts) {
			p.breach("from %v, %s", worstAt, text)
		}
	}
	p.Evidence = strings.Join(evidence, "; ")
	return p
}

// forced returns the times at which a cut or lost power may have moved the draw.
func (r *Run) forced() (forced []stretch) {
	capW := r.Scenario.Site.CapW
	for _, step := range r.Scenario.Steps() {
		_, next := r.Scenario.Conditions(step.At)
		do := r.Scenario.Events[step.Event].Do
		if next < capW || (do == scenario.PowerOff || do == scenario.LoseSource) && !step.Undo {
			forced = append(forced, stretch{step.At - Interval + 1, step.At + forcedFor - 1})
		}
		capW = next
	}
	return forced
}
