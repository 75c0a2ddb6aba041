package sim

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/controller"
	"splay/internal/cluster/state"
	"splay/internal/lab/scenario"
	"splay/internal/power/level"
	"splay/internal/power/telemetry"
)

func TestAGangIsToldOfTheFeederThatSlowsIt(t *testing.T) {
	t.Parallel()
	w, err := New(parse(t, `{"duration_s": 60, "site": {"cap_w": 200000, "nodes": 8, "accelerators_per_node": 8, "feeders": 2},
		"jobs": [{"name": "gang", "count": 1, "accelerators": 64}]}`), Options{})
	if err != nil {
		t.Fatal(err)
	}
	why := func() string { return w.Controller(w.Leader()).JobNews(w.JobID(0)).Why }
	if w.RunUntil(25 * time.Second); why() != "" {
		t.Errorf("with watts to spare: %s", why())
	}
	w.Propose(state.Command{SetCap: &state.SetCap{Watts: 23_000, Feeder: new(site.FeederID(1))}}, func(state.Result) {})
	for at := 30 * time.Second; at <= time.Minute; at += time.Second {
		if w.RunUntil(at); !strings.Contains(why(), "feeder 1 is at its cap of 23 kW") {
			t.Fatalf("at %v: %q", at, why())
		}
	}
}

// The leader's bound is what an alert pages on. It must agree with the verdict on the true draw.
func TestTheReportedSwingIsUnderItsBoundWhileTheSiteFillsAndEmpties(t *testing.T) {
	for name, shape := range map[string]string{
		"wide swings":   `"exchange_w": 600`,
		"gentle swings": `"compute_w": 1400, "exchange_w": 1000`,
		"no swing":      `"compute_w": 1400, "exchange_w": 1400`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := parse(t, `{"duration_s": 420, "site": {"cap_w": 160000, "nodes": 10, "accelerators_per_node": 8},
				"jobs": [{"name": "j", "count": 24, "accelerators": 2, "submit_s": 5, %s}],
				"events": [{"at_s": 330, "do": "cancel", "group": "j"}]}`, shape)
			w, err := New(s, Options{})
			if err != nil {
				t.Fatal(err)
			}
			for at := 3 * time.Second; at <= s.Duration(); at += time.Second {
				w.RunUntil(at)
				news, _ := w.Controller(w.Leader()).SiteNews()
				if returning := news.History[len(news.History)-1].Returning; news.Swing >= news.SwingBound && !returning {
					t.Fatalf("at %v the swing is %v, and its bound %v", at, news.Swing, news.SwingBound)
				}
			}
		})
	}
}

// The figure is read off a curve that is learnt only near the limits that the job has had.
// It must be within a quarter of the true loss.
func TestASlowJobIsToldHowMuchSpeedItLoses(t *testing.T) {
	for _, capW := range []int{60_000, 75_000, 95_000} {
		t.Run(fmt.Sprint(capW), func(t *testing.T) {
			t.Parallel()
			w, err := New(parse(t, `{"duration_s": 300, "site": {"cap_w": %d, "nodes": 8, "accelerators_per_node": 8},
				"jobs": [{"name": "j", "count": 16, "accelerators": 4, "period_s": [2, 4]}]}`, capW), Options{})
			if err != nil {
				t.Fatal(err)
			}
			work := func() (seconds float64) {
				for _, outcome := range w.Plant.Outcomes() {
					seconds += outcome.WorkS
				}
				return seconds
			}
			w.RunUntil(200 * time.Second)
			before, said := work(), 0.0
			for range 100 {
				w.RunUntil(w.Now() + time.Second)
				for job := range 16 {
					said += float64(w.Controller(w.Leader()).JobNews(w.JobID(job)).Report.Speed) / 1600
				}
			}
			actual, why := (work()-before)/1600, w.Controller(w.Leader()).JobNews(w.JobID(0)).Why
			if t.Logf("said %.3f, ran at %.3f: %s", said, actual, why); math.Abs(said-actual) > (1-actual)/4 || !strings.Contains(why, "% of its speed: ") {
				t.Errorf("the jobs were said to run at %.3f and ran at %.3f; the first one %q", said, actual, why)
			}
		})
	}
}

// watched is a world whose leader is asked what it would tell an operator.
type watched struct{ *World }

func watch(t *testing.T, text string, args ...any) watched {
	t.Helper()
	w, err := New(parse(t, text, args...), Options{})
	if err != nil {
		t.Fatal(err)
	}
	return watched{w}
}

