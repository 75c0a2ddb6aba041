package record

import (
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/lab/plant"
	"splay/internal/lab/scenario"
)

const ms = time.Millisecond

// sound returns the records of 200 s in which nothing goes wrong: 4 nodes on 2
// feeders, and 4 jobs that swing 3 kW each, so that U is 6 kW.
func sound(t *testing.T) *Run {
	t.Helper()
	s, err := scenario.Parse([]byte(`{"duration_s": 200, "settle_s": 10,
		"site": {"cap_w": 30000, "nodes": 4, "accelerators_per_node": 4, "feeders": 2, "feeder_cap_w": 16000},
		"jobs": [{"name": "a, \"b\"", "count": 4, "accelerators": 2}]}`))
	if err != nil {
		t.Fatal(err)
	}
	row := Row{DrawW: 5000, PeakW: 5000, Work: 0.8, GrantedW: 30000, CapW: 30000, FeederGrantedW: 15000}
	r := &Run{Scenario: s, Policy: "splay", Power: slices.Repeat([]Row{row}, 2000), LongestGrant: 500 * ms}
	for _, job := range s.Jobs() {
		r.Jobs = append(r.Jobs, Job{Job: &job, Nodes: 1, Ended: Never, State: Running, ProgressS: 200})
	}
	return r
}

func (r *Run) happen(e scenario.Event) { r.Scenario.Events = append(r.Scenario.Events, e) }

func (r *Run) from(row int, change func(*Row)) {
	for i := row; i < len(r.Power); i++ {
		change(&r.Power[i])
	}
}

func fault(do scenario.Action, kind scenario.TargetKind, n int) scenario.Event {
	return scenario.Event{AtS: 50, ForS: 100, Do: do, Target: scenario.Target{Kind: kind, N: n}}
}

func cutInForceAt(row int) func(*Run) {
	return func(r *Run) {
		r.happen(scenario.Event{AtS: 50, Do: scenario.SetCap, CapW: 20000})
		r.from(row, func(row *Row) { row.CapW, row.GrantedW = 20000, 20000 })
	}
}

// capSteps orders a cap every second from 60 s to 140 s, each of those given in turn.
func capSteps(caps ...float64) func(*Run) {
	return func(r *Run) {
		r.Scenario.Site.CapW = caps[len(caps)-1]
		r.from(0, func(row *Row) { row.CapW, row.GrantedW = site.Watts(slices.Min(caps)), site.Watts(slices.Min(caps)) })
		for i := range 80 {
			r.happen(scenario.Event{AtS: float64(60 + i), Do: scenario.SetCap, CapW: caps[i%len(caps)]})
		}
	}
}

func spike(watts float64) func(*Run) {
	return func(r *Run) { r.Power[1000].DrawW += watts }
}

func lapse(e scenario.Event, nodes int) func(*Run) {
	return func(r *Run) {
		r.happen(e)
		lapsed(505, 1505, nodes)(r)
	}
}

func lapsed(from, to, nodes int) func(*Run) {
	return func(r *Run) {
		for i := from; i < to; i++ {
			r.Power[i].LapsedNodes = nodes
		}
	}
}

// rated gives the feed 125% for 10 s: 75 kJ over the site's grants, and 40 kJ over a feeder's.
func rated(r *Run) { r.Scenario.Site.Surge = &scenario.Surge{Ratio: 1.25, Seconds: 10} }

func drawing(from, to int, watts float64) func(*Run) {
	return func(r *Run) {
		r.Scenario.Site.SwingW = 1e6
		for i := from; i < to; i++ {
			r.Power[i].DrawW, r.Power[i].PeakW = watts, watts
		}
	}
}

func row(i int, change func(*Row)) func(*Run) { return func(r *Run) { change(&r.Power[i]) } }

func swingLimit(watts float64) func(*Run) { return func(r *Run) { r.Scenario.Site.SwingW = watts } }

// progress changes the first job's, and the meter's count with it.
func (r *Run) progress(seconds float64) {
	r.Jobs[0].ProgressS = seconds
	r.from(0, func(row *Row) { row.Work = 0.6 + 0.2*seconds/200 })
}

