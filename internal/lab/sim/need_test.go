package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/lab/scenario"
)

// tightSite is a site of four nodes whose cap powers 20 accelerators at the least level, which is 1,000 W.
// Two jobs of 8 come first, and a third is submitted. The first have the given fields.
func tightSite(t *testing.T, surge, first string, preemptible bool) *World {
	w, err := New(parse(t, `{"duration_s": 600, "site": {"cap_w": 39200, "swing_w": 1000000, "swing_seal": "off", "nodes": 4, "accelerators_per_node": 8, "node_base_w": 3000 %s},
		"jobs": [{"name": "first", "count": 2, "accelerators": 8, %s}, {"name": "later", "count": 1, "accelerators": 8, "submit_s": 3, "duty": 0.9, "preemptible": %t}]}`,
		surge, first, preemptible), Options{})
	if err != nil {
		t.Fatal(err)
	}
	return w
}

const (
	rated    = `, "surge": {"ratio": 1.25, "seconds": 10}`
	resting  = `"period_s": 2, "duty": 0.3`
	laterJob = site.JobID(3)
)

func (w *World) laterRuns(at time.Duration) bool {
	w.RunUntil(at)
	return w.Controller(w.Leader()).State().Job(laterJob).State == state.Running
}

// computingLimit returns the mean limit of a job's first node over the next 30 s, at the instants when it draws more than in an exchange.
func (w *World) computingLimit(id site.JobID) float64 {
	node := w.Plant.Node(int(w.Controller(w.Leader()).State().Job(id).Placement[0].Node) - 1)
	var sum, looks float64
	for end := w.Now() + 30*time.Second; w.Now() < end; w.RunUntil(w.Now() + 20*time.Millisecond) {
		if watts, ballast := node.Draw(); watts-ballast > 3000+8*550 {
			sum, looks = sum+node.LimitInEffect(0), looks+1
		}
	}
	return sum / looks
}

func TestAJobIsHeldBackForPowerUnlessTheOthersAreMeasuredToNeedLess(t *testing.T) {
	for name, c := range map[string]struct {
		surge, first string
		starts       bool
	}{
		"they draw little":              {"", `"compute_w": 620, "exchange_w": 400`, true},
		"they rest, under a rating":     {rated, resting, true},
		"they rest, with no rating":     {"", resting, false},
		"they hardly rest, with rating": {rated, `"duty": 0.95`, false},
	} {
		t.Run(name, func(t *testing.T) {
			w := tightSite(t, c.surge, c.first+`, "submit_s": 0`, true)
			if w.laterRuns(25 * time.Second) {
				t.Fatal("it started before the others were measured")
			}
			if why := w.Controller(w.Leader()).JobNews(laterJob).Why; !strings.HasPrefix(why, "power:") {
				t.Errorf("it waits for %q", why)
			}
			if w.laterRuns(150*time.Second) != c.starts {
				t.Fatalf("it runs: %v", !c.starts)
			}
			if !c.starts {
				return
			}
			if limit := w.computingLimit(laterJob); limit < 1000 {
				t.Errorf("it computes under %.0f W", limit)
			}
		})
	}
}

func TestJobsThatWereCountedAtTheirMeanDrawComputeAtTheLeastLevel(t *testing.T) {
	w := tightSite(t, rated, resting+`, "start": "locked"`, true)
	if !w.laterRuns(time.Minute) {
		t.Fatal("the third job waits")
	}
	for id := range laterJob {
		if limit := w.computingLimit(id + 1); limit < 1000 {
			t.Errorf("job %d computes under %.0f W", id+1, limit)
		}
	}
}

// The first jobs draw next to nothing for 200 s, and then compute for as long.
const growing = `"period_s": 400, "duty": 0.99, "jitter": 0, "exchange_w": 300, "shape": [[0.5, 0.2], [0.5, 1]], "start": "locked", "work_s": 320`

