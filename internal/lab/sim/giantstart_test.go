package sim

import (
	"testing"
	"time"
)

// startOfAGiant returns how long after its submission the last rank of a giant begins, on a standing site that began to rise at 0 s.
func startOfAGiant(t *testing.T, seed int, submitted time.Duration) time.Duration {
	t.Helper()
	w, err := New(parse(t, `{"seed": %d, "duration_s": %g, "settle_s": 18, %s,
		"site": {"cap_w": 864000, "nodes": 108, "accelerators_per_node": 4, "node_base_w": 2400, "feeders": 1,
			"swing_w": 144000, "grid": [{"window_s": 5, "swing_w": 86400}], "limits_from_s": 0.1},
		"jobs": [{"name": "giant", "count": 1, "accelerators": 112, "even": true, "exchange_w": 500, "period_s": 4, "duty": 0.75, "retries": 10, "submit_s": %g},
			{"name": "gang", "count": 38, "accelerators": 8, "even": true, "exchange_w": 500, "period_s": [2, 10]}]}`,
		seed, submitted.Seconds()+8, unevenCards, submitted.Seconds()), Options{Cold: true, StandFrom: 1})
	if err != nil {
		t.Fatal(err)
	}
	attempts := finish(t, w).Jobs[0].Attempts
	if len(attempts) != 1 || attempts[0].Running < submitted {
		t.Fatalf("on seed %d its attempts are %+v", seed, attempts)
	}
	return attempts[0].Running - submitted
}

// The feeder has spent its minute's budget on the rise, so the running jobs must yield all that the giant needs.
func TestAGiantsLastRanksStartSoonAfterItsFirst(t *testing.T) {
	t.Parallel()
	for seed := 1; seed <= 8; seed++ {
		if took := startOfAGiant(t, seed, 18*time.Second); took > 1500*time.Millisecond {
			t.Errorf("on seed %d the last rank began %v after the submission", seed, took)
		}
	}
}

// The minute has room by then, but a corridor at rest fills the window of 5 s.
func TestAGiantWaitsForNoShortWindow(t *testing.T) {
	t.Parallel()
	for seed := 1; seed <= 2; seed++ {
		if took := startOfAGiant(t, seed, 150*time.Second); took > 1500*time.Millisecond {
			t.Errorf("on seed %d the last rank began %v after the submission", seed, took)
		}
	}
}

// restartOfAGiant returns how long a giant on a rising sealed site takes to start again after a crash, or 0 if it has not within 5 s,
// and by how many watts the draw moves meanwhile.
func restartOfAGiant(t *testing.T, seed int, earlier string) (tookS, swingW float64) {
	t.Helper()
	w, err := New(parse(t, `{"seed": %d, "duration_s": 50, "settle_s": 20,
		"site": {"cap_w": 1080000, "nodes": 135, "accelerators_per_node": 4, "node_base_w": 2400, "feeders": 5,
			"swing_w": 180000, "grid": [{"window_s": 15, "swing_w": 108000}], "limits_from_s": 0.1},
		"accelerator": {"floor_w": 654, "idle_w": 200, "actuation_ms": 230, "overshoot": 0.05},
		"jobs": [{"name": "giant", "count": 1, "accelerators": 480, "period_s": 4, "duty": 0.75, "even": true, "retries": 10},
			{"name": "small", "count": 11, "accelerators": 4, "even": true}],
		"events": [%s {"at_s": 45, "do": "crash", "group": "giant"}]}`, seed, earlier), Options{})
	if err != nil {
		t.Fatal(err)
	}
	run := finish(t, w)
	return run.Judge().Failures[0].RestartS, run.Swing(44*time.Second, 47*time.Second)
}

// A giant that keeps its place leaves its least draws where they are, so the draw moves by under 30 kW. One that has lost it moves it by about 90 kW.
func TestACurtailmentThatIsOverSlowsNoRestart(t *testing.T) {
	t.Parallel()
	for name, earlier := range map[string]string{
		"no curtailment":          "",
		"one that is over":        `{"at_s": 3, "do": "curtail", "cap_w": 1079000, "for_s": 2},`,
		"one that is an hour off": `{"at_s": 3600, "do": "curtail", "cap_w": 1079000, "notice_s": 3597, "for_s": 2},`,
	} {
		if took, swing := restartOfAGiant(t, 1, earlier); took == 0 || took >= 2.5 || swing > 50_000 {
			t.Errorf("with %s the restart takes %.1f s, where 0 stands for never, and moves the draw by %.0f W", name, took, swing)
		}
	}
}

// lastingCurtailment binds nothing, but no giant keeps its place in the corridor while it holds.
const lastingCurtailment = `{"at_s": 3, "do": "curtail", "cap_w": 1079000, "for_s": 600},`

func TestAGiantThatHasLostItsPlaceInTheCorridorStartsAgain(t *testing.T) {
	t.Parallel()
	for seed := 1; seed <= 8; seed++ {
		if took, _ := restartOfAGiant(t, seed, lastingCurtailment); took == 0 || took >= 2.5 {
			t.Errorf("on seed %d the restart takes %.1f s, where 0 stands for never", seed, took)
		}
	}
}
