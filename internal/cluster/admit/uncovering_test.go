package admit

import (
	"strings"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

// waitsForSilent checks that a job waits, with a reason that names a silent node and the way out.
func (r *rig) waitsForSilent(id site.JobID, silent site.NodeID) {
	r.Helper()
	r.waits(id, "power:")
	if why := r.why(id); !strings.Contains(why, "such as "+r.state.Node(silent).Name+" ") || !strings.Contains(why, "`splay nodes down`") {
		r.Fatalf("job %d waits for %q", id, why)
	}
}

// The cap powers 16 accelerators, and the silent node's peak alone is more than that.
func TestBesideAnUncoveredPeakAJobStartsOnlyInThePlaceOfOthers(t *testing.T) {
	r := newRig(t, 4, 8, 1)
	r.setCap(4*4800 + 16*400)
	victim := r.add(state.Spec{Accelerators: 4, Preemptible: true, Grace: time.Minute}, 0)
	r.await(victim, time.Second, nil)
	silent := r.nodeOf(victim)%4 + 1
	r.SetAlive(silent, false)
	plain, larger := r.submit("ada", 0, 4, 0), r.submit("ada", 1, 5, 0)
	r.run(time.Minute, nil)
	r.waitsForSilent(plain, silent)
	r.waitsForSilent(larger, silent)
	if r.preemptions() > 0 {
		t.Fatal("a job was preempted for one that needs more")
	}

	r.apply(state.Command{Cancel: &state.Cancel{Job: larger}})
	r.await(r.submit("ada", 1, 4, time.Second), time.Minute+3*time.Second, func() {
		if need := r.state.Total().Least; need > 4*400 {
			t.Fatalf("the jobs need %v", need)
		}
	})
	r.run(time.Minute, nil)
	r.waitsForSilent(plain, silent)
	r.apply(state.Command{Down: &state.Down{Node: silent}})
	r.await(plain, time.Second, nil)
}

func TestIdleNodesThatWereStoppedInOrderHoldUpNoStart(t *testing.T) {
	r := newRig(t, 4, 8, 1)
	r.setCap(4*4800 + 16*400)
	r.SetAlive(1, false)
	job := r.submit("ada", 0, 4, 0)
	r.run(time.Minute, nil)
	r.waitsForSilent(job, 1)
	r.apply(state.Command{Stop: &state.Stop{Node: 1, Boot: 1}})
	r.await(job, time.Minute, nil)
}
