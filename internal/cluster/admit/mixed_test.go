package admit

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

// mixedJob returns a job of any sort, which ends in the end.
func (r *rig) mixedJob() (state.Spec, time.Duration) {
	pick := r.random.IntN
	spec := state.Spec{
		User: fmt.Sprint("u", pick(4)), Accelerators: []int{1, 1, 2, 4, 6, 8, 8, 12, 16}[pick(9)], Priority: []int32{0, 0, 0, 1, 2}[pick(5)],
		Model: []string{"", "h100", "a100"}[pick(3)], Shape: []state.Shape{state.Even, state.Even, state.Split}[pick(3)],
		Preemptible: pick(2) == 0, Grace: []time.Duration{0, time.Second, time.Minute}[pick(3)],
	}
	length := r.about([]time.Duration{20 * time.Second, 2 * time.Minute, 10 * time.Minute}[pick(3)])
	if pick(2) == 0 {
		spec.TimeLimit = 2*length + spec.Grace
	}
	return spec, length
}

// About one urgent job in 1,000 rightly loses its room or watts to a job ahead of it. None does with these seeds.
func TestAMixedQueueDrainsAndJobsThatPreemptStartInTime(t *testing.T) {
	urgent := 0
	for seed := range uint64(12) {
		r := newRig(t, 1, 1, 1)
		r.random = rand.New(rand.NewPCG(seed, 0))
		r.apply(state.Command{Drain: &state.Drain{Node: 1}})
		r.setCap(1e6)
		for i := range 8 {
			r.enrol([]string{"H100", "A100"}[i%2], 8, site.FeederID(i/4))
		}
		if seed%3 == 0 { // watts for three quarters of the accelerators
			r.setCap(65*600 + 48*400)
		}
		r.setQuota("u0", 16)
		due := map[site.JobID]site.Time{} // of the queued jobs that have preempted, until one of a higher priority starts
		r.planned = func(plan Plan) {
			for _, p := range plan.Preemptions {
				if due[p.For] == 0 {
					due[p.For] = r.now.Add(time.Minute + 3*time.Second)
					urgent++
				}
			}
			for _, start := range plan.Starts {
				maps.DeleteFunc(due, func(id site.JobID, _ site.Time) bool {
					return id == start.Job || r.state.Job(id).Priority < r.state.Job(start.Job).Priority
				})
			}
		}
		r.run(time.Hour, func() {
			for id, at := range due {
				if at == r.now {
					t.Errorf("seed %d: job %d still waits after the longest grace period: %s", seed, id, r.why(id))
				}
			}
			if r.state.Count(state.Queued) < 10 && r.random.IntN(100) == 0 {
				r.add(r.mixedJob())
			}
		})
		for began := r.now; r.state.Count(state.Queued) > 0; r.tick() {
			if r.now.Sub(began) > 2*time.Hour {
				t.Fatalf("seed %d: job %d still waits: %s", seed, r.front.id, r.why(r.front.id))
			}
		}
		if free := r.state.Total().Accelerators - r.state.Total().Used - 1; r.pool.total.free != free {
			t.Errorf("seed %d: the pool has %d accelerators free, and the site %d", seed, r.pool.total.free, free)
		}
	}
	if urgent < 100 {
		t.Errorf("only %d jobs preempted others", urgent)
	}
}
