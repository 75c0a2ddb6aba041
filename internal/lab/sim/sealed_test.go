package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/lab/record"
	"splay/internal/power/corridor"
)

// giantSite has 128 accelerators, and a budget of a sixth of its cap.
const giantSite = `"cap_w": 192000, "nodes": 16, "accelerators_per_node": 8, "feeders": 2, "swing_w": 32000`

const (
	oneGiant  = `{"name": "a", "count": 1, "accelerators": 112, "period_s": 5, "duty": 0.75}, {"name": "small", "count": 8, "accelerators": 2}`
	twoGiants = `{"name": "a", "count": 1, "accelerators": 56, "period_s": 5, "duty": 0.75}, {"name": "b", "count": 1, "accelerators": 56, "period_s": 3.7, "duty": 0.75},
		{"name": "small", "count": 8, "accelerators": 2}`
)

// verdict returns the leader's word on the site's limits.
func verdict(w *World) corridor.Verdict {
	c := w.Controller(w.Leader())
	if c == nil {
		return corridor.Verdict{}
	}
	news, _ := c.SiteNews()
	return news.Corridor.Judge(c.State().Limits())
}

// runSealed runs a scenario, and checks the leader's word against the true draw: in no minute that ends while it says
// guaranteed may the draw have passed the budget. It returns the seconds at which it said so.
func runSealed(t *testing.T, format string, values ...any) (run *record.Run, guaranteed map[int]bool) {
	t.Helper()
	s := parse(t, format, values...)
	w, err := New(s, Options{})
	if err != nil {
		t.Fatal(err)
	}
	guaranteed = map[int]bool{}
	for second := 1; second < int(s.DurationS); second++ {
		w.RunUntil(time.Duration(second) * time.Second)
		guaranteed[second] = verdict(w).Guaranteed
	}
	if run, err = w.Finish(); err != nil {
		t.Fatal(err)
	}
	for second, sure := range guaranteed {
		// What the leader knows is up to a second old.
		from, to := time.Duration(second-60)*time.Second, time.Duration(second-1)*time.Second
		if sure && run.Swing(from, to) >= s.Site.SwingW {
			t.Fatalf("at %d s the swing is said to be guaranteed, and is %.0f W", second, run.Swing(from, to))
		}
	}
	return run, guaranteed
}