func (w watched) job(index int) controller.JobNews {
	return w.Controller(w.Leader()).JobNews(w.JobID(index))
}

func (w watched) site() *controller.SiteNews {
	news, _ := w.Controller(w.Leader()).SiteNews()
	return &news
}

func (w watched) bound() telemetry.Bound {
	bound, _, _ := w.site().Bound(w.Controller(w.Leader()).State().Book().Feeders)
	return bound
}

// fullSite has room for 48 jobs of two accelerators, which could draw 192 kW.
const fullSite = `{"duration_s": 120, "site": {"cap_w": %d, "nodes": 12, "accelerators_per_node": 8, "feeders": 2 %s},
	"jobs": [{"name": "j", "count": 48, "accelerators": 2, "period_s": [2, 4] %s}], "events": [%s]}`

func TestTheSiteAndItsJobsAreToldWhichBoundHolds(t *testing.T) {
	for name, c := range map[string]struct {
		capW       int
		site, jobs string
		bound      telemetry.Bound
		words      string
	}{
		"a tight cap":              {100_000, "", "", telemetry.ByCap, "to keep the site under its cap"},
		"a tight cap and a rating": {100_000, `, "surge": {"ratio": 1.25, "seconds": 10}`, "", telemetry.ByCap, "to keep the site under its cap"},
		"tight feeders":            {500_000, `, "feeder_cap_w": 50000`, "", telemetry.ByFeederCap, "is at its cap of 50 kW"},
		"a burst of starts":        {500_000, "", `, "submit_s": 5`, telemetry.BySwing, "swing budget"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := watch(t, fullSite, c.capW, c.site, c.jobs, "")
			for at := 80 * time.Second; at < 100*time.Second; at += time.Second {
				w.RunUntil(at)
				var ballast, draw site.Watts
				history := w.site().History
				for _, sample := range history[len(history)-40:] {
					ballast, draw = ballast+sample.Ballast, draw+sample.Draw
				}
				if w.bound() != c.bound || ballast > draw/500 {
					t.Fatalf("at %v the bound is %d, and %v burns", at, w.bound(), ballast/40)
				}
			}
			slow := 0
			for job := range 48 {
				if why := w.job(job).Why; strings.HasPrefix(why, "loses") {
					if slow++; !strings.Contains(why, c.words) {
						t.Errorf("job %d %s", job, why)
					}
				}
			}
			if slow < 4 {
				t.Errorf("only %d jobs are told that they are slow", slow)
			}
		})
	}
}

func TestAJobIsToldThatItHasStalledOnlyWhileItHas(t *testing.T) {
	for name, jobs := range map[string]string{"usual jobs": "", "jobs that mostly rest": `, "duty": 0.2`} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := watch(t, fullSite, 150_000, "", jobs, `{"at_s": 60, "do": "stall", "for_s": 30}`)
			for second := 1; second <= 120; second++ {
				w.RunUntil(time.Duration(second) * time.Second)
				during, outside := second >= 75 && second <= 90, second <= 60 || second >= 96
				for job := range 48 {
					news := w.job(job)
					if stalled := strings.HasPrefix(news.Why, "stalled"); during && (!stalled || news.Report.Speed != 0) || outside && stalled {
						t.Fatalf("at %d s job %d has a speed of %v and is told %q", second, job, news.Report.Speed, news.Why)
					}
				}
				if why := w.site().Burning(); during && jobs == "" && why != level.ForStalledJobs {
					t.Fatalf("at %d s the reason for ballast is %d", second, why)
				}
			}
		})
	}
}

func TestThePlannedDrawStaysUnderTheCapThroughAFailover(t *testing.T) {
	t.Parallel()
	w := watch(t, fullSite, 130_000, "", "", "")
	w.RunUntil(100 * time.Second)
	bound := w.site().SwingBound
	w.Hit(scenario.Kill, ControllerProcess(w.Leader()))
	w.RunUntil(105 * time.Second)
	history := w.site().History
	for _, sample := range history {
		if sample.Line > sample.Cap || float64(sample.SwingBound) > 1.05*float64(bound) {
			t.Fatalf("the swing's bound was %v, and the new leader has %+v", bound, sample)
		}
	}
	if len(history) < 30 {
		t.Errorf("the new leader has only %d samples", len(history))
	}
}

