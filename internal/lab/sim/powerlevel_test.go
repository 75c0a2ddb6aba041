package sim

import (
	"fmt"
	"math/bits"
	"strings"
	"testing"
	"time"

	"splay/internal/cluster/state"
)

// At their peaks, the protected jobs would hold 44.8 kW of the 82.8 kW that this site has above its floors.
const statedLevelSite = `{"duration_s": 80, "settle_s": 40,
	"site": {"cap_w": 150000, "nodes": 14, "accelerators_per_node": 8, "feeders": 2 %s},
	"jobs": [{"name": "chat", "count": 16, "accelerators": 2, "protected": true, "power_level_w": 1100,
			"period_s": [2, 9], "duty": 0.5, "jitter": 0.7, "compute_w": %d, "exchange_w": 450},
		{"name": "batch", "count": 20, "accelerators": 4, "duty": 0.85}],
	"events": [%s]}`

func TestAProtectedJobHoldsOnlyItsStatedLevel(t *testing.T) {
	t.Parallel()
	run := finish(t, begin(t, 0, statedLevelSite, ``, 1050, ``))
	keeps(t, run.Judge(), "cap", "lease", "jobs", "swing")
	servesAtFullSpeed(t, run)
	if goodput := speed(run, 40, 80); goodput < 0.94 { // 0.86 with no level
		t.Errorf("goodput is %.3f", goodput)
	}
}

func TestAProtectedJobThatWantsMoreStaysAtItsStatedLevel(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ site, events string }{
		"feedback":       {},
		"sealed":         {site: `, "swing_w": 80000, "swing_seal": "on"`},
		"no controllers": {events: `{"at_s": 45, "do": "kill", "target": "controllers:3"}`},
		"no agents":      {events: `{"at_s": 45, "do": "kill", "target": "nodes:14"}`},
		"a cut":          {events: `{"at_s": 35, "do": "set_cap", "cap_w": 100000}`},
		// This has room for the stated levels, and not for the peaks.
		"a curtailment with no controllers": {events: `{"at_s": 45, "do": "curtail", "cap_w": 90000, "ramp_s": 5, "notice_s": 15, "for_s": 40},
			{"at_s": 35, "do": "kill", "target": "controllers:3"}`},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := begin(t, 20, statedLevelSite, c.site, 2000, c.events)
			jobs := leaderState(w).Clone().Jobs(state.Running)
			for at := 55 * time.Second; at < 70*time.Second; at += time.Second {
				w.RunUntil(at)
				for job := range jobs {
					piece := job.Placement[0]
					limit := w.Plant.Node(int(piece.Node) - 1).LimitInEffect(bits.TrailingZeros64(uint64(piece.Slots)))
					if job.Protected && (limit < 1080 || limit > 1100) {
						t.Fatalf("at %v, %s has a limit of %.0f W", at, job.Name, limit)
					}
				}
			}
			got := finish(t, w).Judge()
			keeps(t, got, "cap")
			if strings.Contains(c.events, "curtail") {
				keeps(t, got, "curtail")
			}
		})
	}
}

// The cuts keep only the stated levels for protected jobs, so the nodes must keep those jobs to them, whatever fails.
func TestCurtailmentsHoldBesideStatedLevels(t *testing.T) {
	t.Parallel()
	for seed := 1; seed <= *curtailSeeds/2; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			stated := fmt.Sprintf(`"protected": true, "power_level_w": %d`, 500+seed%5*400)
			text := strings.ReplaceAll(curtailedSite(seed), `"protected": true`, stated)
			keeps(t, finish(t, begin(t, 0, "%s", text)).Judge(), "curtail", "cap", "jobs")
		})
	}
}
