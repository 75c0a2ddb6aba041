package sim

import (
	"flag"
	"fmt"
	"math/bits"
	"math/rand/v2"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

// The first jobs draw little until 200 s, and the protected one starts on the difference.
func TestAProtectedBorrowerLeavesEarlierJobsTheLeastLevel(t *testing.T) {
	w := begin(t, 240, `{"duration_s": 300, "site": {"cap_w": 58800, "swing_w": 1000000, "swing_seal": "off", "nodes": 6, "accelerators_per_node": 8, "node_base_w": 3000},
		"jobs": [{"name": "first", "count": 2, "accelerators": 8, "period_s": 400, "duty": 0.99, "jitter": 0, "exchange_w": 300,
				"shape": [[0.5, 0.2], [0.5, 1]], "start": "locked"},
			{"name": "later", "count": 1, "accelerators": 8, "submit_s": 3, "duty": 0.95, "protected": true}]}`)
	if limit := w.computingLimit(1); limit < 900 {
		t.Errorf("the first job computes at %.0f W", limit)
	}
}

func TestAJobThatStartsBesideASilentNodeHasTheLeastLevel(t *testing.T) {
	w := begin(t, 90, `{"duration_s": 250, "site": {"cap_w": 35200, "swing_w": 1000000, "swing_seal": "off", "nodes": 4, "accelerators_per_node": 8, "node_base_w": 3000},
		"jobs": [{"name": "a", "count": 1, "accelerators": 8, "even": true, "submit_s": 50, "duty": 0.95},
			{"name": "small", "count": 1, "accelerators": 2, "submit_s": 55, "work_s": 5}],
		"events": [{"at_s": 10, "do": "kill", "target": "nodes:1", "for_s": 90}]}`)
	s := w.Controller(w.Leader()).State()
	if large, small := s.Job(1).State, s.Job(2).State; large != state.Queued || small != state.Queued {
		t.Fatalf("beside a peak of 11.2 kW, where the cap has 4 kW, the large job is %v and the small one is %v", large, small)
	}
	w.RunUntil(140 * time.Second)
	if small := w.Controller(w.Leader()).State().Job(2).State; small != state.Done {
		t.Errorf("the small job is %v", small)
	}
	if limit := w.computingLimit(1); limit < 900 {
		t.Errorf("it computes at %.0f W, where the least level is 1,000 W", limit)
	}
}

var silentSeeds = flag.Int("silent-seeds", 24, "how many seeds TestSearchForAStartThatSilentNodesLeaveShort runs")

// Some nodes fall silent on an empty site whose equal share is under the least level of 1,000 W. Every job that starts has that level.
func TestSearchForAStartThatSilentNodesLeaveShort(t *testing.T) {
	t.Parallel()
	started := 0
	for seed := 1; seed <= *silentSeeds; seed++ {
		random := rand.New(rand.NewPCG(uint64(seed), 39))
		nodes := oneOf(random, 4, 8, 12, 18)
		aboveFloor, feeders, count := oneOf(random, 1000, 2000, 2600), oneOf(random, 1, 1, 2, 3), oneOf(random, 1, 3, 30)
		size, silent := oneOf(random, 2, 4, 8, 16), 1+random.IntN(2)
		check := func(nodes int, caps, seal string) {
			text := fmt.Sprintf(`{"seed": %d, "duration_s": 70,
				"site": {%s, "swing_w": 1000000, "swing_seal": %q, "nodes": %d, "feeders": %d, "accelerators_per_node": 8},
				"jobs": [{"name": "a", "count": %d, "accelerators": %d, "submit_s": [10, 20], "duty": 0.99, "exchange_w": 1500}],
				"events": [{"at_s": 5, "do": "kill", "target": "nodes:%d"}]}`,
				seed, caps, seal, nodes, feeders, count, size, silent)
			limits := begin(t, 50, "%s", text).meanLimits()
			started += len(limits)
			for id, limit := range limits {
				if limit < 900 {
					t.Errorf("job %d has a mean limit of %.0f W on %s", id, limit, text)
					break
				}
			}
		}
		// The site is tried grown so that its loans cover the peaks, and then as it is: plain, sealed or under its feeders' caps.
		grown, each := max(nodes, nodesToCover(silent, aboveFloor)), 4800+aboveFloor
		check(grown, fmt.Sprintf(`"cap_w": %d`, grown*each), "off")
		caps := fmt.Sprintf(`"cap_w": %d`, nodes*each)
		if random.IntN(3) == 0 {
			caps = fmt.Sprintf(`"cap_w": %d, "feeder_cap_w": %d`, nodes*16000, (nodes+feeders-1)/feeders*each)
		}
		check(nodes, caps, oneOf(random, "off", "on"))
	}
	if started < *silentSeeds {
		t.Errorf("only %d jobs started", started)
	}
}

// nodesToCover returns the fewest nodes whose cap has room for one full node beside the peaks of some silent ones.
func nodesToCover(silent, aboveFloor int) int { return (silent*11200+3200)/aboveFloor + 1 }

// meanLimits runs on for 10 s, and returns the mean limit of each running job's first accelerator.
func (w *World) meanLimits() map[site.JobID]float64 {
	const looks, over = 100, 10 * time.Second
	limits := map[site.JobID]float64{}
	jobs := w.Controller(w.Leader()).State().Clone().Jobs(state.Running)
	for range looks {
		w.RunUntil(w.Now() + over/looks)
		for job := range jobs {
			piece := job.Placement[0]
			limits[job.ID] += w.Plant.Node(int(piece.Node)-1).LimitInEffect(bits.TrailingZeros64(uint64(piece.Slots))) / looks
		}
	}
	return limits
}