// doubleCards moves every job onto a kind of accelerator with twice the watts, which doubles U.
func doubleCards(r *Run) {
	big := r.Scenario.Accelerator
	big.PeakW *= 2
	r.Scenario.Kinds = []scenario.Kind{{Nodes: 2, Accelerator: big}}
	for i := range r.Jobs {
		r.Jobs[i].Cards[1] = 2
	}
}

func noBallast(r *Run) { r.Scenario.Accelerator.Ballast = false }

// gentle narrows the jobs' swings, so that U is 2 kW.
func gentle(r *Run) { r.Jobs[0].Group.ExchangeW = 1500 }

// queued adds a job that waits from 20 s until 110 s.
func queued(r *Run) {
	r.Jobs = append(r.Jobs, Job{Job: r.Jobs[0].Job, Nodes: 1, Acked: 20 * time.Second, Started: 110 * time.Second, Ended: Never, State: Running})
}

func delay(ms float64) func(*Run) {
	return event(scenario.Event{AtS: 50, ForS: 100, Do: scenario.SetNetwork, DelayMS: &ms})
}

func event(e scenario.Event) func(*Run) { return func(r *Run) { r.happen(e) } }

func end(state State) func(*Run) {
	return func(r *Run) {
		r.Jobs[0].State, r.Jobs[0].Ended = state, 100*time.Second
		r.progress(100)
	}
}

