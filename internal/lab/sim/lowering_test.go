package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/lab/record"
	"splay/internal/lab/scenario"
)

// lowered returns a busy site of 16 nodes, whose floors are 76.8 kW, with more fields and events.
func lowered(t *testing.T, seconds int, siteFields, events string) *World {
	t.Helper()
	t.Parallel()
	w, err := New(parse(t, `{"duration_s": %d, "settle_s": 25, "site": {"nodes": 16, "accelerators_per_node": 8, "feeders": 2, %s},
		"jobs": [{"name": "j", "count": 64, "accelerators": 2}], "events": [%s]}`, seconds, siteFields, events), Options{})
	if err != nil {
		t.Fatal(err)
	}
	return w
}

func keepsPromises(t *testing.T, w *World) *record.Run {
	t.Helper()
	run, err := w.Finish()
	if err != nil {
		t.Fatal(err)
	}
	for _, promise := range run.Judge().Promises {
		if len(promise.Breaches) > 0 {
			t.Errorf("%s: %v", promise.Name, promise.Breaches)
		}
	}
	return run
}

func (w *World) replicated() *state.State { return w.Controller(w.Leader()).State() }

const quarterOverAMinute = `{"at_s": 30, "do": "curtail", "cap_w": 144000, "ramp_s": 60, "for_s": 70, "notice_s": 20}`

func TestACurtailmentFollowsItsRampThroughAChangeOfLeader(t *testing.T) {
	for name, rating := range map[string]string{"plain": "", "rated": `, "surge": {"ratio": 1.25, "seconds": 10}`} {
		t.Run(name, func(t *testing.T) {
			w := lowered(t, 165, `"cap_w": 192000`+rating, quarterOverAMinute+`, {"at_s": 55, "do": "kill", "target": "leader", "for_s": 10}`)
			// The judge holds the grants under the line. The cap in force must be too, and no more than 5 s ahead of it.
			line := func(at time.Duration) site.Watts { return site.Watts(w.scenario.Left(192000, at)) }
			for now := time.Duration(0); now < 165*time.Second; now += 500 * time.Millisecond {
				if w.RunUntil(now); w.Controller(w.Leader()) == nil {
					continue
				}
				if got := w.replicated().Book().InForce; got > line(now)+100 || got < min(line(now-3*time.Second), line(now+5*time.Second)) {
					t.Fatalf("at %v, %v is in force where the ramp is at %v", now, got, line(now))
				}
			}
			var ballast, draw float64
			for _, row := range keepsPromises(t, w).Power[260:950] {
				ballast, draw = ballast+row.BallastW, draw+row.DrawW
			}
			if ballast > 0.001*draw {
				t.Errorf("%.2f%% of the draw was burnt against the cut", 100*ballast/draw)
			}
		})
	}
}

func TestACurtailmentHoldsThoughRaftCannotCommit(t *testing.T) {
	for name, fault := range map[string]string{
		"leases go on":     `"do": "stall_disk", "target": "controllers:3"`,
		"leases come back": `"do": "kill", "target": "controllers:2"`,
	} {
		t.Run(name, func(t *testing.T) {
			w := lowered(t, 60, `"cap_w": 192000`, `{"at_s": 25, "do": "curtail", "cap_w": 120000, "ramp_s": 10, "notice_s": 20}, {"at_s": 15, "for_s": 25, `+fault+`}`)
			if last := keepsPromises(t, w).Power[599]; last.GrantedW < 115_000 {
				t.Errorf("only %v is granted in the end", last.GrantedW)
			}
		})
	}
}

func TestTheLowestCurtailmentWinsAndOneUnderTheFloorsShedsAllItCan(t *testing.T) {
	w := lowered(t, 45, `"cap_w": 192000`, `{"at_s": 10, "do": "curtail", "cap_w": 150000, "for_s": 25},
		{"at_s": 15, "do": "curtail", "cap_w": 1000, "for_s": 5}, {"at_s": 16, "do": "curtail", "cap_w": 170000},
		{"at_s": 25, "do": "set_cap", "cap_w": 140000, "for_s": 5}`)
	for second, want := range []site.Watts{13: 150_000, 19: 76_800, 23: 150_000, 29: 140_000, 33: 150_000, 40: 170_000} {
		if w.RunUntil(time.Duration(second) * time.Second); want != 0 && w.replicated().Book().InForce != want {
			t.Errorf("at %d s, %v is in force, want %v", second, w.replicated().Book().InForce, want)
		}
	}
	keepsPromises(t, w)
}