func TestASealedSiteKeepsItsBudgetWhateverHappens(t *testing.T) {
	t.Parallel()
	const life = `{"name": "a", "count": 1, "accelerators": 112, "period_s": 5, "work_s": 75, "long_pause": {"every": 9, "seconds": 8, "draw_w": 350}},
		{"name": "next", "count": 1, "accelerators": 112, "submit_s": 120}`
	for name, c := range map[string]struct {
		jobs, events string
		goodput      float64
	}{
		"a giant stalls, ends and is replaced":        {life, `{"at_s": 70, "do": "stall", "for_s": 8}`, 0.55},
		"the leader dies as a giant ends":             {life, `{"at_s": 88, "do": "kill", "target": "leader", "for_s": 10}`, 0.55},
		"agents restart while idle accelerators burn": {life, `{"at_s": 100, "do": "kill", "target": "nodes:16", "for_s": 3}`, 0.3},
		"agents freeze while idle accelerators burn": {life, `{"at_s": 92, "do": "pause", "target": "nodes:16", "for_s": 20},
			{"at_s": 95, "do": "kill", "target": "leader", "for_s": 10}`, 0.3},
		"the controllers are down": {twoGiants, `{"at_s": 95, "do": "kill", "target": "controllers:2", "for_s": 20}`, 0.93},
		"a giant stalls in an outage": {oneGiant, `{"at_s": 95, "do": "set_network", "loss": 1, "for_s": 20},
			{"at_s": 100, "do": "stall", "for_s": 5}`, 0.88},
		"a feeder is cut off": {twoGiants, `{"at_s": 95, "do": "isolate", "target": "feeder:0", "for_s": 20},
			{"at_s": 100, "do": "kill", "target": "leader", "for_s": 10}`, 0.93},
		"the agents restart": {twoGiants, `{"at_s": 95, "do": "kill", "target": "nodes:16", "for_s": 3}, {"at_s": 100, "do": "stall", "for_s": 6},
			{"at_s": 101, "do": "kill", "target": "nodes:16", "for_s": 3}`, 0.88},
		"the agents freeze":     {twoGiants, `{"at_s": 95, "do": "pause", "target": "nodes:12", "for_s": 10}`, 0.93},
		"the sensors go wrong":  {twoGiants, `{"at_s": 95, "do": "bad_sensor", "target": "nodes:12", "for_s": 30}`, 0.93},
		"the network is slow":   {twoGiants, `{"at_s": 95, "do": "set_network", "delay_ms": 120, "jitter_ms": 80, "for_s": 30}`, 0.93},
		"the cap is raised":     {oneGiant, `{"at_s": 60, "do": "set_cap", "cap_w": 256000}`, 0.95},
		"giants fall into step": {twoGiants, `{"at_s": 95, "do": "lock", "group": "a"}, {"at_s": 95, "do": "lock", "group": "b"}`, 0.93},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			run, guaranteed := runSealed(t, `{"duration_s": 170, "settle_s": 30, "site": {%s}, "jobs": [%s], "events": [%s]}`, giantSite, c.jobs, c.events)
			if got := run.Judge(); !got.Held() || got.SwingW >= 32000 || got.Goodput < c.goodput {
				t.Errorf("a swing of %.0f W, goodput of %.3f, and %v", got.SwingW, got.Goodput, got.Broken())
			}
			if guaranteed[70] || !guaranteed[87] {
				t.Errorf("sealed at 20 s, it is guaranteed at 70 s: %v, and at 87 s: %v", guaranteed[70], guaranteed[87])
			}
		})
	}
}

func TestTheGuaranteeOutlastsALeaderAndNotACutOrLostPower(t *testing.T) {
	t.Parallel()
	for event, lost := range map[string]bool{
		`"do": "kill", "target": "leader", "for_s": 5`:       false,
		`"do": "set_cap", "cap_w": 130000`:                   true,
		`"do": "power_off", "target": "nodes:6", "for_s": 2`: true,
		`"do": "reset_limits", "target": "nodes:16"`:         true,
	} {
		t.Run(event, func(t *testing.T) {
			t.Parallel()
			run, guaranteed := runSealed(t, `{"duration_s": 170, "settle_s": 30, "site": {%s}, "jobs": [%s], "events": [{"at_s": 90, %s}]}`, giantSite, oneGiant, event)
			if got := run.Judge(); !got.Held() {
				t.Error(got.Broken())
			}
			if guaranteed[105] == lost || !guaranteed[168] {
				t.Errorf("it is guaranteed after 15 s: %v, and after 78 s: %v", guaranteed[105], guaranteed[168])
			}
		})
	}
}

func TestASealedSiteKeepsAGridsLimits(t *testing.T) {
	t.Parallel()
	const scenario = `{"duration_s": 100, "settle_s": 30, "jobs": [%s], "events": [{"at_s": 60, "do": "stall", "for_s": 4}],
		"site": {%s, "swing_seal": %q, "grid": [{"window_s": 5, "swing_w": 19000}, {"window_s": 20, "from_hz": 0.2, "to_hz": 0.5, "amplitude_w": 5700}]}}`
	if got := judged(t, scenario, twoGiants, giantSite, "auto"); !got.Held() || len(got.GridShares) != 2 || got.Goodput < 0.88 {
		t.Error(got.Promises)
	}
	if got := judged(t, strings.Replace(scenario, "19000", "9000", 1), twoGiants, giantSite, "off"); got.Held() || got.GridShares[0] <= 1 {
		t.Errorf("with feedback alone the verdict finds no breach: %v", got.GridShares)
	}
	noBallast := `{"accelerator": {"ballast": false}, ` + scenario[1:]
	if got := judged(t, noBallast, twoGiants, giantSite, "off"); got.Held() || got.GridShares[0] <= 1 || got.GridShares[1] <= 1 {
		t.Errorf("with no ballast either the verdict does not find both breaches: %v", got.GridShares)
	}
}