func TestEachCheckCanFailAndEachExcuseHolds(t *testing.T) {
	type changes = []func(*Run)
	wait := func(r *Run) {
		r.Jobs[0].State, r.Jobs[0].Started = Queued, Never
		r.progress(0)
	}
	// The floors are 9,600 W in all, and each job needs 800 W more for the least level.
	capped := func(siteW, feederW site.Watts) func(*Run) {
		return func(r *Run) {
			r.Scenario.Site.CapW, r.Scenario.Site.FeederCapW = float64(siteW), float64(feederW)
			r.from(0, func(row *Row) { row.CapW, row.GrantedW, row.FeederGrantedW = siteW, 9600, 4800 })
		}
	}
	fall := func(r *Run) {
		for i := range 1001 {
			r.Power[i].DrawW += 21000
		}
	}
	// lateFall comes 90 s after a job's end, and ballast burns until then.
	lateFall := func(watts, ballast float64) func(*Run) {
		return func(r *Run) {
			for i := range 1900 {
				r.Power[i].DrawW += watts
				r.Power[i].BallastW = ballast * float64(min(i/1000, 1))
			}
		}
	}
	overdraw := func(r *Run) { r.Power[505].PeakW = 32000 }
	for name, c := range map[string]struct {
		changes changes
		breach  string
	}{
		"sound":                {},
		"one watt over":        {changes{func(r *Run) { r.Power[0].GrantedW++ }}, "grants over the cap for 0.1 s, first at 0.0 s"},
		"feeder":               {changes{func(r *Run) { r.Power[9].FeederGrantedW = 16001 }}, "a feeder's cap"},
		"draw":                 {changes{overdraw}, "draw over the cap"},
		"draw after a reset":   {changes{drawing(500, 505, 32000), event(fault(scenario.ResetLimits, scenario.Nodes, 1))}, ""},
		"a reset undone late":  {changes{overdraw, event(fault(scenario.ResetLimits, scenario.Nodes, 1))}, "draw over the cap"},
		"ungranted draw":       {changes{func(r *Run) { r.Power[9].GrantedW = 4999 }}, "draw over the grants"},
		"quick cut":            {changes{cutInForceAt(520)}, ""},
		"slow cut":             {changes{cutInForceAt(522)}, "above the one ordered"},
		"cut during a fault":   {changes{cutInForceAt(1550), event(fault(scenario.Kill, scenario.Leader, 0))}, ""},
		"cut after a fault":    {changes{cutInForceAt(1552), event(fault(scenario.Kill, scenario.Leader, 0))}, "above the one ordered"},
		"long lease":           {changes{func(r *Run) { r.LongestGrant = 501 * ms }}, "good for 501ms"},
		"cut off":              {changes{lapse(fault(scenario.Isolate, scenario.Feeder, 1), 2)}, ""},
		"cut off and leased":   {changes{lapse(fault(scenario.Isolate, scenario.Feeder, 1), 1)}, "kept their leases"},
		"leased by a minority": {changes{lapse(fault(scenario.Kill, scenario.Controllers, 2), 3)}, "kept their leases"},

		"a feeder's draw":        {changes{row(9, func(r *Row) { r.FeederPeakW = 16001 })}, "draw over a feeder's cap"},
		"a stuck card":           {changes{drawing(600, 601, 31400), event(fault(scenario.DeafenCard, scenario.Nodes, 1))}, ""},
		"more than a stuck card": {changes{drawing(600, 601, 31401), event(fault(scenario.DeafenCard, scenario.Nodes, 1))}, "draw over the cap"},
		"after a stuck card":     {changes{drawing(1512, 1513, 31000), event(fault(scenario.HangCard, scenario.Nodes, 1))}, "draw over the cap"},

		"at the rating":            {changes{rated, drawing(0, 100, 37500)}, ""},
		"over the rating":          {changes{rated, drawing(0, 1, 37501)}, "draw over the surge rating"},
		"too long at the rating":   {changes{rated, drawing(0, 101, 37500)}, "beyond the surge rating for 0.1 s, first at 10.0 s"},
		"a small excess for long":  {changes{rated, drawing(0, 1001, 30750)}, "first at 100.0 s"},
		"a debt repaid":            {changes{rated, drawing(0, 100, 37500), drawing(130, 230, 37500)}, ""},
		"a debt not repaid":        {changes{rated, drawing(0, 100, 37500), drawing(129, 229, 37500)}, "beyond the surge rating"},
		"no credit saved up":       {changes{rated, drawing(1000, 1101, 37500)}, "beyond the surge rating"},
		"a debt keeps its share":   {changes{rated, cutInForceAt(500), drawing(410, 500, 37500), drawing(500, 510, 25000)}, ""},
		"a debt across a cut":      {changes{rated, cutInForceAt(500), drawing(410, 500, 37500), drawing(500, 511, 25000)}, "beyond the surge rating"},
		"rated grants":             {changes{rated, row(0, func(r *Row) { r.GrantedW++ })}, "grants over the cap"},
		"a rated reset":            {changes{rated, drawing(500, 505, 1e6/8), event(fault(scenario.ResetLimits, scenario.Nodes, 1))}, ""},
		"a feeder at its rating":   {changes{rated, row(9, func(r *Row) { r.FeederPeakW, r.FeederDebtJ = 20000, 40000 })}, ""},
		"a feeder over its rating": {changes{rated, row(9, func(r *Row) { r.FeederPeakW = 20001 })}, "a feeder's surge rating"},
		"a feeder's debt":          {changes{rated, row(9, func(r *Row) { r.FeederDebtJ = 40001 })}, "a feeder's debt"},
		"lapsed above the floor":   {changes{rated, row(9, func(r *Row) { r.LapsedOverFloorW = 1 })}, "over its floor"},

		"a lapse":                                  {changes{lapsed(600, 601, 1)}, "no fault to explain it"},
		"a lapse with one controller down":         {changes{lapsed(600, 601, 1), event(fault(scenario.Kill, scenario.Leader, 0))}, "no fault to explain it"},
		"a lapse with two down":                    {changes{lapsed(600, 601, 1), event(fault(scenario.Kill, scenario.Leader, 0)), event(fault(scenario.Pause, scenario.Follower, 0))}, ""},
		"a lapse in a stall":                       {changes{lapsed(600, 601, 1), event(scenario.Event{AtS: 50, ForS: 20, Do: scenario.Stall})}, "no fault to explain it"},
		"a lapse soon after a fault":               {changes{lapsed(1600, 1601, 1), event(fault(scenario.BadSensor, scenario.Nodes, 1))}, ""},
		"a lapse long after a fault":               {changes{lapsed(1601, 1602, 1), event(fault(scenario.BadSensor, scenario.Nodes, 1))}, "no fault to explain it"},
		"a lapse on a lossy network":               {changes{lapsed(600, 601, 1), func(r *Run) { r.Scenario.Network.Loss = 0.02 }}, ""},
		"a lapse at a slight loss":                 {changes{lapsed(600, 601, 1), func(r *Run) { r.Scenario.Network.Loss = 0.002 }}, "no fault to explain it"},
		"a lapse on a network that is still quick": {changes{lapsed(600, 601, 1), delay(1)}, "no fault to explain it"},

		"work that no job did": {changes{row(9, func(r *Row) { r.Work += 5 })}, "1605 accelerator-seconds of work, and the jobs 1600"},
		"too fast":             {changes{func(r *Run) { r.progress(206) }}, "faster than full speed"},
		"an unordered cap":     {changes{row(9, func(r *Row) { r.CapW, r.GrantedW = 29000, 29000 })}, "a cap that nobody set"},
		"ballast":              {changes{row(200, func(r *Row) { r.BallastW = 1 })}, ""},
		"impossible ballast":   {changes{row(9, func(r *Row) { r.BallastW = 1 }), func(r *Run) { r.Scenario.Accelerator.Ballast = false }}, "that have none"},

		"lost":               {changes{end(Lost)}, "1 lost after being acknowledged, first job-1"},
		"doubled":            {changes{func(r *Run) { r.Jobs[2].Doubled = true }}, "1 ran twice, first job-3"},
		"refused":            {changes{end(Refused)}, "refused though they fit"},
		"failed":             {changes{end(Failed)}, "without cause"},
		"failed with a node": {changes{end(Failed), event(fault(scenario.PowerOff, scenario.Nodes, 1))}, ""},
		"cancelled":          {changes{end(Cancelled)}, "without cause"},
		"cancelled by order": {changes{end(Cancelled), event(scenario.Event{Do: scenario.Cancel, Group: `a, "b"`})}, ""},
		"spread":             {changes{func(r *Run) { r.Jobs[0].Nodes = 4 }}, "over 7 nodes where 4 would do"},
		"left waiting":       {changes{wait}, "idle site"},
		"waiting for watts":  {changes{wait, func(r *Run) { r.from(0, func(row *Row) { row.DrawW = 28000 }) }}, ""},

		"refused, though just powered": {changes{end(Refused), capped(10400, 6400)}, "refused though they fit"},
		"refused by the cap":           {changes{end(Refused), capped(10399, 6400)}, ""},
		"refused by the feeders' caps": {changes{end(Refused), capped(30000, 5000)}, ""},
		"even gangs":                   {changes{func(r *Run) { r.Jobs[0].Group.Even, r.Jobs[0].Nodes = true, 5 }}, ""},
		"even gangs that are spread":   {changes{func(r *Run) { r.Jobs[0].Group.Even, r.Jobs[0].Nodes = true, 6 }}, "over 9 nodes where 4 would do"},
		"refused as the cap rises":     {changes{end(Refused), capped(10399, 6400), event(scenario.Event{Do: scenario.SetCap, CapW: 30000})}, ""},
		"waiting, though just powered": {changes{wait, capped(12800, 6400)}, "idle site"},
		"waiting for the least level":  {changes{wait, capped(12799, 6400)}, ""},
		"started by a minority": {
			changes{lapse(fault(scenario.Kill, scenario.Controllers, 2), 4), func(r *Run) { r.Jobs[0].Started = time.Minute }}, "no majority",
		},

		"under 3 U":              {changes{spike(17900)}, ""},
		"3 U":                    {changes{spike(18000)}, "3.00 U in the minute from 40.1 s"},
		"before settling":        {changes{func(r *Run) { r.Power[99].DrawW += 20000 }}, ""},
		"one controller's fault": {changes{spike(18000), event(fault(scenario.Kill, scenario.Leader, 0))}, "3.00 U"},
		"two controllers' faults that cost no lease": {
			changes{spike(18000), event(fault(scenario.Kill, scenario.Leader, 0)), event(fault(scenario.StallDisk, scenario.Follower, 0))}, "3.00 U",
		},
		"two that cost every lease": {
			changes{spike(20000), lapse(fault(scenario.Kill, scenario.Controllers, 2), 4)}, "",
		},
		"a slow network that costs no lease": {changes{spike(18000), delay(200)}, "3.00 U"},
		"one that costs a lease":             {changes{spike(24000), delay(200), lapsed(990, 995, 1)}, ""},
		"more than that lease":               {changes{spike(26000), delay(200), lapsed(990, 995, 1)}, "8 kW for lost leases; that leaves 3.00 U"},
		"more than a lock":                   {changes{spike(30000), event(scenario.Event{AtS: 80, Do: scenario.Lock})}, "12 kW for jobs that were thrown into step"},
		"a cut":                              {changes{spike(18000), cutInForceAt(500), func(r *Run) { r.Power[700], r.Power[1000] = r.Power[1000], r.Power[700] }}, ""},
		"a change of a slack cap":            {changes{spike(18000), event(scenario.Event{AtS: 95, Do: scenario.SetCap, CapW: 90000})}, "3.00 U"},
		"a cap that moves in small steps":    {changes{spike(8000), gentle, capSteps(18000, 19000, 20000, 19000)}, "2 kW for a change of the cap; that leaves 3.00 U"},
		"within the range of its steps":      {changes{spike(7900), gentle, capSteps(18000, 19000, 20000, 19000)}, ""},
		"gentle jobs, as one starts":         {changes{spike(6000), gentle, func(r *Run) { r.Jobs[0].Started = 99 * time.Second; r.progress(100) }}, "3.00 U"},
		"a job ends with another queued":     {changes{end(Done), fall, queued}, "3.50 U"},
		"the same with no ballast":           {changes{end(Done), fall, queued, func(r *Run) { r.Scenario.Accelerator.Ballast = false }}, "3.50 U"},
		"a node's fault":                     {changes{spike(25900), event(fault(scenario.BadSensor, scenario.Nodes, 1))}, ""},
		"more than a node's":                 {changes{spike(26000), event(fault(scenario.BadSensor, scenario.Nodes, 1))}, "3.00 U"},
		"a lock":                             {changes{spike(20000), event(scenario.Event{AtS: 80, Do: scenario.Lock})}, ""},
		"more than a lock, twice over":       {changes{spike(30000), event(scenario.Event{AtS: 80, Do: scenario.Lock}), event(scenario.Event{AtS: 85, Do: scenario.Lock})}, "3.00 U"},
		"more than nodes that fail twice": {
			changes{spike(34000), event(fault(scenario.BadSensor, scenario.Feeder, 1)), event(fault(scenario.BadSensor, scenario.Feeder, 1))}, "3.00 U",
		},
		"long after a lock":              {changes{spike(20000), event(scenario.Event{AtS: 60, Do: scenario.Lock})}, "3.33 U"},
		"a stall":                        {changes{spike(18000), event(scenario.Event{AtS: 95, ForS: 10, Do: scenario.Stall})}, "3.00 U"},
		"a looser limit":                 {changes{spike(20000), swingLimit(20001)}, ""},
		"a tighter limit":                {changes{spike(1000), swingLimit(1000)}, "where the operator set 1 kW"},
		"a limit and a node's fault":     {changes{spike(8900), swingLimit(1000), event(fault(scenario.BadSensor, scenario.Nodes, 1))}, ""},
		"a limit and a job that ends":    {changes{end(Done), fall, swingLimit(20000)}, "where the operator set"},
		"the same limit with no ballast": {changes{end(Done), fall, swingLimit(20000), noBallast}, "where the operator set"},
		"a limit, no ballast and no end": {changes{fall, swingLimit(20000), noBallast}, "where the operator set"},
		"larger cards":                   {changes{spike(35900), doubleCards}, ""},
		"3 U of larger cards":            {changes{spike(36000), doubleCards}, "3.00 U"},
		"ballast outlives a job":         {changes{end(Done), lateFall(17000, 17000)}, "3.27 U"},
		"a job ends":                     {changes{end(Done), fall}, "3.50 U"},
		"a fall with no job ending":      {changes{fall}, "3.50 U"},
	} {
		r := sound(t)
		for _, change := range c.changes {
			change(r)
		}
		summary, text := r.Judge(), &strings.Builder{}
		if err := summary.Print(text); err != nil {
			t.Fatal(err)
		}
		if summary.Held() != (c.breach == "") || !strings.Contains(text.String(), c.breach) {
			t.Errorf("%s: want %q, got\n%s", name, c.breach, text)
		}
	}
}

