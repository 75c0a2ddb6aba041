package sim

import (
	"fmt"
	"math"
	"testing"
	"time"

	"splay/test/openbug"
)

const (
	steadyBase, movingBase = "2160", "[1260, 2160]"
	nodeMeters             = `, "node_meter": {"every_ms": 1000, "lag_ms": 500, "error": 0.03}`
	tightBudget            = `, "swing_w": 15e3, "swing_seal": "off"`
	sweepEnds, sweepStarts = `"work_s": [85, 115]`, `"submit_s": 75`
)

// sweepOnBases is a site of nodes with a stated base of 3 kW, on which 64 of 80 jobs start or end.
func sweepOnBases(site, base, sweep, events string) string {
	return fmt.Sprintf(`{"duration_s": 150, "settle_s": 70,
		"site": {"cap_w": 200e3, "nodes": 20, "accelerators_per_node": 8, "node_base_w": 3000 %s},
		"accelerator": {"peak_w": 700, "floor_w": 200, "idle_w": 70}, "actual": {"base_w": %s},
		"jobs": [{"name": "stays", "count": 16, "accelerators": 2, "exchange_w": 175},
			{"name": "sweep", "count": 64, "accelerators": 2, "exchange_w": 175, %s}], "events": [%s]}`, site, base, sweep, events)
}

func TestASwingBudgetAllowsForTheBaseThatGoesWithAJob(t *testing.T) {
	t.Parallel()
	for name, scenario := range map[string]string{
		"jobs end on steady bases":            sweepOnBases(tightBudget, steadyBase, sweepEnds, ""),
		"jobs end":                            sweepOnBases(tightBudget, movingBase, sweepEnds, ""),
		"jobs end, and the leader then dies":  sweepOnBases(tightBudget, movingBase, sweepEnds, `{"at_s": 124, "do": "kill", "target": "leader"}`),
		"jobs start":                          sweepOnBases(tightBudget, movingBase, sweepStarts, ""),
		"meters show a fall of over a budget": sweepOnBases(tightBudget+nodeMeters, "[1100, 2400]", sweepEnds, ""),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			got := judged(t, "%s", scenario)
			if !got.Held() || got.WindowsJudged == 0 {
				t.Errorf("the draw swung by %.0f W: %v", got.SwingW, got.Promises)
			}
		})
	}
}

func TestMetersThatShowSteadyBasesGiveTheRampItsWholeBudget(t *testing.T) {
	t.Parallel()
	blind := judged(t, "%s", sweepOnBases(tightBudget, steadyBase, sweepStarts, ""))
	metered := judged(t, "%s", sweepOnBases(tightBudget+nodeMeters, steadyBase, sweepStarts, ""))
	if !metered.Held() || metered.Goodput < 1.1*blind.Goodput {
		t.Fail()
	}
}

func TestTheSwingThatIsShownHasTheBasesOrSaysThatItLacksThem(t *testing.T) {
	t.Parallel()
	for meters, unmetered := range map[string]int{nodeMeters: 0, "": 20} {
		w := watch(t, "%s", sweepOnBases(meters, "[900, 2400]", sweepEnds, `{"at_s": 128, "do": "kill", "target": "leader"}`))
		w.forbidBallast()
		w.RunUntil(135 * time.Second)
		news := w.site()
		truth := finish(t, w.World).Judge().SwingW
		t.Logf("the swing was %.0f W, and %v was shown", truth, news.Swing)
		if got := news.Feeders[0].Unmetered; got != unmetered {
			t.Errorf("%d nodes are said to have no meter, and %d have none", got, unmetered)
		}
		if unmetered == 0 && math.Abs(float64(news.Swing)-truth) > 0.05*truth {
			t.Error("the meters' part of the swing is not shown")
		}
	}
}

func TestASwingBudgetAllowsForAnyFallOfTheBases(t *testing.T) {
	t.Parallel()
	for name, scenario := range map[string]string{
		"with no meters":           sweepOnBases(tightBudget, "[900, 2400]", sweepEnds, ""),
		"under the default budget": sweepOnBases("", "[900, 2400]", sweepEnds, ""),
		"on a sealed site":         sweepOnBases(`, "swing_w": 15e3, "swing_seal": "on"`, "[900, 2400]", sweepEnds, ""),
		"quicker than the meters":  sweepOnBases(tightBudget+nodeMeters, "[900, 2400]", `"work_s": [85, 88]`, ""),
	} {
		t.Run(name, func(t *testing.T) {
			got := keepsAllButTheSwing(t, scenario)
			openbug.Expect(t, "the bases fall by more than the band can allow for", !got.Held(), "the draw swung by %.0f W", got.SwingW)
		})
	}
}