// Each case's site follows the last digit of the budget.
func TestWhichSitesAreSealed(t *testing.T) {
	t.Parallel()
	const small = `{"name": "small", "count": 120, "accelerators": 1%s}`
	for name, c := range map[string]struct {
		site, jobs string
		want       corridor.Keeping
	}{
		"giants":                    {`}`, oneGiant, corridor.Sealed},
		"a giant in the queue":      {`}`, fmt.Sprintf(small, "") + `, {"name": "a", "count": 1, "accelerators": 100, "submit_s": 5}`, corridor.Sealed},
		"quick jobs":                {`}`, fmt.Sprintf(small, `, "period_s": 0.6`), corridor.Sealed},
		"small jobs":                {`}`, fmt.Sprintf(small, ""), corridor.NoGiants},
		"small jobs, on demand":     {`, "swing_seal": "on"}`, fmt.Sprintf(small, ""), corridor.Sealed},
		"a budget too wide to pass": {`0}`, oneGiant, corridor.NoGiants},
		"turned off":                {`, "swing_seal": "off"}`, oneGiant, corridor.TurnedOff},
		"no ballast":                {`}, "accelerator": {"ballast": false}`, oneGiant, corridor.NoBallast},
		"too much overshoot":        {`}, "accelerator": {"overshoot": 0.25}`, oneGiant, corridor.TooNarrow},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, err := New(parse(t, `{"duration_s": 15, "site": {%s%s, "jobs": [%s]}`, giantSite, c.site, c.jobs), Options{})
			if err != nil {
				t.Fatal(err)
			}
			w.RunUntil(14 * time.Second)
			leader := w.Controller(w.Leader())
			if news, _ := leader.SiteNews(); news.Corridor.Keeping != c.want || leader.State().Contract().Sealed != (c.want == corridor.Sealed) {
				t.Errorf("it is kept in way %d, not %d", news.Corridor.Keeping, c.want)
			}
		})
	}
}

func TestASweepSealsASiteOnlyWhereThatIsCheap(t *testing.T) {
	t.Parallel()
	for jobs, want := range map[string]bool{
		`"period_s": 1.5, "compute_w": 1400, "exchange_w": 1000`: true,
		`"compute_w": 1400, "exchange_w": 1000`:                  false, // they are not alike
		`"period_s": 1.5, "compute_w": 1400`:                     false, // they would burn 13%
		`"period_s": 1.5, "exchange_w": 1200`:                    false, // they would be slowed
	} {
		w := begin(t, 40, `{"duration_s": 41, "site": {"cap_w": 96000, "nodes": 8, "accelerators_per_node": 8, "swing_w": 16000},
			"jobs": [{"name": "small", "count": 32, "accelerators": 2, %s}]}`, jobs)
		if sealed := w.Controller(w.Leader()).State().Contract().Sealed; sealed != want {
			t.Errorf("with %s it is sealed: %v", jobs, sealed)
		}
	}
}

func TestAGiantClimbsOntoAnEmptySiteWithinTheBudget(t *testing.T) {
	t.Parallel()
	w, err := New(parse(t, `{"duration_s": 480, "site": {%s}, "jobs": [{"name": "a", "count": 1, "accelerators": 128, "submit_s": 3}]}`, giantSite), Options{})
	if err != nil {
		t.Fatal(err)
	}
	w.RunUntil(30 * time.Second)
	if why := w.Controller(w.Leader()).JobNews(w.JobID(0)).Why; !strings.Contains(why, "corridor to rise") {
		t.Errorf("while its accelerators warm: %q", why)
	}
	run, err := w.Finish()
	if err != nil {
		t.Fatal(err)
	}
	got, last := run.Judge(), run.Power[len(run.Power)-50:]
	if top := run.Swing(0, 480*time.Second) + 128*300; !got.Held() || top < 0.97*192000 || last[0].Work == 0 {
		t.Errorf("the draw came to %.0f W, and %v", top, got.Promises)
	}
}

