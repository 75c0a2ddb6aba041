package sim

import (
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/test/openbug"
)

// The floors are 19.2 kW, and the accelerators that go deaf can draw 11.2 kW more. The cut comes at 23 s.
func TestACutWaitsUntilAcceleratorsAreSeenToObeyIt(t *testing.T) {
	const (
		stall = `{"at_s": 15, "do": "stall", "for_s": 20}`
		deaf  = `, {"at_s": 21, "do": "deafen_card", "target": "nodes:8"}`
		end   = 50

		restartBefore = `, {"at_s": 18, "do": "kill", "target": "nodes:8", "for_s": 0.2}`
		restartAfter  = `, {"at_s": 27, "do": "kill", "target": "nodes:8", "for_s": 0.2}`
	)
	for name, c := range map[string]struct {
		events     string
		cut        site.Watts
		fromS, byS float64
	}{
		"the jobs work":                {"", 38_000, 23, 25},
		"they work, and it is deep":    {"", 24_000, 23, 28},
		"they stall":                   {stall, 24_000, 35, 38},
		"they stall, and some go deaf": {stall + deaf, 24_000, end, end},
		"agents restart before it":     {stall + restartBefore, 24_000, 35, 38},
		"agents restart after it":      {stall + restartAfter, 24_000, 35, 38},
	} {
		for _, feeder := range []*site.FeederID{nil, new(site.FeederID)} {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				w := begin(t, 22, `{"duration_s": 60, "site": {"cap_w": 50000, "swing_w": 1000000, "swing_seal": "off", "nodes": 8, "accelerators_per_node": 4},
					"jobs": [{"name": "a", "count": 32, "accelerators": 1}], "events": [%s]}`, c.events)
				for node := 0; c.events == stall+deaf && node < 8; node++ {
					w.Plant.Node(node).ResetLimits() // and the deaf ones stay there
				}
				w.RunUntil(23 * time.Second)
				w.Propose(state.Command{SetCap: &state.SetCap{Feeder: feeder, Watts: c.cut}}, func(state.Result) {})
				for ; w.Now() < end*time.Second; w.RunUntil(w.Now() + 20*time.Millisecond) {
					if whole, feeders := w.Controller(w.Leader()).State().CapsInForce(); whole == c.cut || feeders[0] == c.cut {
						break
					}
				}
				t.Logf("it is not in force until %v", w.Now())
				if at := w.Now().Seconds(); at < c.fromS || at > c.byS {
					t.Fail()
				}
			})
		}
	}
}

func TestALowerNamedLimitWaitsForStalledJobs(t *testing.T) {
	t.Parallel()
	w := begin(t, 23, `{"duration_s": 60, "site": {"cap_w": 80000, "swing_w": 1000000, "swing_seal": "off", "nodes": 8, "accelerators_per_node": 4,
		"wiring": [{"name": "row", "nodes": 8, "hard_w": 50000}]},
		"jobs": [{"name": "a", "count": 32, "accelerators": 1}], "events": [{"at_s": 15, "do": "stall", "for_s": 20}]}`)
	w.Propose(state.Command{LowerLimits: []state.LimitCap{{Name: "row-0", Watts: 24_000}}}, func(state.Result) {})
	w.RunUntil(34 * time.Second)
	limit, _ := w.Controller(w.Leader()).State().Limit("row-0")
	openbug.Expect(t, "a named limit is confirmed beside stalled jobs", limit.InForce == 24_000, "the limit is at %+v", limit)
}
