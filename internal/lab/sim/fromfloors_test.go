package sim

import (
	"cmp"
	"testing"
	"time"

	"splay/internal/cluster/state"
	"splay/internal/lab/record"
)

// afterAnOutageAtTheFloors runs a site whose outage cap leaves its nodes no allocation. Its network is back at 55 s.
func afterAnOutageAtTheFloors(t *testing.T, site string) *record.Run {
	t.Helper()
	s := parse(t, `{"duration_s": 240, "settle_s": 40, "site": {"cap_w": 192000, "nodes": 12, "accelerators_per_node": 8 %s},
		"jobs": [{"name": "a", "count": 48, "accelerators": 2}],
		"events": [{"at_s": 45, "do": "set_network", "loss": 1, "for_s": 10}]}`, site)
	w, err := New(s, Options{})
	if err != nil {
		t.Fatal(err)
	}
	w.Propose(state.Command{SetOutageCap: &state.SetOutageCap{Watts: s.Floors()}}, func(state.Result) {})
	return finish(t, w)
}

// widestFrom returns the widest swing of the minutes that begin on a whole second, from an instant on.
func widestFrom(run *record.Run, from time.Duration) (widest float64) {
	for ; from+time.Minute <= run.Scenario.Duration(); from += time.Second {
		widest = max(widest, run.Swing(from, from+time.Minute))
	}
	return widest
}

func TestPowerReturnsFromTheFloorsWithinTheSwing(t *testing.T) {
	t.Parallel()
	for name, site := range map[string]string{
		"3 U on two feeders":   `, "feeders": 2`,
		"an operator's budget": `, "swing_w": 45000`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			run := afterAnOutageAtTheFloors(t, site)
			got := run.Judge()
			budget := cmp.Or(run.Scenario.Site.SwingW, 3*got.UnitW)
			before, during, after := run.Power[440].Work, run.Power[540].Work, run.Power[len(run.Power)-1].Work
			swing := widestFrom(run, 50*time.Second)
			if !got.Held() || swing >= budget {
				t.Errorf("the draw swung by %.0f W, and the budget is %.0f W; broke %v", swing, budget, got.Broken())
			}
			if during > 0.7*before || after < 0.85*before {
				t.Errorf("the work was %.1f before the outage, %.1f during it, and %.1f three minutes after", before, during, after)
			}
		})
	}
}

func TestNodesThatLostPowerAreFilledAgainByAnOperatorsBudget(t *testing.T) {
	t.Parallel()
	run, err := Run(t.Context(), parse(t, `{"duration_s": 190, "settle_s": 40,
		"site": {"cap_w": 320000, "nodes": 20, "accelerators_per_node": 8, "swing_w": 80000},
		"jobs": [{"name": "a", "count": 80, "accelerators": 2}],
		"events": [{"at_s": 40, "do": "power_off", "target": "feeder:0", "for_s": 20}]}`), Options{})
	if err != nil {
		t.Fatal(err)
	}
	// No scheduler can pace what the nodes draw as they boot.
	swing, before, after := widestFrom(run, 60*time.Second), run.Power[390].Work, run.Power[len(run.Power)-1].Work
	t.Logf("the draw swung by %.0f W; work of %.1f before and %.1f after", swing, before, after)
	if swing >= 80000 || after < 0.6*before {
		t.Fail()
	}
}

// Every agent starts beside running jobs, on a node that has no allocation.
func TestPowerReturnsWithinTheSwing(t *testing.T) {
	t.Parallel()
	run, err := Run(t.Context(), parse(t, `{"duration_s": 70, "settle_s": 1, %s,
		"jobs": [{"name": "a", "count": 80, "accelerators": 2}]}`, twentyNodes), Options{Cold: true})
	if err != nil {
		t.Fatal(err)
	}
	if got := run.Judge(); !got.Held() || got.RawSwingUnits >= 3 {
		t.Errorf("the draw swung by %.2f U, and broke %v", got.RawSwingUnits, got.Broken())
	}
}

// A short outage leaves the allocator its old band, and after a long one each job used to have its peak for a moment.
func TestGentleJobsRiseFromTheirFloorsWithinTheSwing(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ jobs, seconds int }{{6, 6}, {24, 6}, {6, 30}} {
		s := parse(t, `{"duration_s": 150, "settle_s": 48, "site": {"cap_w": 192000, "nodes": 12, "accelerators_per_node": 8},
			"jobs": [{"name": "a", "count": %d, "accelerators": 4, "exchange_w": 1850}],
			"events": [{"at_s": 45, "do": "set_network", "loss": 1, "for_s": %d}]}`, c.jobs, c.seconds)
		w, err := New(s, Options{})
		if err != nil {
			t.Fatal(err)
		}
		w.Propose(state.Command{SetOutageCap: &state.SetOutageCap{Watts: s.Floors()}}, func(state.Result) {})
		if got := finish(t, w).Judge(); got.RawSwingUnits >= 3 {
			t.Errorf("%+v: the draw swung by %.2f U", c, got.RawSwingUnits)
		}
	}
}

// No scheduler can pace what the nodes draw as they boot, so this begins after that.
func TestNodesThatLostPowerAreFilledAgainWithinTheSwing(t *testing.T) {
	keepsThreeU(t, map[string]string{"the whole site": `{"duration_s": 125, "settle_s": 61, ` + twentyNodes + `,
		"jobs": [{"name": "a", "count": 80, "accelerators": 2}], "events": [{"at_s": 40, "do": "power_off", "target": "feeder:0", "for_s": 20}]}`})
}

// The floor hides both phases of these jobs from their new agents, so the budget is at first only 4 kW.
func TestNewAgentsFindTheSwingsThatTheFloorHides(t *testing.T) {
	t.Parallel()
	for exchange, least := range map[int]float64{1200: 100_000, 1850: 20_000} {
		run, err := Run(t.Context(), parse(t, `{"duration_s": 480, "settle_s": 1, "site": {"cap_w": 192000, "nodes": 12, "accelerators_per_node": 8},
			"jobs": [{"name": "a", "count": 24, "accelerators": 4, "exchange_w": %d}]}`, exchange), Options{Cold: true})
		if err != nil {
			t.Fatal(err)
		}
		got, rise := run.Judge(), run.Power[len(run.Power)-1].DrawW-run.Power[10].DrawW
		if !got.Held() || got.RawSwingUnits >= 3 || rise < least {
			t.Errorf("with exchanges of %d W the draw rose by %.0f W in eight minutes: %v", exchange, rise, got.Promises)
		}
	}
}