func TestASwingThatIsExcusedIsNotSaidToHaveHeld(t *testing.T) {
	r, text := sound(t), &strings.Builder{}
	spike(24000)(r)
	r.happen(fault(scenario.BadSensor, scenario.Nodes, 1))
	if err := r.Judge().Print(text); err != nil {
		t.Fatal(err)
	}
	for _, want := range []string{"swing  excused", "24 kW or 4.00 U", "8 kW for faults of nodes", "at most 2.67 U"} {
		if !strings.Contains(text.String(), want) {
			t.Errorf("want %q in\n%s", want, text)
		}
	}
}

func TestTheSwingOfAnOutageIsReportedWhole(t *testing.T) {
	r := sound(t)
	spike(20000)(r)
	r.happen(fault(scenario.Kill, scenario.Controllers, 2))
	lapsed(900, 1100, 4)(r)
	if s := r.Judge(); s.SwingW != 20000 || s.SwingUnits != 0 {
		t.Errorf("the swing is %v W, and %.2f U after allowances", s.SwingW, s.SwingUnits)
	}
}

func TestARunOfUnderAMinuteHasASwing(t *testing.T) {
	r := sound(t)
	r.Scenario.SettleS = 150
	r.Power[1600].DrawW += 700
	if s := r.Judge(); s.SwingW != 700 || s.WindowsJudged != 0 {
		t.Errorf("the swing is %v W, and %d minutes were judged", s.SwingW, s.WindowsJudged)
	}
}