func TestASiteIsSealedAndUnsealedWithNoStep(t *testing.T) {
	t.Parallel()
	for _, capW := range []int{96000, 128000} {
		t.Run(fmt.Sprint(capW), func(t *testing.T) {
			t.Parallel()
			w, err := New(parse(t, `{"duration_s": 300, "settle_s": 40, "site": {"cap_w": %d, "nodes": 8, "accelerators_per_node": 8, "swing_w": 20000},
				"jobs": [{"name": "small", "count": 64, "accelerators": 1}]}`, capW), Options{})
			if err != nil {
				t.Fatal(err)
			}
			seal := func(sealing state.Sealing) {
				w.Propose(state.Command{SetSwing: &state.SetSwing{Sealing: &sealing}}, func(state.Result) {})
			}
			w.RunUntil(60 * time.Second)
			seal(state.SealAlways)
			if w.RunUntil(130 * time.Second); !verdict(w).Guaranteed {
				t.Errorf("sealed on demand: %+v", verdict(w))
			}
			seal(state.SealNever)
			if w.RunUntil(132 * time.Second); verdict(w).Guaranteed || w.Controller(w.Leader()).State().Contract().Sealed {
				t.Error("it is still sealed")
			}
			run, err := w.Finish()
			if err != nil {
				t.Fatal(err)
			}
			burnt := func(rows []record.Row) (joules float64) {
				for _, row := range rows {
					joules += row.BallastW * record.Interval.Seconds()
				}
				return joules
			}
			if got, sealed, last := run.Judge(), burnt(run.Power[1200:1300]), burnt(run.Power[2900:]); !got.Held() || last > 0.7*sealed {
				t.Errorf("it burnt %.0f J in its last 10 s sealed, and %.0f J at the end, and %v", sealed, last, got.Promises)
			}
		})
	}
}

func TestTwoGiantsBurnOnlyWhatTheCorridorsWidthLeaves(t *testing.T) {
	t.Parallel()
	// The width lets each accelerator rest at 1,260 W, so 12.6% of the draw is ballast. At the cap's limit of 1,500 W, the goodput is 0.947.
	got := judged(t, `{"duration_s": 130, "settle_s": 60, "site": {"cap_w": 768000, "nodes": 32, "accelerators_per_node": 16, "swing_w": 128000},
		"jobs": [{"name": "a", "count": 1, "accelerators": 256, "period_s": 5, "duty": 0.75}, {"name": "b", "count": 1, "accelerators": 256, "period_s": 3.7, "duty": 0.75}]}`)
	if !got.Held() || got.BallastShare > 0.126 || got.Goodput < 0.945 {
		t.Fail()
	}
}

const twins = `{"duration_s": 150, "settle_s": %d, "site": {"cap_w": 384000, "nodes": 16, "accelerators_per_node": 16, "swing_w": 64000},
	"jobs": [{"name": "a", "count": 2, "accelerators": 128, "period_s": 4, "duty": 0.75, "start": "locked"}], "events": [%s]}`

func TestTwinGiantsInStepBurnNoMoreThanAnyTwo(t *testing.T) {
	t.Parallel()
	if got := judged(t, twins, 90, ""); !got.Held() || got.BallastShare > 0.126 || got.Goodput < 0.945 {
		t.Fail()
	}
}

func TestTwinGiantsLeaveTheGuaranteeStanding(t *testing.T) {
	t.Parallel()
	_, guaranteed := runSealed(t, twins, 60, "")
	for second := 90; second < 150; second++ {
		if !guaranteed[second] {
			t.Fatalf("there is none at %d s", second)
		}
	}
}

