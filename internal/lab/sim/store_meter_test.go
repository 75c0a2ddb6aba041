package sim

import (
	"fmt"
	"math"
	"testing"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/cluster/controller"
	"splay/internal/cluster/state"
	"splay/internal/lab/record"
	"splay/internal/power/battery"
	"splay/test/openbug"
)

// misread runs the store's site, whose giant is cancelled at 80 s. From 65 s on, its meter reads what lie makes of its last true
// reading and its present one. misread returns the run, and what the leader took the feed to carry at 129 s, or 0 if it did not say.
func misread(t *testing.T, fields string, lie func(last, now site.Watts) site.Watts) (run *record.Run, said site.Watts) {
	t.Helper()
	w, err := New(parse(t, storeSite, fields, `{"at_s": 80, "do": "cancel", "group": "giant"}`), Options{})
	if err != nil {
		t.Fatal(err)
	}
	var last site.Watts
	w.Misread = func(r *battery.Reading) {
		if w.Now() < 65*time.Second {
			last = r.Feed
			return
		}
		r.Feed = lie(last, r.Feed)
	}
	w.At(129*time.Second, func() {
		w.Visit(w.Leader(), func(now mono.Time, c *controller.Controller) { said = c.StoreFeed(now).Watts })
	})
	if run, err = w.Finish(); err != nil {
		t.Fatal(err)
	}
	return run, said
}

func TestAStoreWhoseMeterHasTheWrongUnitIsNotCountedOn(t *testing.T) {
	t.Parallel()
	for name, scale := range map[string]float64{"kilowatts": 0.001, "milliwatts": 1000, "reversed": -1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			run, said := misread(t, withStore(true), func(_, now site.Watts) site.Watts { return site.Watts(scale * float64(now)) })
			if got := run.Judge(); !got.Held() || said != 0 {
				t.Errorf("the leader gave the draw as %v: %v", said, got.Promises)
			}
		})
	}
}

func TestAFrozenMeterIsNotTakenForTheSitesDraw(t *testing.T) {
	t.Parallel()
	run, said := misread(t, withStore(true), func(last, _ site.Watts) site.Watts { return last })
	if got := run.Judge(); !got.Held() {
		t.Fatal(got.Promises)
	}
	drawW := run.Power[1290].DrawW
	if said != 0 && math.Abs(float64(said)-drawW) > 0.05*drawW {
		t.Errorf("the leader gave %.0f W as %v", drawW, said)
	}
}

const unsealed = `, "swing_seal": "off"`

func TestAMeterThatIsOutByAQuarterOrMoreIsRefused(t *testing.T) {
	t.Parallel()
	for _, seal := range []string{"", unsealed} {
		for _, scale := range []float64{0.1, 0.75, 1.33, 10} {
			t.Run(fmt.Sprint(scale, seal), func(t *testing.T) {
				t.Parallel()
				_, said := misread(t, seal+withStore(true), func(_, now site.Watts) site.Watts { return site.Watts(scale * float64(now)) })
				if said != 0 {
					t.Errorf("the leader gave the draw as %v", said)
				}
			})
		}
	}
}

func TestAMeterThatIsOutByATenthIsRefused(t *testing.T) {
	t.Parallel()
	run, said := misread(t, unsealed+withStore(true), func(_, now site.Watts) site.Watts { return now * 9 / 10 })
	openbug.Expect(t, "a store's meter is believed within the nodes' own error", said != 0, "the leader gave %.0f W as %v", run.Power[1290].DrawW, said)
}

func TestARefusedMeterKeepsAnUnsealedSitesSwing(t *testing.T) {
	t.Parallel()
	var passed []string
	for _, scale := range []float64{2, 0.5, 0.75} {
		run, _ := misread(t, unsealed+withStore(true), func(_, now site.Watts) site.Watts { return site.Watts(scale * float64(now)) })
		if got := run.Judge(); !got.Held() {
			passed = append(passed, fmt.Sprintf("%.0f W at %g times", got.SwingW, scale))
		}
	}
	openbug.Expect(t, "a store whose meter is refused stops at once", len(passed) > 0, "the feed swung by %v", passed)
}

// A new leader knows nothing of the last one's refusal.
func TestANewLeaderDoesNotShowAMeterThatWasRefused(t *testing.T) {
	t.Parallel()
	w, err := New(parse(t, storeSite, withStore(true), `{"at_s": 30, "do": "kill", "target": "leader"}`), Options{})
	if err != nil {
		t.Fatal(err)
	}
	w.Misread = func(r *battery.Reading) { r.Feed /= 10 }
	for at := 33 * time.Second; at < 50*time.Second; at += battery.Poll {
		w.RunUntil(at)
		w.Visit(w.Leader(), func(now mono.Time, c *controller.Controller) {
			if said := c.StoreFeed(now).Watts; said != 0 {
				t.Errorf("at %v the leader gave the draw as %v", at, said)
			}
		})
	}
}

func TestAMeterIsJudgedByTheSensorErrorAsLastStated(t *testing.T) {
	t.Parallel()
	w, err := New(parse(t, storeSite, unsealed+withStore(true), ""), Options{})
	if err != nil {
		t.Fatal(err)
	}
	w.RunUntil(10 * time.Second)
	spec := w.Controller(w.Leader()).State().Node(1).NodeSpec
	spec.Hardware.SensorError = 0.3
	w.Propose(state.Command{Enrol: &spec}, func(state.Result) {})
	w.RunUntil(12 * time.Second)
	w.Misread = func(r *battery.Reading) { r.Feed = r.Feed * 4 / 3 }
	w.RunUntil(50 * time.Second)
	w.Visit(w.Leader(), func(now mono.Time, c *controller.Controller) {
		if status, _ := c.StoreStatus(now); !status.Heard {
			t.Errorf("a meter within the sensors' error is not believed: %v", status.Reason)
		}
	})
}

func tenth(_, now site.Watts) site.Watts { return now / 10 }

func TestAMeterThatReadsATenthKeepsASealedSitesSwing(t *testing.T) {
	t.Parallel()
	run, _ := misread(t, withStore(true), tenth)
	if got := run.Judge(); !got.Held() {
		t.Error(got.Promises)
	}
}

func TestAMeterThatReadsATenthKeepsAnUnsealedSitesSwing(t *testing.T) {
	t.Parallel()
	run, _ := misread(t, unsealed+withStore(true), tenth)
	if got := run.Judge(); !got.Held() {
		t.Error(got.Promises)
	}
}

// The polls then find the job at one point of its cycle for many seconds on end, and their readings are far from its mean draw.
func TestAnHonestMeterIsBelievedBesideAJobThatKeepsTimeWithThePolls(t *testing.T) {
	t.Parallel()
	w, err := New(parse(t, `{"duration_s": 90, "accelerator": {"sensor_average_ms": 1000},
		"site": {"cap_w": 120000, "nodes": 10, "accelerators_per_node": 8, "swing_w": 20000 %s},
		"jobs": [{"name": "giant", "count": 1, "accelerators": 64, "period_s": 0.2, "duty": 0.5, "jitter": 0.001}]}`,
		unsealed+withStore(true)), Options{})
	if err != nil {
		t.Fatal(err)
	}
	refused := false
	for at := time.Second; at < 90*time.Second && !refused; at += time.Second {
		w.RunUntil(at)
		w.Visit(w.Leader(), func(now mono.Time, c *controller.Controller) {
			status, _ := c.StoreStatus(now)
			refused = status.Reason == battery.Mismetered
		})
	}
	openbug.Expect(t, "a meter is refused beside a job that keeps time with the polls", refused, "at %v", w.Now())
}
