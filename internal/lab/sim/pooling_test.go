package sim

import "testing"

const smallFeeders = `{"duration_s": 60, "settle_s": 30,
	"site": {"cap_w": 250000, "nodes": 24, "accelerators_per_node": 8, "feeders": %d %s},
	"jobs": [{"name": "a", "count": 24, "accelerators": 8 %s}], "events": [%s]}`

func TestSmallFeedersPoolTheirWattsWhereTheirCapsHaveRoom(t *testing.T) {
	t.Parallel()
	goodput := func(feeders int, feederCap string) float64 {
		run, err := Run(t.Context(), parse(t, smallFeeders, feeders, feederCap, "", ""), Options{})
		if err != nil {
			t.Fatal(err)
		}
		got := run.Judge()
		if !got.Held() {
			t.Errorf("with %d feeders%s, a promise broke: %+v", feeders, feederCap, got)
		}
		return got.Goodput
	}
	one, apart := goodput(1, ""), goodput(12, `, "feeder_cap_w": 21000`)
	for _, feederCap := range []string{"", `, "feeder_cap_w": 28000`} {
		pooled := goodput(12, feederCap)
		t.Logf("goodput is %.4f on one feeder, %.4f on twelve with no room, and %.4f with room%s", one, apart, pooled, feederCap)
		if pooled < one-(one-apart)/3 || one-apart < 0.01 {
			t.Errorf("they regain under two thirds of the difference")
		}
	}
}

// Jobs that hardly rest hand back no watts unless their level falls.
func TestPooledFeedersKeepEveryPromiseThroughACutAndAFailover(t *testing.T) {
	t.Parallel()
	const events = `{"at_s": 33, "do": "set_cap", "cap_w": 200000}, {"at_s": 40, "do": "kill", "target": "leader", "for_s": 5},
		{"at_s": 50, "do": "set_cap", "cap_w": 180000}`
	for _, jobs := range []string{"", `, "period_s": 40, "duty": 0.95`} {
		run, err := Run(t.Context(), parse(t, smallFeeders, 12, `, "feeder_cap_w": 28000`, jobs, events), Options{})
		if err != nil {
			t.Fatal(err)
		}
		if got := run.Judge(); !got.Held() {
			t.Errorf("with jobs%s, a promise broke: %+v", jobs, got)
		}
	}
}