func TestAJobThatStartedOnAnothersWattsKeepsTheLeastLevel(t *testing.T) {
	t.Parallel()
	for _, preemptible := range []bool{false, true} {
		w := tightSite(t, "", growing, preemptible)
		if w.laterRuns(150*time.Second) != preemptible {
			t.Fatalf("the third job is preemptible: %v, and runs: %v", preemptible, !preemptible)
		}
		w.Hit(scenario.Kill, ControllerProcess(w.Leader()))
		if w.laterRuns(230 * time.Second) {
			t.Errorf("the third job runs, under %.0f W", w.meanLimits()[laterJob])
		}
		if limit := w.computingLimit(1); limit < 1000 {
			t.Errorf("the first job computes under %.0f W", limit)
		}
		if w.laterRuns(300*time.Second) || !w.laterRuns(450*time.Second) {
			t.Fatal("the third job does not start just when the others have ended")
		}
		if limit := w.computingLimit(laterJob); limit < 1000 {
			t.Errorf("it then computes under %.0f W", limit)
		}
	}
}

func TestAJobThatStartedOnAnothersWattsGivesWayToACutAndIsNotStopped(t *testing.T) {
	t.Parallel()
	w := tightSite(t, rated, resting, true)
	cut := func(watts site.Watts, until time.Duration) *state.Job {
		order := &state.SetCap{Watts: watts, Surge: site.Surge{Ratio: 1.25, Duration: 10 * time.Second}}
		w.Propose(state.Command{SetCap: order}, func(state.Result) {})
		w.RunUntil(until)
		return w.Controller(w.Leader()).State().Job(laterJob)
	}
	w.RunUntil(time.Minute)
	s := w.Controller(w.Leader()).State()
	job := cut(s.Book().Cap-s.Spare()-s.NeedOf(s.Job(laterJob))[state.WholeSite]/2, 80*time.Second)
	if why := w.Controller(w.Leader()).JobNews(laterJob).Why; job.State != state.Running || !strings.HasPrefix(why, "giving way") {
		t.Errorf("the third job is %v, and says %q", job.State, why)
	}
	if first, third := w.computingLimit(1), w.computingLimit(laterJob); first < 1000 || third > 0.9*first {
		t.Errorf("the first job computes under %.0f W, and the third under %.0f W", first, third)
	}
	if job = cut(39_200, 150*time.Second); job.GivesWay || job.AttemptNumber != 1 {
		t.Errorf("after the cut it is at attempt %d, and gives way: %v", job.AttemptNumber, job.GivesWay)
	}
}

func TestALowerLeastLevelStartsAJobOnARunningSite(t *testing.T) {
	w := tightSite(t, "", `"duty": 0.9`, false)
	if w.laterRuns(10 * time.Second) {
		t.Fatal("it started at the default level")
	}
	w.Propose(state.Command{SetLeast: &state.SetLeast{Level: 0.45}}, func(state.Result) {})
	if !w.laterRuns(12 * time.Second) {
		t.Error("it still waits")
	}
}

func TestARestartOfTheLendersAgentsStopsNoBorrower(t *testing.T) {
	for name, c := range map[string]struct{ surge, first string }{
		"they draw little":          {"", `"compute_w": 620, "exchange_w": 400`},
		"they have no cycle":        {"", growing},
		"they rest, under a rating": {rated, resting},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := tightSite(t, c.surge, c.first, true)
			if !w.laterRuns(140 * time.Second) {
				t.Fatal("the third job waits")
			}
			for id := site.JobID(1); id < laterJob; id++ {
				restart := w.Hit(scenario.Kill, NodeProcess(int(w.Controller(w.Leader()).State().Job(id).Placement[0].Node)-1))
				w.RunUntil(w.Now() + 200*time.Millisecond)
				restart()
			}
			w.RunUntil(190 * time.Second)
			if job := w.Controller(w.Leader()).State().Job(laterJob); job.State != state.Running || job.AttemptNumber != 1 {
				t.Errorf("the third job is %v, at attempt %d", job.State, job.AttemptNumber)
			}
		})
	}
}