func TestTheSealCanBeTurnedOffAtAnyPointOfTheGiantsCycle(t *testing.T) {
	t.Parallel()
	for second := 110; second < 114; second++ {
		w := begin(t, second, twins, 60, "")
		w.Propose(state.Command{SetSwing: &state.SetSwing{Sealing: new(state.SealNever)}}, func(state.Result) {})
		if got := recordOf(t, w).Judge(); !got.Held() {
			t.Errorf("at %d s: a swing of %.0f W, and %v", second, got.SwingW, got.Broken())
		}
	}
}

func TestTwinGiantsKeepTheBudgetWhoeverFallsSilent(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{
		`"do": "set_network", "loss": 1`, `"do": "set_network", "loss": 0.4`, `"do": "isolate", "target": "nodes:8"`,
		`"do": "pause", "target": "nodes:16"`, `"do": "kill", "target": "leader"`,
	} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			var events []string
			for at := 70.0; at < 140; at += 7.3 { // so that they fall all through the cycle
				events = append(events, fmt.Sprintf(`{"at_s": %.1f, %s, "for_s": 3}`, at, fault))
			}
			run := recordOf(t, begin(t, 1, twins, 60, strings.Join(events, ",")))
			if got, swing := run.Judge(), run.Swing(time.Minute, 150*time.Second); !got.Held() || swing >= 64000 || got.Goodput < 0.93 {
				t.Errorf("a swing of %.0f W, goodput of %.3f, and %v", swing, got.Goodput, got.Broken())
			}
		})
	}
}

func TestAnOutageCapEndsTheGuaranteeAndCostsNoSpeed(t *testing.T) {
	t.Parallel()
	w, err := New(parse(t, `{"duration_s": 150, "settle_s": 30, "site": {%s}, "jobs": [%s]}`, giantSite, oneGiant), Options{})
	if err != nil {
		t.Fatal(err)
	}
	w.RunUntil(40 * time.Second)
	w.Propose(state.Command{SetOutageCap: &state.SetOutageCap{Watts: 110000}}, func(state.Result) {})
	if w.RunUntil(149 * time.Second); verdict(w).Doubt != corridor.OutageCap {
		t.Errorf("%+v", verdict(w))
	}
	run, err := w.Finish()
	if err != nil {
		t.Fatal(err)
	}
	if got := run.Judge(); !got.Held() || got.Goodput < 0.93 {
		t.Errorf("goodput of %.3f, and %v", got.Goodput, got.Broken())
	}
}

func TestACutAfterAnOutageComesIntoForceOnASealedSite(t *testing.T) {
	t.Parallel()
	for _, at := range []float64{45, 50.5, 51} {
		got := judged(t, `{"duration_s": 60, "settle_s": 30, "site": {%s}, "jobs": [%s], "events": [
			{"at_s": 40, "do": "kill", "target": "controllers:2", "for_s": 10}, {"at_s": %v, "do": "set_cap", "cap_w": 120000}]}`, giantSite, oneGiant, at)
		if !got.Held() {
			t.Errorf("ordered at %v s: %v", at, got.Promises)
		}
	}
}

func TestAnUrgentJobMovesNoSharesOnASealedSite(t *testing.T) {
	t.Parallel()
	w, err := New(parse(t, `{"duration_s": 60, "settle_s": 30, "site": {%s}, "jobs": [{"name": "a", "count": 1, "accelerators": 96},
		{"name": "urgent", "count": 1, "accelerators": 8, "priority": 5, "submit_s": 45}]}`, giantSite), Options{})
	if err != nil {
		t.Fatal(err)
	}
	share := func() site.Watts { return w.Controller(w.Leader()).State().Book().Feeders[0].Share }
	w.RunUntil(44 * time.Second)
	before := share()
	if w.RunUntil(time.Minute); share() != before {
		t.Errorf("a feeder's share went from %v to %v", before, share())
	}
}
