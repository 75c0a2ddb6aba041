package record

import (
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"splay/internal/lab/plant"
	"splay/internal/lab/scenario"
)

// failing returns a sound run whose first job, of 4 accelerators, crashes at 5 s, 50 s and 100 s, and hangs at 150 s.
// The run settles at 10 s.
func failing(t *testing.T) *Run {
	t.Helper()
	r := sound(t)
	giant := *r.Jobs[0].Group
	giant.Name, giant.Count, giant.Accelerators, giant.Retries = "giant", 1, 4, 3
	r.Jobs[0].Group, r.Jobs[0].ProgressS = &giant, 100
	r.Jobs[0].Attempts = []plant.Attempt{
		{Number: 1, Ended: 6 * time.Second, LostS: 1},
		{Number: 2, Started: 7 * time.Second, Running: 8 * time.Second, Ended: 51 * time.Second, LostS: 2},
		{Number: 3, Started: 52 * time.Second, Running: Never, Ended: 53 * time.Second},
		{Number: 4, Started: 54 * time.Second, Running: 57 * time.Second, Ended: 101 * time.Second, LostS: 3},
		{Number: 5, Started: 101 * time.Second, Running: 102 * time.Second, Ended: Never, LostS: 4},
	}
	for _, at := range []float64{5, 50, 100} {
		r.happen(scenario.Event{AtS: at, Do: scenario.Crash, Group: "giant"})
	}
	r.happen(scenario.Event{AtS: 150, Do: scenario.Hang, Group: "giant"})
	return r
}

func TestKeptGoodputAndTheTimesToRestart(t *testing.T) {
	r := failing(t)
	s := r.Judge()
	if want := 0.5 - 4.0*(2+3+4)/(16*190); math.Abs(s.KeptGoodput-want) > 1e-9 {
		t.Errorf("kept goodput is %v, want %v", s.KeptGoodput, want)
	}
	if !maps.Equal(s.RestartS, map[scenario.Action]float64{scenario.Crash: 7}) {
		t.Errorf("the times to restart are %v", s.RestartS)
	}
	var printed strings.Builder
	if err := s.Print(&printed); err != nil {
		t.Fatal(err)
	}
	for _, want := range []string{
		"kept 0.4882", "giant kept 90.0 s of work; attempts: 5",
		"crash of giant at 100 s: the job started again after 2.00 s", "hang of giant at 150 s: the job did not start again",
	} {
		if !strings.Contains(printed.String(), want) {
			t.Errorf("%q is missing from\n%s", want, &printed)
		}
	}
	dir := t.TempDir()
	if err := r.Write(dir, s); err != nil {
		t.Fatal(err)
	}
	const want = "job,attempt,started_s,running_s,ended_s,lost_work_s\n" +
		"job-1,1,0,0,6,1\njob-1,2,7,8,51,2\njob-1,3,52,,53,0\njob-1,4,54,57,101,3\njob-1,5,101,102,,4\n"
	if text, err := os.ReadFile(filepath.Join(dir, "attempts.csv")); string(text) != want {
		t.Errorf("attempts.csv is %s: %v", text, err)
	}
}

func TestAFaultBetweenAttemptsIsReportedAsMissed(t *testing.T) {
	r := failing(t)
	r.happen(scenario.Event{AtS: 52.5, Do: scenario.LoseNode, Group: "giant"})
	var missed []float64
	for _, failure := range r.Judge().Failures {
		if failure.Missed {
			missed = append(missed, failure.AtS)
		}
	}
	if !slices.Equal(missed, []float64{52.5}) {
		t.Errorf("the faults at %v are said to have missed", missed)
	}
}

func TestWhatAJobsFaultsExcuse(t *testing.T) {
	loseNode := func(r *Run) {
		r.Scenario.Events[2] = scenario.Event{AtS: 100, ForS: 20, Do: scenario.LoseNode, Group: "giant"}
	}
	tight := func(r *Run) { r.Scenario.Site.SwingW = 1000 }
	step := func(row int, watts float64) func(*Run) { return func(r *Run) { r.Power[row].DrawW += watts } }
	fail := func(job int) func(*Run) { return func(r *Run) { r.Jobs[job].State = Failed } }
	grid := func(r *Run) { r.Scenario.Site.Grid = []scenario.GridLimit{{WindowS: 5, SwingW: 1000}} }
	for _, c := range []struct {
		name    string
		changes []func(*Run)
		broken  string
	}{
		{"a fourth fault after three retries", []func(*Run){fail(0)}, ""},
		{"another job fails", []func(*Run){fail(1)}, "jobs"},
		{"a retry is not used", []func(*Run){func(r *Run) { r.Jobs[0].Group.Retries = 4 }}, "jobs"},
		{"a rank outlives its attempt", []func(*Run){func(r *Run) { r.Jobs[0].Attempts[2].Ended = 55 * time.Second }}, "jobs"},
		{"a rank never ends", []func(*Run){func(r *Run) { r.Jobs[0].Attempts[2].Ended = Never }}, "jobs"},
		{"a crash moves the draw", []func(*Run){tight, step(1001, 2000)}, "swing"},
		{"a lost node moves it by its range", []func(*Run){loseNode, tight, step(1001, 8000)}, ""},
		{"by more", []func(*Run){loseNode, tight, step(1001, 9100)}, "swing"},
		{"too late", []func(*Run){loseNode, tight, step(1310, 2000)}, "swing"},
		{"past a grid's limit", []func(*Run){loseNode, grid, step(1001, 2000)}, "grid"},
		{"the lost node lapses", []func(*Run){loseNode, lapsed(1000, 1290, 1)}, ""},
		{"another lapses too", []func(*Run){loseNode, lapsed(1000, 1100, 2)}, "lease"},
		{"it stays lapsed", []func(*Run){loseNode, lapsed(1000, 1320, 1)}, "lease"},
	} {
		r := failing(t)
		for _, change := range c.changes {
			change(r)
		}
		if s := r.Judge(); strings.Join(s.Broken(), " ") != c.broken {
			t.Errorf("%s: want %q broken, and got %+v", c.name, c.broken, s.Promises)
		}
	}
}