// The cap is that of tightSite, and what four more nodes take: their floors, and the peak of the one that is dead.
func TestABorrowerIsQueuedAgainBesideASilentNode(t *testing.T) {
	t.Parallel()
	w := begin(t, 0, `{"duration_s": 600, "site": {"cap_w": %d, "swing_w": 1000000, "swing_seal": "off", "nodes": 8, "accelerators_per_node": 8, "node_base_w": 3000},
		"jobs": [{"name": "first", "count": 2, "accelerators": 8, %s}, {"name": "later", "count": 1, "accelerators": 8, "submit_s": 30, "duty": 0.9, "preemptible": true}]}`,
		39_200+4*7_800+11_200, growing)
	w.RunUntil(10 * time.Second)
	for node := range w.Controller(w.Leader()).State().Nodes(0) {
		if len(node.Assignment.Tasks) == 0 {
			w.Hit(scenario.Kill, NodeProcess(int(node.ID)-1))
			break
		}
	}
	if !w.laterRuns(150 * time.Second) {
		t.Fatal("the third job waits")
	}
	if w.laterRuns(230 * time.Second) {
		t.Errorf("the third job runs, under %.0f W", w.meanLimits()[laterJob])
	}
	if limit := w.computingLimit(1); limit < 1000 {
		t.Errorf("the first job computes under %.0f W", limit)
	}
}

func TestARestartOfAYoungLendersAgentStopsNoBorrower(t *testing.T) {
	for name, c := range map[string]struct{ surge, first string }{
		"they draw little":          {"", `"compute_w": 620, "exchange_w": 400`},
		"they rest, under a rating": {rated, resting},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := tightSite(t, c.surge, c.first+`, "submit_s": 0`, true)
			if !w.laterRuns(50 * time.Second) {
				t.Fatal("the third job waits")
			}
			for id := site.JobID(1); id < laterJob; id++ {
				restart := w.Hit(scenario.Kill, NodeProcess(int(w.Controller(w.Leader()).State().Job(id).Placement[0].Node)-1))
				w.RunUntil(w.Now() + 200*time.Millisecond)
				restart()
			}
			w.wantFirstAttemptAt(t, 130*time.Second)
		})
	}
}

func (w *World) wantFirstAttemptAt(t *testing.T, at time.Duration) {
	t.Helper()
	w.RunUntil(at)
	if job := w.Controller(w.Leader()).State().Job(laterJob); job.State != state.Running || job.AttemptNumber != 1 || job.GivesWay {
		t.Errorf("the third job is %v, at attempt %d, and gives way: %v", job.State, job.AttemptNumber, job.GivesWay)
	}
}

// After every twentieth cycle the lenders go on for 20 s at the draw of their compute phase.
func TestALenderThatSkipsItsPausesStopsNoBorrower(t *testing.T) {
	for _, size := range []int{8, 16} {
		t.Run(fmt.Sprint(size, " accelerators"), func(t *testing.T) {
			t.Parallel()
			w := begin(t, 0, `{"duration_s": 600, "site": {"cap_w": %d, "swing_w": 1000000, "swing_seal": "off", "nodes": 6, "accelerators_per_node": 8, "node_base_w": 3000},
				"jobs": [{"name": "first", "count": 2, "accelerators": %d, "submit_s": 0, "period_s": 3, "duty": 0.5, "compute_w": 620, "exchange_w": 200,
						"long_pause": {"every": 20, "seconds": 20, "draw_w": 620}},
					{"name": "later", "count": 1, "accelerators": 8, "submit_s": 3, "duty": 0.9, "preemptible": true}]}`, 48_400+800*size, size)
			if w.laterRuns(25*time.Second) || !w.laterRuns(55*time.Second) {
				t.Fatal("the third job does not start just when the others are measured")
			}
			w.wantFirstAttemptAt(t, 200*time.Second)
		})
	}
}

// cutUnderTheBorrower lowers the cap until it is short by a part of the third job's need, and returns what puts it back.
func (w *World) cutUnderTheBorrower(part float64) (undo func()) {
	s := w.Controller(w.Leader()).State()
	was, surge := s.Book().Cap, s.Book().Surge
	set := func(watts site.Watts) {
		w.Propose(state.Command{SetCap: &state.SetCap{Watts: watts, Surge: surge}}, func(state.Result) {})
	}
	set(was - s.Spare() - site.Watts(part*float64(s.NeedOf(s.Job(laterJob))[state.WholeSite])))
	return func() { set(was) }
}

