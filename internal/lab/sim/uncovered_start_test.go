package sim

import (
	"strings"
	"testing"
	"time"

	"splay/internal/cluster/state"
	"splay/internal/lab/scenario"
	"splay/test/openbug"
)

// waitsUntilDeclaredOff kills a node of an idle site. A job for one node must then say what it waits for, and start once that is seen to.
func waitsUntilDeclaredOff(t *testing.T, capW, nodes int) {
	t.Parallel()
	w := begin(t, 5, `{"duration_s": 150, "site": {"cap_w": %d, "swing_w": 1000000, "swing_seal": "off", "nodes": %d, "accelerators_per_node": 8},
		"jobs": [{"name": "a", "count": 1, "accelerators": 8, "submit_s": 10, "duty": 0.99, "exchange_w": 1500}]}`, capW, nodes)
	w.Hit(scenario.Kill, NodeProcess(0))
	w.RunUntil(100 * time.Second)
	leader := w.Controller(w.Leader())
	job, why := leader.State().Job(1), leader.JobNews(1).Why
	if job.State != state.Queued || !strings.Contains(why, leader.State().Node(1).Name) || !strings.Contains(why, "splay nodes down") {
		t.Fatalf("the job is %v, and says %q", job.State, why)
	}
	w.Propose(state.Command{Down: &state.Down{Node: 1}}, func(state.Result) {})
	w.RunUntil(120 * time.Second)
	w.haveTheirNeeds(t, 1)
}

// The cap has 8 kW above the floors, and the silent node's peak alone is 11.2 kW.
func TestNoJobStartsBesideASilentPeakThatNothingCovers(t *testing.T) {
	waitsUntilDeclaredOff(t, 27_200, 4)
}

// The cap has 13 kW for jobs, so 1.8 kW beside the dead node's peak. The job needs 3.2 kW.
func TestAJobThatOneDeadNodeKeepsOffAnIdleSiteNamesItAndTheWayOut(t *testing.T) {
	waitsUntilDeclaredOff(t, 41_800, 6)
}

// besideAFailedSilentNode cuts a node off from a busy site. It returns the draw 5 s later, when that node's limits go to their peaks.
func besideAFailedSilentNode(t *testing.T, seal string, capW, nodes, feeders int) (w *World, draw float64, heal func()) {
	w = begin(t, 15, `{"duration_s": 60, "site": {"cap_w": %d, "swing_w": 1000000, "swing_seal": %q, "nodes": %d, "feeders": %d, "accelerators_per_node": 8},
		"jobs": [{"name": "a", "count": %[3]d, "accelerators": 8, "even": true, "duty": 0.99, "exchange_w": 1500}]}`, capW, seal, nodes, feeders)
	heal = w.Isolate(false, NodeProcess(0))
	w.RunUntil(20 * time.Second)
	w.Plant.Node(0).ResetLimits()
	w.RunUntil(20*time.Second + time.Millisecond)
	for node := range nodes {
		watts, _ := w.Plant.Node(node).Draw()
		draw += watts
	}
	return w, draw, heal
}

// The cap has 28 kW for jobs, so 16.8 kW beside the silent node's peak. The three others have allocations of 7 kW.
func TestNodesGiveUpTheirAllocationsForASilentPeakThatNoLoansCover(t *testing.T) {
	t.Parallel()
	const capW = 47_200
	for _, feeders := range []int{1, 2, 4} {
		w, draw, heal := besideAFailedSilentNode(t, "off", capW, 4, feeders)
		if draw > capW {
			t.Errorf("with %d feeders the site draws %.0f W", feeders, draw)
		}
		heal()
		w.RunUntil(35 * time.Second)
		for job, limit := range w.meanLimits() {
			if limit < 1400 {
				t.Errorf("with %d feeders, job %d has %.0f W once the node is heard again", feeders, job, limit)
			}
		}
	}
}

func TestASealedSiteMakesRoomForASilentPeakThatNoLoansCover(t *testing.T) {
	t.Parallel()
	const capW = 47_200
	_, draw, _ := besideAFailedSilentNode(t, "on", capW, 4, 1)
	openbug.Expect(t, "sealed nodes keep their allocations beside an uncovered peak", draw > capW, "the site draws %.0f W", draw)
}

// The cap has 10 kW above the floors, and the silent node's peak alone is 11.2 kW.
func TestACapHoldsBesideASilentPeakThatAlonePassesIt(t *testing.T) {
	t.Parallel()
	const capW = 19_600
	_, draw, _ := besideAFailedSilentNode(t, "off", capW, 2, 1)
	openbug.Expect(t, "a silent node's failed accelerators pass the cap by themselves", draw > capW, "the site draws %.0f W", draw)
}
