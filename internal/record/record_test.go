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

	"splay/internal/plant"
	"splay/internal/scenario"
	"splay/internal/site"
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

func spike(watts float64) func(*Run) {
	return func(r *Run) { r.Power[1000].DrawW += watts }
}

func lapse(e scenario.Event, nodes int) func(*Run) {
	return func(r *Run) {
		r.happen(e)
		r.from(505, func(row *Row) { row.LapsedNodes = nodes })
	}
}

func event(e scenario.Event) func(*Run) { return func(r *Run) { r.happen(e) } }

func end(state State) func(*Run) {
	return func(r *Run) { r.Jobs[0].State, r.Jobs[0].Ended = state, 100*time.Second }
}

func TestEachCheckCanFailAndEachExcuseHolds(t *testing.T) {
	type changes = []func(*Run)
	wait := func(r *Run) { r.Jobs[0].State, r.Jobs[0].Started = Queued, Never }
	fall := func(r *Run) {
		for i := range 1001 {
			r.Power[i].DrawW += 21000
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
		"draw after a reset":   {changes{overdraw, event(fault(scenario.ResetLimits, scenario.Nodes, 1))}, ""},
		"ungranted draw":       {changes{func(r *Run) { r.Power[9].GrantedW = 4999 }}, "draw over the grants"},
		"quick cut":            {changes{cutInForceAt(520)}, ""},
		"slow cut":             {changes{cutInForceAt(522)}, "above the one ordered"},
		"cut during a fault":   {changes{cutInForceAt(1550), event(fault(scenario.Kill, scenario.Leader, 0))}, ""},
		"cut after a fault":    {changes{cutInForceAt(1552), event(fault(scenario.Kill, scenario.Leader, 0))}, "above the one ordered"},
		"long lease":           {changes{func(r *Run) { r.LongestGrant = 501 * ms }}, "good for 501ms"},
		"cut off":              {changes{lapse(fault(scenario.Isolate, scenario.Feeder, 1), 2)}, ""},
		"cut off and leased":   {changes{lapse(fault(scenario.Isolate, scenario.Feeder, 1), 1)}, "kept their leases"},
		"leased by a minority": {changes{lapse(fault(scenario.Kill, scenario.Controllers, 2), 3)}, "kept their leases"},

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
		"started by a minority": {
			changes{lapse(fault(scenario.Kill, scenario.Controllers, 2), 4), func(r *Run) { r.Jobs[0].Started = time.Minute }}, "no majority",
		},

		"under 3 U":              {changes{spike(17900)}, ""},
		"3 U":                    {changes{spike(18000)}, "3.00 U in the minute from 40.1 s"},
		"before settling":        {changes{func(r *Run) { r.Power[99].DrawW += 20000 }}, ""},
		"one controller's fault": {changes{spike(18000), event(fault(scenario.Kill, scenario.Leader, 0))}, "3.00 U"},
		"two controllers' faults": {
			changes{spike(18000), event(fault(scenario.Kill, scenario.Leader, 0)), event(fault(scenario.StallDisk, scenario.Follower, 0))}, "",
		},
		"a node's fault":            {changes{spike(25900), event(fault(scenario.BadSensor, scenario.Nodes, 1))}, ""},
		"more than a node's":        {changes{spike(26000), event(fault(scenario.BadSensor, scenario.Nodes, 1))}, "3.00 U"},
		"a lock":                    {changes{spike(20000), event(scenario.Event{AtS: 80, Do: scenario.Lock})}, ""},
		"long after a lock":         {changes{spike(20000), event(scenario.Event{AtS: 60, Do: scenario.Lock})}, "3.33 U"},
		"a job ends":                {changes{end(Done), fall}, ""},
		"a fall with no job ending": {changes{fall}, "3.50 U"},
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

func TestFilesHoldWhatWasMeasured(t *testing.T) {
	r, dir := sound(t), t.TempDir()
	r.Column("r1")[1] = 0.25
	summary := r.Judge()
	if math.Abs(summary.Goodput-0.5) > 1e-9 || summary.SlowestJob != 1 || summary.UnitW != 6000 {
		t.Errorf("%+v", summary)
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
	m.Hold(10*ms, 3, 700, 400*ms)
	m.Hold(110*ms, 3, 700, 550*ms+1)
	r, err := m.Finish()
	if err != nil {
		t.Fatal(err)
	}
	if row := r.Power[1]; math.Abs(row.DrawW-2000) > 1e-6 || row.PeakW != 5000 || math.Abs(row.Work-0.15) > 1e-9 || row.CapW != 30000 || r.Power[2].CapW != 20000 {
		t.Errorf("%+v", r.Power[:3])
	}
	if want := "node,from_s,until_s,watts\n3,0.010000000,0.110000000,3100\n3,0.110000000,0.550000001,3100\n"; grants.String() != want {
		t.Errorf("grants.csv is\n%s", &grants)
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
				m.Hold(now, node, watts[node], expiry[node])
			}
			if now < expiry[node] {
				feeders[node/2] += watts[node]
			} else if expiry[node] > 0 {
				lapsed[node] = true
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
