package sim

import "testing"

func TestPowerPriorityCountsAcrossFeedersAsWithinOne(t *testing.T) {
	lead := map[int]float64{}
	for _, feeders := range []int{1, 2} {
		run, err := Run(t.Context(), parse(t, `{"duration_s": 90, "settle_s": 30,
			"site": {"cap_w": 20000, "swing_w": 1000000, "nodes": 2, "accelerators_per_node": 8, "feeders": %d},
			"jobs": [{"name": "high", "count": 1, "accelerators": 8, "priority": 100, "duty": 0.95},
				{"name": "low", "count": 1, "accelerators": 8, "priority": -100, "duty": 0.95}]}`, feeders), Options{})
		if err != nil {
			t.Fatal(err)
		}
		high, low := run.Jobs[0].ProgressS, run.Jobs[1].ProgressS
		if lead[feeders] = high / low; !run.Judge().Held() || low < 10 {
			t.Errorf("on %d feeders the low job did %.0f s of work, and the run broke %v", feeders, low, run.Judge().Broken())
		}
	}
	if lead[1] < 1.2 || lead[2]-1 < (lead[1]-1)/2 {
		t.Errorf("the high job was %.2f times as fast as the low one on one feeder, and %.2f times on two", lead[1], lead[2])
	}
}