func TestAJobTooLargeForACurtailmentWaitsAndLetsOthersPass(t *testing.T) {
	t.Parallel()
	w, err := New(parse(t, `{"duration_s": 60, "site": {"cap_w": 60000, "nodes": 4, "accelerators_per_node": 8, "swing_w": 1e6},
		"jobs": [{"name": "large", "count": 1, "accelerators": 24, "submit_s": 6}, {"name": "small", "count": 1, "accelerators": 2, "submit_s": 8}],
		"events": [{"at_s": 2, "do": "curtail", "cap_w": 24000, "for_s": 38}]}`), Options{})
	if err != nil {
		t.Fatal(err)
	}
	w.RunUntil(20 * time.Second)
	if why := w.Controller(w.Leader()).JobNews(w.JobID(0)).Why; !strings.Contains(why, "curtailed to 24 kW by curtailment 1, which ends in 20s") {
		t.Errorf("the large job's reason is %q", why)
	}
	if why := w.Controller(w.Leader()).JobNews(w.JobID(1)).Why; strings.Contains(why, "queue") {
		t.Errorf("the small job's reason is %q", why)
	}
	if jobs := keepsPromises(t, w).Jobs; jobs[0].Started < 40*time.Second || jobs[0].Started > 43*time.Second || jobs[1].Started > 10*time.Second {
		t.Errorf("they started at %v and %v", jobs[0].Started, jobs[1].Started)
	}
}

func TestACurtailmentOutlastsWrongWallClocks(t *testing.T) {
	w := lowered(t, 60, `"cap_w": 192000`, `{"at_s": 20, "do": "curtail", "cap_w": 120000, "for_s": 600, "notice_s": 15}`)
	restart := func(at, step time.Duration, ids ...site.ControllerID) {
		w.RunUntil(at)
		for _, id := range ids {
			w.StepWallClock(id, step)
			defer w.Hit(scenario.Kill, ControllerProcess(id))()
		}
		w.RunUntil(at + time.Second)
	}
	expect := func(at time.Duration, want site.Watts) {
		if w.RunUntil(at); w.replicated().Book().InForce != want {
			t.Errorf("at %v, %v is in force, want %v", at, w.replicated().Book().InForce, want)
		}
	}
	// Controllers that restart one by one take the site's clock from the others.
	for id := range site.ControllerID(3) {
		restart(time.Duration(6+4*id)*time.Second, 24*time.Hour, id+1)
	}
	expect(21*time.Second, 120_000)
	// If all restart together they believe their own. Once those are put right, nothing has been forgotten.
	restart(25*time.Second, 0, 1, 2, 3)
	expect(35*time.Second, 192_000)
	restart(40*time.Second, -24*time.Hour, 1, 2, 3)
	expect(50*time.Second, 120_000)
}

const metered = `"cap_w": 212000, "meter": {"most_w": 50000, "other_w": 20000, "lag_ms": 2500, "noise": 0.002}`

func TestOtherLoadComesOffTheCapAndIsSeldomWritten(t *testing.T) {
	w := lowered(t, 200, metered, `{"at_s": 170, "do": "add_load", "load_w": 25000}`)
	run := keepsPromises(t, w)
	kept := slices.DeleteFunc(slices.Clone(run.Column("leader_other_w")[:1700]), func(watts float64) bool { return !(watts > 0) })
	kept = slices.Compact(kept)
	if last, moves := kept[len(kept)-1], len(kept)-1; last < 20_000 || last > 24_000 || moves > 6 {
		t.Errorf("%v W is kept for 20 kW, after %d changes", last, moves)
	}
}

func TestAFaultyMeterOnlyMakesTheSiteMoreCareful(t *testing.T) {
	for _, fault := range []string{"silent", "frozen", "nonsense"} {
		t.Run(fault, func(t *testing.T) {
			w := lowered(t, 120, metered, `{"at_s": 70, "do": "bad_meter", "fault": "`+fault+`"}, {"at_s": 75, "do": "add_load", "load_w": 28000}`)
			w.RunUntil(70 * time.Second)
			trusted := w.replicated().Book().Other
			if w.RunUntil(102 * time.Second); trusted > 45_000 || w.replicated().Book().Other != 50_000 {
				t.Errorf("%v was kept, and then %v", trusted, w.replicated().Book().Other)
			}
			keepsPromises(t, w)
		})
	}
}