// Under this budget, too many jobs end a compute phase in the time that a card takes to begin burning.
func TestASiteThatIsNotReadyForAStallSaysSoUnlessItMayBurnEnough(t *testing.T) {
	t.Parallel()
	run := func(ready bool) *controller.SiteNews {
		w := watch(t, `{"duration_s": 100, "site": {"cap_w": 130000, "nodes": 12, "accelerators_per_node": 8, "swing_w": 14000, "swing_ready": %t, "swing_seal": "off"},
			"accelerator": {"actuation_ms": 200}, "jobs": [{"name": "j", "count": 96, "accelerators": 1, "period_s": [1, 1.5]}]}`, ready)
		w.RunUntil(100 * time.Second)
		news := w.site()
		t.Logf("ready %t: a stall would swing by %v, and %.0f kJ were burnt", ready, news.StallSwing(), news.BallastJoules/1000)
		return news
	}
	if frugal, ready := run(false), run(true); frugal.StallSwing() <= frugal.SwingBudget || ready.StallSwing() != 0 || ready.BallastJoules <= frugal.BallastJoules {
		t.Fail()
	}
}

// Nodes go to the standby and come back, and for a moment both allocators plan for them.
func TestAControllerThatPausesDoesNotWidenTheBoundOnTheSwing(t *testing.T) {
	t.Parallel()
	w := watch(t, fullSite, 130_000, "", "", "")
	w.RunUntil(90 * time.Second)
	bound := w.site().SwingBound
	for pause := 50 * time.Millisecond; pause <= 450*time.Millisecond; pause += 50 * time.Millisecond {
		for _, id := range w.Members() {
			if id == w.Leader() {
				continue
			}
			undo := w.Hit(scenario.Pause, ControllerProcess(id))
			w.RunUntil(w.Now() + pause)
			undo()
			if w.RunUntil(w.Now() + 1530*time.Millisecond); float64(w.site().SwingBound) > 1.05*float64(bound) {
				t.Fatalf("a pause of %v took the bound from %v to %v", pause, bound, w.site().SwingBound)
			}
		}
	}
}

func TestAJobsDrawIsThatOfAWholeCycle(t *testing.T) {
	t.Parallel()
	for _, period := range []float64{3.5, 7} {
		w := watch(t, `{"duration_s": 120, "site": {"cap_w": 50000, "nodes": 1, "accelerators_per_node": 8},
			"jobs": [{"name": "j", "count": 1, "accelerators": 8, "period_s": %v, "duty": 0.8}]}`, period)
		least, most := site.Watts(math.MaxInt32), site.Watts(0)
		for second := 90; second < 120; second++ {
			w.RunUntil(time.Duration(second) * time.Second)
			least, most = min(least, w.job(0).Report.Draw), max(most, w.job(0).Report.Draw)
		}
		if least < most*3/4 {
			t.Errorf("with a period of %v s, a steady job is said to draw from %v to %v", period, least, most)
		}
	}
}

func TestAJobThatStaysStalledIsPossiblyHung(t *testing.T) {
	t.Parallel()
	w := watch(t, `{"duration_s": 450, "site": {"cap_w": 32000, "nodes": 3, "accelerators_per_node": 8},
		"jobs": [{"name": "j", "count": 12, "accelerators": 2, "period_s": [2, 4]}], "events": [{"at_s": 60, "do": "stall", "for_s": 390}]}`)
	for second := 80; second <= 420; second += 10 {
		w.RunUntil(time.Duration(second) * time.Second)
		for job := range 12 {
			news := w.job(job)
			if hung := strings.HasPrefix(news.Why, "possibly hung"); news.Report.Speed != 0 || !hung && (second == 420 || !strings.HasPrefix(news.Why, "stalled")) {
				t.Fatalf("at %d s job %d has a speed of %v and is told %q", second, job, news.Report.Speed, news.Why)
			}
		}
	}
}

func TestANewLeaderCallsNoSoundNodeSilent(t *testing.T) {
	t.Parallel()
	w := watch(t, fullSite, 200_000, "", "", `{"at_s": 20, "do": "kill", "target": "leader"}`)
	for at := 20 * time.Second; at < 24*time.Second; at += 10 * time.Millisecond {
		if w.RunUntil(at); w.Leader() == 0 || w.Controller(w.Leader()) == nil {
			continue
		}
		for job := range 48 {
			if why := w.job(job).Why; strings.Contains(why, "silent") {
				t.Fatalf("at %v job %d is told %q", at, job, why)
			}
		}
	}
}
