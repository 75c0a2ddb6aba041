package sim

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/lab/record"
	"splay/internal/lab/scenario"
	"splay/internal/power/curtail"
)

var curtailSeeds = flag.Int("curtail-seeds", 40, "how many seeds TestCurtailmentSearch runs")

func oneOf[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

// curtailedSite draws a site of 12 nodes of 4 accelerators, with curtailments that can be met, and faults from a second after the last order.
// Its floors are 28.8 kW. The 20 accelerators that cannot be shed, and the others idle, draw up to 20.4 kW and their overshoot.
func curtailedSite(seed int) string {
	random := rand.New(rand.NewPCG(uint64(seed), 40))
	var events []string
	deep := false
	for range 1 + random.IntN(3) {
		watts, by := oneOf(random, 22500, 25000, 28000, 33000, 40000, 55000, 75000), 20+random.IntN(25)
		deep = deep || watts < 31000
		events = append(events, fmt.Sprintf(`{"at_s": %d, "do": "curtail", "cap_w": %d, "ramp_s": %d, "notice_s": %d, "for_s": %d}`,
			by, watts, oneOf(random, 0, 5, 12, 30), by-3-random.IntN(3), 3+random.IntN(15)))
	}
	for range random.IntN(4) {
		at, length := 7+40*random.Float64(), oneOf(random, 0.6, 3, 15, 60)
		fault := oneOf(random, `"kill", "target": "leader"`, `"kill", "target": "controllers:2"`, `"kill", "target": "controllers:3"`,
			`"pause", "target": "controllers:2"`, `"stall_disk", "target": "controllers:3"`, `"isolate", "target": "feeder:0"`,
			`"isolate", "target": "nodes:3"`, `"set_network", "loss": 1`, `"set_network", "delay_ms": 120`, `"kill", "target": "nodes:12"`)
		if deep && strings.HasSuffix(fault, `"nodes:12"`) { // only an agent can stop a job
			at, length = 7+5*random.Float64(), min(length, 3)
		}
		events = append(events, fmt.Sprintf(`{"at_s": %.2f, "for_s": %v, "do": %s}`, at, length, fault))
	}
	return fmt.Sprintf(`{"seed": %d, "duration_s": 65, "settle_s": 64,
		"site": {"cap_w": 72000, "nodes": 12, "accelerators_per_node": 4, "feeders": 2 %s}, %s
		"network": {"clock_drift_ppm": %d},
		"jobs": [{"name": "serving", "count": 2, "accelerators": 2, "protected": true, "jitter": 0.5},
			{"name": "kept", "count": 2, "accelerators": 5}, {"name": "spot", "count": 4, "accelerators": 6, "preemptible": true},
			{"name": "brief", "count": 12, "accelerators": 2, "preemptible": true, "priority": -1, "submit_s": [1, 50], "work_s": [3, 20]},
			{"name": "late", "count": 3, "accelerators": 2, "protected": %v, "submit_s": [1, 50], "work_s": [5, 30]}],
		"events": [%s]}`, seed,
		oneOf(random, ``, `, "surge": {"ratio": 1.25, "seconds": 10}`, `, "swing_w": 30000`, `, "swing_w": 40000, "swing_seal": "on"`,
			`, "node_idle_w": 1300`, `, "wiring": [{"name": "rack", "nodes": 3, "hard_w": 20000}]`),
		oneOf(random, ``, `"accelerator": {"actuation_ms": 230, "overshoot": 0.05}, "actual": {"write_ms": [2, 10], "actuation_ms": [20, 90], "card_spread": 0.05},`),
		oneOf(random, 200, 2000), random.IntN(2) == 0, strings.Join(events, ", "))
}

func keeps(t *testing.T, got *record.Summary, promises ...string) {
	t.Helper()
	for _, name := range promises {
		at := slices.IndexFunc(got.Promises, func(p record.Promise) bool { return p.Name == name })
		if breaches := got.Promises[at].Breaches; len(breaches) > 0 {
			t.Errorf("%s: %v", name, breaches)
		}
	}
}

// The true draw is within every curtailment, whatever fails once the nodes have heard of it.
func TestCurtailmentSearch(t *testing.T) {
	t.Parallel()
	for seed := 1; seed <= *curtailSeeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := begin(t, 0, "%s", curtailedSite(seed))
			keeps(t, finish(t, w).Judge(), "curtail", "cap", "jobs")
			for job := range w.Controller(w.Leader()).State().Jobs(state.Queued, state.Running, state.Stopping, state.Done) {
				if job.Failures+job.Losses > 0 || !job.Preemptible && job.Preemptions > 0 {
					t.Errorf("job %s has had %v", job.Name, job.Events)
				}
			}
			if t.Failed() {
				t.Log(curtailedSite(seed))
			}
		})
	}
}

