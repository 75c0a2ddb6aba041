package sim

import (
	"strings"
	"testing"
	"time"

	"splay/internal/cluster/state"
	"splay/internal/lab/scenario"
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
