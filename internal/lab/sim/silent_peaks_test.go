package sim

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"splay/internal/lab/scenario"
)

// Fourteen jobs have the least level only with what ten idle nodes lend. One's node falls silent, and then its limits go to their peaks unseen.
func TestASilentNodesPeakComesOutOfTheLoansThatJobsWereAdmittedOn(t *testing.T) {
	t.Parallel()
	const capW = 24 * (4800 + 1900)
	for _, feeders := range []int{1, 2} { // With more, the full feeders' jobs live on their own allocations, which leaves too few loans.
		w := begin(t, 15, `{"duration_s": 30, "settle_s": 29, "accelerator": {"idle_w": 590},
			"site": {"cap_w": %d, "swing_w": 1000000, "swing_seal": "off", "nodes": 24, "feeders": %d, "accelerators_per_node": 8},
			"jobs": [{"name": "a", "count": 14, "accelerators": 8, "even": true, "duty": 0.99, "exchange_w": 1500}]}`, capW, feeders)
		node := int(w.Controller(w.Leader()).State().Job(1).Placement[0].Node) - 1
		w.Isolate(false, NodeProcess(node))
		for at := 20 * time.Second; at < 30*time.Second; at += 10 * time.Millisecond {
			w.RunUntil(at)
			w.Plant.Node(node).ResetLimits()
		}
		draw := 0.0
		for _, row := range finish(t, w).Power[200:] {
			draw = max(draw, row.DrawW)
		}
		if draw > capW {
			t.Errorf("with %d feeders the site draws %.0f W, under a cap of %d W", feeders, draw, capW)
		}
	}
}

// Some nodes fall silent on an empty site, and then protected and ordinary jobs come. Each that starts has what it was admitted at.
func TestSearchForAProtectedStartThatSilentNodesLeaveShort(t *testing.T) {
	t.Parallel()
	protected := 0
	for seed := 1; seed <= *silentSeeds; seed++ {
		random := rand.New(rand.NewPCG(uint64(seed), 40))
		aboveFloor, silent := oneOf(random, 2600, 3500, 5000, 8000), 1+random.IntN(2)
		nodes := max(oneOf(random, 6, 8, 12), nodesToCover(silent, aboveFloor))
		text := fmt.Sprintf(`{"seed": %d, "duration_s": 70,
			"site": {"cap_w": %d, "swing_w": 1000000, "swing_seal": "off", "nodes": %d, "feeders": %d, "accelerators_per_node": 8},
			"jobs": [{"name": "a", "count": %d, "accelerators": %d, "submit_s": [10, 20], "duty": 0.99, "exchange_w": 1500},
				{"name": "serving", "protected": true, "count": %d, "accelerators": %d, "submit_s": [9, 14], "duty": 0.99, "exchange_w": 1500}],
			"events": [{"at_s": 5, "do": "kill", "target": "nodes:%d"}]}`,
			seed, nodes*(4800+aboveFloor), nodes, oneOf(random, 1, 1, 2),
			oneOf(random, 2, 5, 30), oneOf(random, 1, 2, 4, 8), oneOf(random, 1, 2, 4), oneOf(random, 1, 2, 4), silent)
		w := begin(t, 50, "%s", text)
		for id, limit := range w.meanLimits() {
			least := 900.0
			if w.Controller(w.Leader()).State().Job(id).Protected {
				least = 1800
				protected++
			}
			if limit < least {
				t.Errorf("job %d has a mean limit of %.0f W, and not %.0f W, on %s", id, limit, least, text)
				break
			}
		}
	}
	if protected < *silentSeeds/2 {
		t.Errorf("only %d protected jobs started", protected)
	}
}

// The cap has 21 kW for jobs. The silent node's peak takes 11.2 kW, the protected jobs 5.6 kW and the others 3.2 kW.
func TestASilentNodeBesideProtectedJobsLeavesTheOthersTheirWatts(t *testing.T) {
	t.Parallel()
	limits := begin(t, 30, `{"duration_s": 50, "site": {"cap_w": 49800, "swing_w": 1000000, "swing_seal": "off", "nodes": 6, "accelerators_per_node": 8},
		"jobs": [{"name": "serving", "protected": true, "count": 1, "accelerators": 4, "submit_s": 10, "duty": 0.99, "exchange_w": 1500},
			{"name": "a", "count": 2, "accelerators": 4, "submit_s": 17, "duty": 0.99, "exchange_w": 1500}],
		"events": [{"at_s": 5, "do": "kill", "target": "nodes:1"}]}`).meanLimits()
	if limits[1] < 1800 || min(limits[2], limits[3]) < 900 {
		t.Errorf("the jobs' mean limits are %v", limits)
	}
}

// The jobs and the silent node's peak fill the cap exactly. That node's feeder has a protected job, whose boost it cannot also have.
func TestASilentNodeIsNotKeptTheBoostsOfNodesThatAreHeard(t *testing.T) {
	t.Parallel()
	begin(t, 50, `{"seed": 45, "duration_s": 70,
		"site": {"cap_w": 78400, "swing_w": 1000000, "swing_seal": "off", "nodes": 8, "feeders": 2, "accelerators_per_node": 8},
		"jobs": [{"name": "a", "count": 2, "accelerators": 8, "submit_s": [10, 20], "duty": 0.99, "exchange_w": 1500},
			{"name": "serving", "protected": true, "count": 4, "accelerators": 4, "submit_s": [9, 14], "duty": 0.99, "exchange_w": 1500}],
		"events": [{"at_s": 5, "do": "kill", "target": "nodes:1"}]}`).haveTheirNeeds(t, 6)
}

