package faults

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"splay/internal/cluster/events"
	"splay/internal/cluster/state"
	"splay/internal/lab/scenario"
	"splay/internal/lab/sim"
)

// Every job here asks to be ended after a short lull, and only one truly hangs. Meanwhile splay slows the jobs, hides them
// under ballast, and loses its leaders, its nodes and its sensors. No other job may be called hung, and that one not too soon.
func TestHangSearch(t *testing.T) {
	const seedsPerTrial = 10 // each of these trials takes as long as so many of the others
	for n := range (*seeds + seedsPerTrial - 1) / seedsPerTrial {
		seed := *firstSeed + n
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			trial := drawHangTrial(seed)
			if err := trial.run(t); err != nil {
				t.Errorf("%v; replay it with: go test ./test/faults -run TestHangSearch -seeds 1 -seed %d -story -v", err, seed)
			}
		})
	}
}

func TestHangsThatWereMisjudged(t *testing.T) {
	for name, seed := range map[string]int64{
		"a raised limit makes a job's bursts too short to be seen":  1109,
		"ballast hides some jobs at the end of a stall":             50307,
		"a peek goes only under a draw that was ballast's":          1145,
		"a frozen sensor with no noise does not follow the ballast": 297,
		"exchanges that counted as work pass for a long burst":      58,
	} {
		if err := drawHangTrial(seed).run(t); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestAFrozenSensorWithNoNoiseEndsNoJobThatHasNoBallast(t *testing.T) {
	if err := drawHangTrial(570).run(t); err != nil {
		t.Error(err)
	}
}

type object = map[string]any

// hangTrial is a scenario whose first job hangs at some time.
type hangTrial struct {
	file         object
	hangAt, span time.Duration
	// plain says that nothing hides that hang, so that it must be ended.
	plain bool
	kind  string
}

const (
	hangNodes, hangCards             = 6, 4
	hangBaseW, hangFloorW, hangPeakW = 1000, 654, 2000
	hangFloorsW                      = hangNodes * (hangBaseW + hangCards*hangFloorW)
	hangRangeW                       = hangNodes * hangCards * (hangPeakW - hangFloorW)
)

func oneOf[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func drawHangTrial(seed int64) *hangTrial {
	random := rand.New(rand.NewPCG(uint64(seed), 61))
	spanS, hangAtS := oneOf(random, 10, 15, 30), 100+random.IntN(40)
	trial := &hangTrial{hangAt: time.Duration(hangAtS) * time.Second, span: time.Duration(spanS) * time.Second}
	site := object{
		"cap_w": hangFloorsW + hangRangeW*oneOf(random, 0.5, 0.7, 1.1), "nodes": hangNodes, "accelerators_per_node": hangCards,
		"node_base_w": hangBaseW, "controllers": 3, "feeders": 2,
	}
	trial.kind = oneOf(random, "default", "budget", "sealed")
	switch trial.kind {
	case "budget":
		site["swing_w"] = hangRangeW * oneOf(random, 0.15, 0.4)
		site["swing_seal"] = "off"
	case "sealed":
		site["swing_w"] = hangRangeW * oneOf(random, 0.15, 0.4)
		site["swing_seal"] = "on"
	}
	accelerator := object{"peak_w": hangPeakW, "floor_w": hangFloorW, "idle_w": 200, "sensor_noise": oneOf(random, 0, 0.02)}
	trial.file = object{"seed": seed, "duration_s": hangAtS + spanS + 30, "site": site, "accelerator": accelerator}
	rough := random.IntN(2) == 0
	if rough {
		accelerator["sensor_noise"] = 0.03
		accelerator["sensor_error"] = 0.05
		accelerator["sensor_average_ms"] = oneOf(random, 25, 25, 1000)
		trial.file["actual"] = object{
			"sensor_hold_ms": 100, "sensor_bias": 0.03, "sensor_offset": oneOf(random, -0.02, 0, 0.02), "card_spread": 0.04,
			"flag_late_ms": 200, "flag_missed": oneOf(random, 0.3, 1), "flag_false": oneOf(random, 0, 0.02),
		}
	}
	victim := object{"name": "victim", "count": 1, "accelerators": 8, "period_s": oneOf(random, 2, 5), "stall_after_s": spanS, "retries": 1}
	bystanders := []object{drawBystander(random, "gang", 8, spanS), drawBystander(random, "small", 4, spanS), drawBystander(random, "late", 4, spanS)}
	trial.file["jobs"] = append([]object{victim}, bystanders...)
	faults := drawHangFaults(random, hangAtS)
	has := func(do string) bool {
		return slices.ContainsFunc(faults, func(fault object) bool { return fault["do"] == do })
	}
	if has("stall") {
		// A job that draws as much when it waits as when it works shows no stall, and leaves the others' to look like their own.
		for _, job := range bystanders {
			job["exchange_w"] = 400
			job["period_s"] = 3
		}
	}
	trial.file["events"] = append(faults, object{"at_s": hangAtS, "do": "hang", "group": "victim"})
	trial.plain = !rough && len(faults) == 0 && trial.kind == "default"
	return trial
}

// drawBystander draws a job that never hangs, and whose pauses are shorter than its span.
func drawBystander(random *rand.Rand, name string, accelerators, spanS int) object {
	computeW := oneOf(random, 900, 1400, 2000)
	job := object{
		"name": name, "count": 1, "accelerators": accelerators, "stall_after_s": spanS, "retries": 1, "hook": random.IntN(4) == 0,
		"period_s": oneOf(random, 0.3, 1, 3, 6), "duty": oneOf(random, 0.15, 0.5, 0.85),
		"compute_w": computeW, "exchange_w": float64(computeW) * oneOf(random, 0.25, 0.5, 0.8, 1),
	}
	if random.IntN(3) == 0 {
		job["period_s"] = 2
		job["long_pause"] = object{"every": 10, "seconds": 0.3 * float64(spanS), "draw_w": 220}
	}
	if name == "late" {
		job["submit_s"] = 5 + random.IntN(30)
		job["setup_s"] = 2 * spanS
	}
	return job
}

// drawHangFaults draws up to three things that could make a working job look hung.
func drawHangFaults(random *rand.Rand, untilS int) (faults []object) {
	for range random.IntN(4) {
		lowCapW := hangFloorsW + hangRangeW*oneOf(random, 0.001, 0.05, 0.2)
		fault := oneOf(random,
			object{"do": "set_cap", "cap_w": lowCapW},
			object{"do": "curtail", "cap_w": lowCapW, "ramp_s": 5, "notice_s": 10},
			object{"do": "kill", "target": oneOf(random, "leader", "controllers:2", "controllers:3", "nodes:1", "nodes:3")},
			object{"do": "pause", "target": oneOf(random, "leader", "nodes:1")},
			object{"do": "isolate", "target": oneOf(random, "leader", "nodes:1", "feeder:1")},
			object{"do": "bad_sensor", "target": oneOf(random, "nodes:1", "nodes:6")},
			object{"do": "set_telemetry_lag", "lag_ms": 2000},
			object{"do": "set_network", "loss": 0.2},
			object{"do": "stall"},
		)
		fault["at_s"] = 30 + random.IntN(untilS-30)
		fault["for_s"] = oneOf(random, 2, 20, 50)
		faults = append(faults, fault)
	}
	return faults
}

func (h *hangTrial) run(t *testing.T) error {
	file, err := json.Marshal(h.file)
	if err != nil {
		return err
	}
	if *story {
		t.Logf("%s", file)
	}
	s, err := scenario.Parse(file)
	if err != nil {
		return err
	}
	w, err := sim.New(s, sim.Options{})
	if err != nil {
		return err
	}
	var endedAfter time.Duration
	for w.Now() < s.Duration() && endedAfter == 0 {
		w.RunUntil(w.Now() + 250*time.Millisecond)
		leader := w.Controller(w.Leader())
		if leader == nil {
			continue
		}
		for e := range leader.State().Events().Find(events.Query{Kinds: []events.Kind{events.JobHung}}) {
			if e.Job != w.JobID(0) || w.Now() < h.hangAt {
				return fmt.Errorf("at %v, job %q was called hung", w.Now(), leader.State().Job(e.Job).Name)
			}
			endedAfter = w.Now() - h.hangAt
		}
		if endedAfter != 0 && leader.State().Job(w.JobID(0)).Failures == 0 && leader.State().Job(w.JobID(0)).State != state.Stopping {
			return fmt.Errorf("at %v, the hang is on record, and the attempt goes on", w.Now())
		}
	}
	t.Logf("%s, plain %t, faults %d, span %v: ended after %v", h.kind, h.plain, len(s.Events)-1, h.span, endedAfter)
	// The hang may have come at the end of an exchange, which the lull takes in. Ballast may hide its first seconds.
	const exchange, lateness = 2500 * time.Millisecond, 10 * time.Second
	switch {
	case endedAfter != 0 && endedAfter < h.span-exchange:
		return fmt.Errorf("the hang was ended after %v, and its span is %v", endedAfter, h.span)
	case h.plain && (endedAfter == 0 || endedAfter > h.span+lateness):
		return fmt.Errorf("the hang was ended after %v, or with 0 never, and its span is %v", endedAfter, h.span)
	}
	return w.Err()
}
