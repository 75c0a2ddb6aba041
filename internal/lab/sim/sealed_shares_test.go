package sim

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"

	"splay/internal/cluster/state"
)

var shareSeeds = flag.Uint64("sealed-share-seeds", 6, "how many sealed sites to start jobs on that need more than their feeder's even share")

// An equal share is under the least level, and the jobs are not spread evenly over the feeders.
func TestSearchForAJobThatASealedSitesSharesLeaveShort(t *testing.T) {
	for seed := range *shareSeeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 4))
			w := begin(t, 70, `{"seed": %d, "duration_s": 81, "settle_s": 30,
				"site": {"cap_w": %d, "nodes": 6, "accelerators_per_node": 4, "feeders": %d, "swing_w": %d, "swing_seal": "on"},
				"jobs": [{"name": "a", "count": %d, "accelerators": %d, "submit_s": [3, 10], "duty": 0.99, "exchange_w": 1500},
					{"name": "b", "protected": %t, "count": 1, "accelerators": 1, "submit_s": [3, 10], "duty": 0.99, "exchange_w": 1500}],
				"events": [{"at_s": %d, "do": "kill", "target": "leader", "for_s": 3}]}`,
				seed+1, 18_000+random.IntN(5000), oneOf(random, 2, 3), oneOf(random, 40_000, 1_000_000),
				oneOf(random, 1, 2, 5), oneOf(random, 3, 4, 8), seed%2 == 0, 5+random.IntN(20))
			w.haveTheirNeeds(t, 1)
			keeps(t, finish(t, w).Judge(), "cap", "lease")
		})
	}
}

// The jobs of one feeder end, and its share passes to the other. Then new ones start there, and it comes back.
func TestTheSwingStaysGuaranteedWhileSharesMove(t *testing.T) {
	t.Parallel()
	run, guaranteed := runSealed(t, `{"duration_s": 700, "settle_s": 70,
		"site": {"cap_w": 18000, "nodes": 4, "accelerators_per_node": 4, "feeders": 2, "swing_w": 3000, "swing_seal": "on"},
		"jobs": [{"name": "stays", "count": 1, "accelerators": 8}, {"name": "ends", "count": 1, "accelerators": 8, "work_s": 60},
			{"name": "comes", "count": 2, "accelerators": 4, "submit_s": 480}]}`)
	keeps(t, run.Judge(), "cap", "lease", "jobs", "swing")
	staysGuaranteed(t, guaranteed, 125, 700)
}

// The protected job's feeder has no other, so its share falls step by step. The job ends just as one of those recounts begins.
func TestAProtectedJobThatEndsDuringAStepKeepsTheSwing(t *testing.T) {
	t.Parallel()
	w := begin(t, 0, `{"seed": 19, "duration_s": 180, "settle_s": 70,
		"site": {"cap_w": 41657, "nodes": 8, "accelerators_per_node": 4, "feeders": 2, "swing_w": 6000, "swing_seal": "on", "wiring": [{"name": "rack", "nodes": 2, "hard_w": 10698}]},
		"jobs": [{"name": "a", "count": 1, "accelerators": 4, "period_s": 4, "exchange_w": 500},
			{"name": "serving", "count": 1, "accelerators": 4, "protected": true, "work_s": [100, 160], "period_s": 4, "exchange_w": 500}]}`)
	keeps(t, finish(t, w).Judge(), "cap", "lease", "swing")
}

// The job needs 2.2 kW of limits above its node's allocation, which no least draw can follow.
func TestAJobHasTheLeastLevelInACorridorThatIsNarrowerThanItsLoans(t *testing.T) {
	t.Parallel()
	w := begin(t, 500, `{"duration_s": 520, "site": {"cap_w": 23200, "nodes": 4, "accelerators_per_node": 8, "swing_w": 1500, "swing_seal": "on"},
		"jobs": [{"name": "a", "count": 1, "accelerators": 8, "submit_s": 5, "duty": 0.99, "exchange_w": 1500}]}`)
	limit, started := w.meanLimits()[1]
	keeps(t, recordOf(t, w).Judge(), "jobs")
	if started && limit < 950 {
		t.Errorf("its mean limit is %.0f W", limit)
	}
}

func TestOnlyTheJobsThatACorridorCanLendToStart(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ feeders, budget, least int }{{1, 1500, 4}, {2, 1500, 4}, {1, 3000, 9}, {4, 3000, 9}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			limits := begin(t, 900, `{"duration_s": 901, "site": {"cap_w": 23200, "nodes": 4, "accelerators_per_node": 8, "feeders": %d, "swing_w": %d, "swing_seal": "on"},
				"jobs": [{"name": "a", "count": 12, "accelerators": 1, "submit_s": 5, "duty": 0.99, "exchange_w": 1500}]}`, c.feeders, c.budget).meanLimits()
			if len(limits) < c.least {
				t.Errorf("only %d jobs run", len(limits))
			}
			for job, limit := range limits {
				if limit < 950 {
					t.Errorf("the mean limit of job %d is %.0f W", job, limit)
				}
			}
		})
	}
}

func TestAJobWhoseLoansNeverFitTheCorridorIsRefusedAndAnyOtherStarts(t *testing.T) {
	t.Parallel()
	for _, feeders := range []int{1, 2} {
		for _, submitted := range []int{0, 5} {
			for size := 4; size <= 8; size++ {
				w := begin(t, 10, `{"duration_s": 200, "site": {"cap_w": 23200, "nodes": 4, "accelerators_per_node": 8, "feeders": %d, "swing_w": 1500, "swing_seal": "on"},
					"jobs": [{"name": "a", "count": 1, "accelerators": %d, "submit_s": %d}]}`, feeders, size, submitted)
				job := w.Controller(w.Leader()).State().Job(w.JobID(0))
				if job == nil && size == 4 || job != nil && job.State == state.Queued {
					t.Errorf("a job of %d that came at %d s to %d feeders is %+v", size, submitted, feeders, job)
				}
			}
		}
	}
}

// The two feeders' widths together carry any of these jobs, but an even one takes its node from one of them.
func TestAJobThatNoOneFeedersCorridorCarriesIsRefused(t *testing.T) {
	t.Parallel()
	var refused, started int
	for _, even := range []bool{true, false} {
		for size := 2; size <= 8; size++ {
			w := begin(t, 190, `{"duration_s": 200, "site": {"cap_w": 64000, "feeder_cap_w": 11600, "nodes": 4, "accelerators_per_node": 8, "feeders": 2, "swing_w": 2000, "swing_seal": "on"},
				"jobs": [{"name": "a", "count": 1, "accelerators": %d, "submit_s": 5, "even": %v}]}`, size, even)
			switch job := w.Controller(w.Leader()).State().Job(w.JobID(0)); {
			case job == nil:
				refused++
			case job.State == state.Queued:
				t.Errorf("a job of %d waits, which is even: %v", size, even)
			default:
				started++
			}
		}
	}
	if refused == 0 || started < 7 {
		t.Errorf("%d were refused, and %d started", refused, started)
	}
}
