package admit

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

// allocations counts those that some work makes. Reading a list of nodes makes at least one for each, on any machine and under any load.
func allocations(work func()) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	work()
	runtime.ReadMemStats(&after)
	return after.Mallocs - before.Mallocs
}

// listedJobs queues jobs that each name all of 2,000 nodes, in lists that all differ.
func listedJobs(t *testing.T, spec state.Spec) (r *rig, ids []site.JobID) {
	r = newRig(t, 2000, 8, 4)
	for i := range 100 {
		spec.NodeList = fmt.Sprintf("n[0-1999],n%d", i)
		ids = append(ids, r.add(spec, 0))
	}
	return r, ids
}

// mostOfAll fails if one step of some work is over a fifth of it all.
func mostOfAll(t *testing.T, steps int, step func()) {
	t.Helper()
	var most, all uint64
	for range steps {
		one := allocations(step)
		most, all = max(most, one), all+one
	}
	if most > all/5 {
		t.Errorf("one step makes %d of the %d allocations", most, all)
	}
}

func TestJobsWithLongListsAreJudgedAFewAtATime(t *testing.T) {
	r, ids := listedJobs(t, state.Spec{Accelerators: 16_000, Hold: true})
	r.apply(state.Command{RemoveNode: &state.RemoveNode{Node: 1}})
	mostOfAll(t, 100, func() {
		r.now = r.now.Add(step)
		r.apply(state.Command{Misfits: r.Misfits(r.now, 1024)})
	})
	for _, id := range ids {
		if r.state.Job(id).Misfit == 0 {
			t.Fatalf("job %d needs a node that is gone, and is still taken to fit", id)
		}
	}
}

func TestJobsWithLongListsAreParkedAndLookedAtAFewAtATime(t *testing.T) {
	r, ids := listedJobs(t, state.Spec{Accelerators: 16_000})
	r.SetAlive(1, false)
	mostOfAll(t, 50, r.tick)
	r.SetAlive(2, false)
	mostOfAll(t, 50, r.tick)
	r.SetAlive(1, true)
	r.SetAlive(2, true)
	r.await(ids[0], 5*time.Second, nil)
}