// Its floors are 96 kW, and its protected jobs need 22.4 kW above theirs.
const servingSite = `{"duration_s": %d, "settle_s": 30,
	"site": {"cap_w": 240000, "nodes": 20, "accelerators_per_node": 8, "feeders": 2, "swing_w": %d},
	"jobs": [{"name": "serving", "count": 4, "accelerators": 4, "protected": true, "jitter": 0.5},
		{"name": "kept", "count": 24, "accelerators": 2}, {"name": "spot", "count": 48, "accelerators": 2, "preemptible": true}],
	"events": [%s]}`

func servesAtFullSpeed(t *testing.T, run *record.Run) {
	t.Helper()
	for _, job := range run.Jobs {
		if speed := job.ProgressS / run.Scenario.DurationS; job.Group.Protected && speed < 0.985 {
			t.Errorf("%s ran at %.3f of its speed", job.Name, speed)
		}
	}
}

func TestARampKeepsTheSwingBudgetThroughAChangeOfLeader(t *testing.T) {
	t.Parallel()
	run := finish(t, begin(t, 0, servingSite, 320, 60000,
		`{"at_s": 170, "do": "curtail", "cap_w": 170000, "ramp_s": 20, "notice_s": 130, "for_s": 15}, {"at_s": 120, "do": "kill", "target": "leader", "for_s": 15}`))
	keeps(t, run.Judge(), "curtail", "cap", "lease", "jobs", "swing")
	servesAtFullSpeed(t, run)
	if before, after := speed(run, 40, 60), speed(run, 300, 320); after < before-0.02 {
		t.Errorf("goodput was %.3f before, and is %.3f after", before, after)
	}
}

func TestPreemptibleJobsGiveWayBeforeProtectedOnesAreSlowed(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]string{
		"sound":          ``,
		"no controllers": `, {"at_s": 15, "do": "kill", "target": "controllers:3", "for_s": 50}`,
		"nor agents":     `, {"at_s": 15, "do": "kill", "target": "controllers:3", "for_s": 50}, {"at_s": 17, "do": "kill", "target": "nodes:20", "for_s": 2}`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := begin(t, 0, servingSite, 110, 240000, `{"at_s": 40, "do": "curtail", "cap_w": 104000, "ramp_s": 10, "notice_s": 30, "for_s": 20}`+fault)
			run := finish(t, w)
			keeps(t, run.Judge(), "curtail", "cap", "lease", "jobs")
			servesAtFullSpeed(t, run)
			shed, final := 0, w.Controller(w.Leader()).State()
			for job := range final.Jobs(state.Running) {
				shed += job.Preemptions
			}
			if shed != 24 || final.Count(state.Running) != 76 { // each frees 600 W of the 14.4 kW that are lacking
				t.Errorf("%d jobs were shed, and %d run at the end", shed, final.Count(state.Running))
			}
		})
	}
}

func TestOtherJobsAreShedInPlaceOfThoseWhoseAgentsAreDead(t *testing.T) {
	t.Parallel()
	keeps(t, judged(t, servingSite, 50, 240000,
		`{"at_s": 40, "do": "curtail", "cap_w": 86000, "notice_s": 30, "for_s": 20}, {"at_s": 15, "do": "kill", "target": "nodes:6"}`), "curtail")
}

func TestProtectedJobsKeepTheirSpeedThroughAnOutageAndALock(t *testing.T) {
	t.Parallel()
	w := begin(t, 0, `{"duration_s": 120, "settle_s": 119, "site": {"cap_w": 60000, "nodes": 6, "accelerators_per_node": 8, "feeders": 2},
		"jobs": [{"name": "serving", "count": 5, "accelerators": 2, "protected": true, "period_s": 3, "duty": 0.7, "start": "locked"},
			{"name": "others", "count": 19, "accelerators": 2, "period_s": 3, "duty": 0.7, "start": "locked", "priority": 100}],
		"events": [{"at_s": 60, "do": "kill", "target": "controllers:3", "for_s": 50}, {"at_s": 80, "do": "kill", "target": "nodes:6", "for_s": 20}]}`)
	servesAtFullSpeed(t, finish(t, w))
	delayed := map[bool]time.Duration{}
	for job := range w.Controller(w.Leader()).State().Jobs(state.Running) {
		delayed[job.Protected] += job.Delayed
	}
	if delayed[true] > 0 || delayed[false] == 0 {
		t.Errorf("protected jobs were delayed by %v, and the others by %v", delayed[true], delayed[false])
	}
}

