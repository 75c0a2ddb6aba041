package sim

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"splay/internal/site"
	"splay/internal/state"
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
// The manual says that it is within a third of the true loss.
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
			if t.Logf("said %.3f, ran at %.3f: %s", said, actual, why); math.Abs(said-actual) > (1-actual)/3 || !strings.Contains(why, "% of its speed: ") {
				t.Errorf("the jobs were said to run at %.3f and ran at %.3f; the first one %q", said, actual, why)
			}
		})
	}
}
