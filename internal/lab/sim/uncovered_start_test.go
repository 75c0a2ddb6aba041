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

// The cap has 28 kW for jobs, so 16.8 kW beside the silent node's peak. The three others have allocations of 7 kW.
func TestNodesGiveUpTheirAllocationsForASilentPeakThatNoLoansCover(t *testing.T) {
	t.Parallel()
	const capW = 47_200
	w := begin(t, 15, `{"duration_s": 30, "site": {"cap_w": %d, "swing_w": 1000000, "swing_seal": "off", "nodes": 4, "accelerators_per_node": 8},
		"jobs": [{"name": "a", "count": 4, "accelerators": 8, "even": true, "duty": 0.99, "exchange_w": 1500}]}`, capW)
	w.Isolate(false, NodeProcess(0))
	w.RunUntil(20 * time.Second)
	w.Plant.Node(0).ResetLimits()
	w.RunUntil(20*time.Second + time.Millisecond)
	draw := 0.0
	for node := range 4 {
		watts, _ := w.Plant.Node(node).Draw()
		draw += watts
	}
	openbug.Expect(t, "nodes keep their allocations beside an uncovered peak", draw > capW, "the site draws %.0f W", draw)
}