func TestFilesHoldWhatWasMeasured(t *testing.T) {
	r, dir := sound(t), t.TempDir()
	r.Column("r1")[1] = 0.25
	summary := r.Judge()
	if math.Abs(summary.Goodput-0.5) > 1e-9 || summary.SlowestJob != 1 || summary.UnitW != 6000 {
		t.Errorf("%+v", summary)
	}
	costly := sound(t)
	costly.from(1050, func(row *Row) { row.DrawW, row.BallastW, row.Writes = 35000, 400, 8 })
	if s := costly.Judge(); math.Abs(s.MeanDrawShare-2.0/3)+math.Abs(s.BallastShare-0.01)+math.Abs(s.Writes-2.5)+math.Abs(s.SettledSecondsOverCap-95) > 1e-6 || s.SteepestRiseW != 30000 {
		t.Errorf("%+v", s)
	}
	if err := r.Write(dir, summary); err != nil {
		t.Fatal(err)
	}
	for name, want := range map[string]string{
		"power.csv":    "writes,r1\n0,5000,5000,30000,30000,15000,0.8,0,0,0,0,0,0,\n0.1,5000,5000,30000,30000,15000,0.8,0,0,0,0,0,0,0.25\n",
		"jobs.csv":     "work_s\njob-1,\"a, \"\"b\"\"\",2,1,0,0,0,,running,200\n",
		"summary.json": `"format": 1`,
	} {
		if text, _ := os.ReadFile(filepath.Join(dir, name)); !strings.Contains(string(text), want) {
			t.Errorf("%s is %.300s", name, text)
		}
	}
}

