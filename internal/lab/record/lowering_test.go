package record

import (
	"fmt"
	"strings"
	"testing"

	"splay/internal/base/site"
	"splay/internal/lab/scenario"
)

func granting(from int, watts func(row int) site.Watts) func(*Run) {
	return func(r *Run) {
		for i := from; i < len(r.Power); i++ {
			r.Power[i].GrantedW = min(r.Power[i].GrantedW, watts(i))
		}
	}
}

func flat(watts site.Watts) func(int) site.Watts { return func(int) site.Watts { return watts } }

func TestCurtailmentsAndOtherLoadAreJudged(t *testing.T) {
	type changes = []func(*Run)
	ramped := event(scenario.Event{AtS: 50, Do: scenario.Curtail, CapW: 24000, RampS: 60, NoticeS: 20})
	onRamp := func(i int) site.Watts { return site.Watts(max(30000-10*(i-500), 24000)) }
	metered := func(r *Run) { r.Scenario.Site.Meter = &scenario.Meter{MostW: 8000, OtherW: 2000} }
	load := event(scenario.Event{AtS: 50, Do: scenario.AddLoad, LoadW: 3000})
	silent := event(scenario.Event{AtS: 40, Do: scenario.BadMeter, Fault: scenario.Silent})
	for name, c := range map[string]struct {
		changes changes
		breach  string
	}{
		"on the ramp":             {changes{ramped, granting(500, onRamp)}, ""},
		"a row behind it":         {changes{ramped, granting(500, func(i int) site.Watts { return onRamp(i - 1) })}, "grants over a curtailment"},
		"a fault is no excuse":    {changes{ramped, event(fault(scenario.Kill, scenario.Leader, 0)), granting(600, onRamp)}, "grants over a curtailment"},
		"nor is a rating":         {changes{ramped, rated, granting(500, onRamp), drawing(1500, 1501, 24100)}, "draw over a curtailment"},
		"with no notice":          {changes{event(scenario.Event{AtS: 50, Do: scenario.Curtail, CapW: 24000}), granting(521, flat(24000))}, ""},
		"under the floors":        {changes{event(scenario.Event{AtS: 50, Do: scenario.Curtail, CapW: 1}), granting(521, flat(9600))}, ""},
		"over the floors":         {changes{event(scenario.Event{AtS: 50, Do: scenario.Curtail, CapW: 1}), granting(521, flat(9601))}, "grants over a curtailment"},
		"a swing that it excuses": {changes{ramped, granting(500, onRamp), swingLimit(1000), func(r *Run) { r.Power[800].DrawW += 3000 }}, ""},
		"a swing long after it":   {changes{ramped, granting(500, onRamp), swingLimit(1000), func(r *Run) { r.Power[1990].DrawW += 3000 }}, "where the operator set"},
		"other load":              {changes{metered, granting(0, flat(28000))}, ""},
		"other load ignored":      {changes{metered, granting(0, flat(28200))}, "other load over the cap"},
		"a rise followed":         {changes{metered, load, granting(0, flat(28000)), granting(650, flat(25000))}, ""},
		"a rise followed late":    {changes{metered, load, granting(0, flat(28000)), granting(670, flat(25000))}, "other load over the cap"},
		"a silence noticed":       {changes{metered, load, silent, granting(0, flat(28000)), granting(850, flat(22000))}, ""},
		"a silence missed":        {changes{metered, load, silent, granting(0, flat(28000))}, "other load over the cap"},
	} {
		r := sound(t)
		for _, change := range c.changes {
			change(r)
		}
		var breaches []string
		for _, promise := range r.Judge().Promises {
			breaches = append(breaches, promise.Breaches...)
		}
		if got := fmt.Sprint(breaches); !strings.Contains(got, c.breach) || c.breach == "" && len(breaches) > 0 {
			t.Errorf("%s: %s, want %q", name, got, c.breach)
		}
	}
}