func TestNoJobStartsThatACurtailmentCouldNotShed(t *testing.T) {
	t.Parallel()
	run := finish(t, begin(t, 0, `{"duration_s": 130, "settle_s": 129, "site": {"cap_w": 32000, "nodes": 4, "accelerators_per_node": 4, "swing_w": 64000},
		"jobs": [{"name": "first", "count": 2, "accelerators": 4, "submit_s": 5}, {"name": "last", "count": 2, "accelerators": 4, "submit_s": 8}],
		"events": [{"at_s": 110, "do": "curtail", "cap_w": 7300, "notice_s": 108, "for_s": 10}]}`))
	keeps(t, run.Judge(), "curtail", "jobs")
	for _, job := range run.Jobs {
		if waited := job.Started > 120*time.Second; job.State != record.Running || waited != (job.Group.Name == "last") {
			t.Errorf("%s started at %v, and is %v", job.Name, job.Started, job.State)
		}
	}
}

// Feeder 1 and row-1 are both the second half of the site. Their floors are 48 kW.
func TestACurtailedPartLeavesItsWattsToTheRest(t *testing.T) {
	t.Parallel()
	wired := strings.Replace(servingSite, `"feeders": 2`, `"feeders": 2, "wiring": [{"name": "row", "nodes": 10, "hard_w": 155000}]`, 1)
	for _, scope := range []curtail.Scope{curtail.OnFeeder(1), {Limit: "row-1"}} {
		for _, outage := range []bool{false, true} {
			w := begin(t, 10, wired, 40, 240000, "")
			order := &state.Curtail{Scope: scope, Intervals: []state.Interval{{Watts: 80000, In: 15 * time.Second, For: 10 * time.Second}}, Ramp: 8 * time.Second}
			w.Propose(state.Command{Curtail: order}, func(state.Result) {})
			w.RunUntil(12 * time.Second)
			if outage {
				w.Hit(scenario.Kill, ControllerProcess(1), ControllerProcess(2))
			}
			most := highestLimits(w, 25*time.Second, 35*time.Second)
			if most[1] > 80000 || most[1] < 75000 || most[0] < 110000 || !outage && most[0] < 140000 {
				t.Errorf("%v, with an outage %v: the halves' limits came to %v", scope, outage, most)
			}
			if after := highestLimits(w, 39*time.Second, 40*time.Second); after[1] < 90000 {
				t.Errorf("%v, with an outage %v: afterwards they came to %v", scope, outage, after)
			}
		}
	}
}

// highestLimits returns the highest sum of the limits on each half of the site.
func highestLimits(w *World, from, until time.Duration) (most [2]site.Watts) {
	for at := from; at < until; at += 100 * time.Millisecond {
		w.RunUntil(at)
		var limits [2]site.Watts
		for node := range 20 {
			for card := range 8 {
				limit, _ := w.Plant.Node(node).Limit(card)
				limits[node/10] += limit
			}
		}
		most = [2]site.Watts{max(most[0], limits[0]), max(most[1], limits[1])}
	}
	return most
}

// The cap leaves 12.4 kW above the floors. A job of 4 needs 1.6 kW of that, or 5.6 kW if it is protected.
func TestAProtectedJobIsAdmittedAtFullPower(t *testing.T) {
	t.Parallel()
	run := finish(t, begin(t, 0, `{"duration_s": 60, "settle_s": 59, "site": {"cap_w": 26800, "nodes": 6, "accelerators_per_node": 4, "swing_w": 64000},
		"jobs": [{"name": "spot", "count": 3, "accelerators": 4, "preemptible": true, "priority": -1},
			{"name": "vast", "count": 1, "accelerators": 12, "protected": true, "submit_s": 2},
			{"name": "first", "count": 2, "accelerators": 4, "protected": true, "submit_s": 5, "work_s": 25},
			{"name": "third", "count": 1, "accelerators": 4, "protected": true, "submit_s": 10}]}`))
	for _, job := range run.Jobs {
		wrong := false
		switch job.Group.Name {
		case "vast":
			wrong = job.State != record.Refused
		case "first": // the second of them has all the others preempted
			wrong = job.State != record.Done || job.Ended > 34*time.Second
		case "third":
			wrong = job.State != record.Running || job.Started < 30*time.Second
		}
		if wrong {
			t.Errorf("%s ran from %v to %v, and is %v", job.Name, job.Started, job.Ended, job.State)
		}
	}
}