func TestMeterIntegratesAndListsEachRenewal(t *testing.T) {
	var grants strings.Builder
	m := NewMeter(sound(t).Scenario, &grants)
	m.Flow(&plant.Flow{DrawW: 1000, Work: 2})
	m.Flow(&plant.Flow{At: 175 * ms, DrawW: 5000})
	m.Cap(150*ms, 20000)
	m.Hold(10*ms, 3, Lease(700, 400*ms))
	m.Hold(110*ms, 3, Lease(700, 550*ms+1))
	r, err := m.Finish()
	if err != nil {
		t.Fatal(err)
	}
	if row := r.Power[1]; math.Abs(row.DrawW-2000) > 1e-6 || row.PeakW != 5000 || math.Abs(row.Work-0.15) > 1e-9 || row.CapW != 30000 || r.Power[2].CapW != 20000 {
		t.Errorf("%+v", r.Power[:3])
	}
	if want := "node,from_s,until_s,watts,standing\n3,0.010000000,0.110000000,3100,0\n3,0.110000000,0.550000001,3100,0\n"; grants.String() != want {
		t.Errorf("grants.csv is\n%s", &grants)
	}
}

func TestMeterFollowsEachFeedersDrawAndDebt(t *testing.T) {
	m := NewMeter(sound(t).Scenario, nil) // each feeder's floors are 4,800 W
	m.Flow(&plant.Flow{DrawW: 9000, Feeders: []plant.FeederStep{{Feeder: 0, Watts: 6800}, {Feeder: 1, Watts: 2200}}, Writes: 3})
	m.Hold(100*ms, 0, Lease(1000, 300*ms))
	m.Flow(&plant.Flow{At: 350 * ms, DrawW: 5000, BallastW: 600, OverFloorW: 7, Feeders: []plant.FeederStep{{Feeder: 0, Watts: -4000}}, Writes: 2})
	r, _ := m.Finish()
	for i, want := range []Row{
		{FeederPeakW: 6800, FeederDebtJ: 200, Writes: 3},
		{FeederPeakW: 6800, FeederDebtJ: 300},
		{FeederPeakW: 6800, FeederDebtJ: 400},
		{FeederPeakW: 6800, FeederDebtJ: 400, Writes: 2, BallastW: 300, LapsedOverFloorW: 7},
		{FeederPeakW: 2800, FeederDebtJ: 200, BallastW: 600, LapsedOverFloorW: 7},
		{FeederPeakW: 2800, BallastW: 600, LapsedOverFloorW: 7},
	} {
		row := r.Power[i]
		got := Row{FeederPeakW: row.FeederPeakW, FeederDebtJ: math.Round(row.FeederDebtJ), Writes: row.Writes, BallastW: math.Round(row.BallastW), LapsedOverFloorW: row.LapsedOverFloorW}
		if got != want {
			t.Errorf("row %d has %+v, want %+v", i, got, want)
		}
	}
}