func TestAJobThatGrowsDuringAPassingShortageGetsItsLoanBack(t *testing.T) {
	for name, begin := range map[string]func(*World) (end func()){
		"a cut": func(w *World) func() { return w.cutUnderTheBorrower(0.2) },
		"a higher least level": func(w *World) func() {
			set := func(level float64) {
				w.Propose(state.Command{SetLeast: &state.SetLeast{Level: level}}, func(state.Result) {})
			}
			set(0.9)
			return func() { set(0.5) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := tightSite(t, "", growing, true)
			if !w.laterRuns(180 * time.Second) {
				t.Fatal("the third job waits")
			}
			end := begin(w)
			if !w.laterRuns(225 * time.Second) {
				t.Fatal("the shortage stopped the third job")
			}
			w.Hit(scenario.Kill, ControllerProcess(w.Leader()))
			w.RunUntil(230 * time.Second)
			end()
			if w.laterRuns(265 * time.Second) {
				t.Errorf("the third job runs, under %.0f W", w.meanLimits()[laterJob])
			}
			if limit := w.computingLimit(1); limit < 1000 {
				t.Errorf("the first job computes under %.0f W", limit)
			}
		})
	}
}

// For some cycles, a job that a cut has slowed seems to need more than it does.
func TestTheEndOfADeepCutStopsNoBorrower(t *testing.T) {
	for _, lasts := range []time.Duration{6 * time.Second, 9 * time.Second, time.Minute} {
		t.Run(lasts.String(), func(t *testing.T) {
			t.Parallel()
			w := tightSite(t, rated, resting, true)
			w.RunUntil(50 * time.Second)
			w.cutUnderTheBorrower(-0.05)
			if !w.laterRuns(time.Minute) {
				t.Fatal("the third job waits")
			}
			undo := w.cutUnderTheBorrower(1.4)
			w.RunUntil(w.Now() + lasts)
			if w.Controller(w.Leader()).State().Spare() >= 0 {
				t.Fatal("the cap was not cut")
			}
			undo()
			w.wantFirstAttemptAt(t, w.Now()+50*time.Second)
		})
	}
}

// failLendersSensors returns what mends them.
func (w *World) failLendersSensors() (mend []func()) {
	for id := site.JobID(1); id < laterJob; id++ {
		node := w.Controller(w.Leader()).State().Job(id).Placement[0].Node
		mend = append(mend, w.Hit(scenario.BadSensor, NodeProcess(int(node)-1)))
	}
	return mend
}

func TestAJobThatGrowsAsItsSensorsFailKeepsTheLeastLevel(t *testing.T) {
	t.Parallel()
	w := tightSite(t, "", growing, true)
	if !w.laterRuns(198 * time.Second) {
		t.Fatal("the third job waits")
	}
	w.failLendersSensors()
	for w.RunUntil(204 * time.Second); w.Now() < 260*time.Second; w.RunUntil(w.Now() + time.Second) {
		for id := site.JobID(1); id < laterJob; id++ {
			node := w.Controller(w.Leader()).State().Job(id).Placement[0].Node
			if limit := w.Plant.Node(int(node) - 1).LimitInEffect(0); limit < 1000 {
				t.Fatalf("at %v job %d computes under %.0f W", w.Now(), id, limit)
			}
		}
	}
}

func TestAPassingFaultOfALendersSensorsStopsNoBorrower(t *testing.T) {
	t.Parallel()
	w := tightSite(t, "", growing, true)
	if !w.laterRuns(140 * time.Second) {
		t.Fatal("the third job waits")
	}
	mends := w.failLendersSensors()
	w.RunUntil(150 * time.Second)
	if !w.Controller(w.Leader()).State().Job(laterJob).GivesWay {
		t.Error("the third job does not give way")
	}
	for _, mend := range mends {
		mend()
	}
	w.wantFirstAttemptAt(t, 165*time.Second)
}