// replacedBesideAPeak has the cap's 8 kW held by preemptible jobs on some feeders, which urgent ones replace once the last node is silent.
// That node's peak is 11.2 kW.
func replacedBesideAPeak(t *testing.T, seal string, feeders, jobs, size int) (w *World, heal func()) {
	w = begin(t, 5, `{"seed": 78, "duration_s": 90,
		"site": {"cap_w": 27200, "swing_w": 1000000, "swing_seal": %q, "nodes": 4, "feeders": %d, "accelerators_per_node": 8},
		"jobs": [{"name": "victim", "count": %[3]d, "accelerators": %[4]d, "preemptible": true},
			{"name": "urgent", "count": %[3]d, "accelerators": %[4]d, "priority": 1, "submit_s": 10, "duty": 0.99, "exchange_w": 1500}]}`, seal, feeders, jobs, size)
	return w, w.Isolate(false, NodeProcess(3))
}

func TestAJobHasTheLeastLevelBesidePeaksThatNoLoansCover(t *testing.T) {
	t.Parallel()
	w, _ := replacedBesideAPeak(t, "off", 1, 1, 8)
	w.RunUntil(30 * time.Second)
	if limits := w.meanLimits(); limits[2] < 900 {
		t.Errorf("the jobs' mean limits are %v", limits)
	}
}

// The cap has 13 kW for jobs, so 1.8 kW beside the silent node's peak. That is too little for a full node, and enough for half of one.
func TestAJobWaitsRatherThanUncoverASilentNodesPeak(t *testing.T) {
	t.Parallel()
	limits := begin(t, 40, `{"duration_s": 60, "site": {"cap_w": 41800, "swing_w": 1000000, "swing_seal": "off", "nodes": 6, "accelerators_per_node": 8},
		"jobs": [{"name": "full", "count": 1, "accelerators": 8, "submit_s": 10}, {"name": "half", "count": 2, "accelerators": 4, "submit_s": 11, "duty": 0.99, "exchange_w": 1500}],
		"events": [{"at_s": 5, "do": "kill", "target": "nodes:1"}]}`).meanLimits()
	if len(limits) != 1 || limits[2] < 900 {
		t.Errorf("the running jobs' mean limits are %v", limits)
	}
}

// A job starts beside a peak that nothing can cover. That node comes back, and then falls silent again.
func TestAPeakComesBeforeTheLeastLevelOfAJobThatStartedEarlier(t *testing.T) {
	t.Parallel()
	w, heal := replacedBesideAPeak(t, "off", 1, 1, 8)
	w.At(45*time.Second, heal)
	w.RunUntil(20 * time.Second)
	w.Hit(scenario.Kill, ControllerProcess(w.Leader()))
	w.RunUntil(30 * time.Second)
	if limit := w.meanLimits()[2]; limit < 900 || limit > 1050 {
		t.Errorf("under a new leader its mean limit is %.0f W, and not the least level", limit)
	}
	w.RunUntil(60 * time.Second)
	w.Isolate(false, NodeProcess(3))
	w.RunUntil(70 * time.Second)
	if limit := w.meanLimits()[2]; limit < 800 || limit > 860 {
		t.Errorf("in the second silence its mean limit is %.0f W, and not an equal share of 850 W", limit)
	}
}

// The rack has 8 kW for jobs, and each node a slice of 4 kW. The two jobs need 7.2 kW, and are put on one node.
func TestAJobHasTheLeastLevelWhereNodesLendNoSlices(t *testing.T) {
	t.Parallel()
	limits := begin(t, 30, `{"duration_s": 50,
		"site": {"cap_w": 64000, "nodes": 2, "accelerators_per_node": 8, "swing_w": 64000, "swing_seal": "on", "wiring": [{"name": "rack", "nodes": 2, "hard_w": 17600}]},
		"jobs": [{"name": "a", "count": 1, "accelerators": 4, "submit_s": 5, "duty": 0.99, "exchange_w": 1500},
			{"name": "serving", "count": 1, "accelerators": 4, "protected": true, "submit_s": 10}]}`).meanLimits()
	if limits[1] < 900 {
		t.Errorf("the ordinary job's mean limit is %.0f W", limits[1])
	}
}

// The feeder with one job also has the silent node, whose allocation of 2 kW stays in its share.
func TestASealedSitesSharesLeaveTheLeastLevelBesideASilentNode(t *testing.T) {
	t.Parallel()
	w, _ := replacedBesideAPeak(t, "on", 2, 3, 4)
	w.RunUntil(50 * time.Second)
	if limits := w.meanLimits(); min(limits[4], limits[5], limits[6]) < 900 {
		t.Errorf("the jobs' mean limits are %v", limits)
	}
}

// The rack has room for the protected job's peak and the silent node's, and for nothing more.
func TestAProtectedJobKeepsItsPeakWhereARackHasRoomBesideASilentNode(t *testing.T) {
	t.Parallel()
	if before, after := besideASilentNeighbour(t, 20_800); min(before, after) < 1900 {
		t.Errorf("its mean limit went from %.0f W to %.0f W", before, after)
	}
}

// besideASilentNeighbour returns a protected job's mean limit, before and after an idle node of its rack is killed.
func besideASilentNeighbour(t *testing.T, rackW int) (before, after float64) {
	w := begin(t, 70, protectedInARack, "off", rackW, 1)
	neighbour := int(w.Controller(w.Leader()).State().Job(w.JobID(0)).Placement[0].Node) % 4
	before = w.meanLimits()[w.JobID(0)]
	w.Hit(scenario.Kill, NodeProcess(neighbour))
	w.RunUntil(100 * time.Second)
	return before, w.meanLimits()[w.JobID(0)]
}