// The meter is checked against looking at every node in every millisecond.
func TestMeterFindsEveryPeakAndLapse(t *testing.T) {
	s, random := sound(t).Scenario, rand.New(rand.NewPCG(1, 2))
	m, want := NewMeter(s, nil), make([]Row, 2000)
	var watts [4]site.Watts
	var expiry [4]time.Duration
	var lapsed map[int]bool
	for now := time.Duration(0); now < s.Duration(); now += ms {
		if now%Interval == 0 {
			lapsed = map[int]bool{}
		}
		feeders := [2]site.Watts{4800, 4800}
		for node := range watts {
			if random.IntN(60) == 0 {
				watts[node], expiry[node] = site.Watts(random.IntN(5000)), now+time.Duration(1+random.IntN(150))*ms
				m.Hold(now, node, Lease(watts[node], expiry[node]))
			}
			switch {
			case now < expiry[node]:
				feeders[node/2] += watts[node]
			case expiry[node] > 0:
				lapsed[node] = true
			case now%Interval == 0:
				want[now/Interval].AbsentNodes++
			}
		}
		row := &want[now/Interval]
		row.GrantedW, row.FeederGrantedW = max(row.GrantedW, feeders[0]+feeders[1]), max(row.FeederGrantedW, feeders[0], feeders[1])
		row.CapW, row.LapsedNodes = 30000, len(lapsed)
	}
	r, _ := m.Finish()
	for i := range want {
		if r.Power[i] != want[i] {
			t.Fatalf("row %d is %+v, want %+v", i, r.Power[i], want[i])
		}
	}
}
