package sim

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"splay/internal/lab/record"
)

// The cap has 6 kW for jobs, of which the protected one needs 5.6 kW.
func TestTheVerdictLetsAJobWaitForAProtectedJobsWatts(t *testing.T) {
	t.Parallel()
	got := judged(t, `{"duration_s": 140, "settle_s": 139, "site": {"cap_w": 25200, "swing_w": 1000000, "swing_seal": "off", "nodes": 4, "accelerators_per_node": 8},
		"jobs": [{"name": "serving", "count": 1, "accelerators": 4, "protected": true}, {"name": "a", "count": 1, "accelerators": 4, "submit_s": 5}]}`)
	if len(got.Broken()) > 0 {
		t.Error(got.Promises)
	}
}

var waitingSeeds = flag.Int("waiting-seeds", 16, "how many seeds TestSearchForAWrongVerdictOnWaitingJobs runs")

// limitedSite returns a small site with protected and ordinary jobs, under limits of several kinds.
func limitedSite(seed int) string {
	random := rand.New(rand.NewPCG(uint64(seed), 41))
	nodes := oneOf(random, 4, 6)
	perNode := func() int { return 4800 + oneOf(random, 1000, 2000, 3500, 6000, 11200) }
	limits := fmt.Sprintf(`"cap_w": %d`, nodes*max(perNode(), perNode()))
	for _, limit := range []string{
		fmt.Sprintf(`"feeder_cap_w": %d`, nodes/2*perNode()),
		fmt.Sprintf(`"wiring": [{"name": "rack", "nodes": 2, "hard_w": %d}]`, 2*perNode()),
		fmt.Sprintf(`"sources": {"count": 3, "hard_w": %d}`, 3*perNode()),
	} {
		if random.IntN(2) == 0 {
			limits += ", " + limit
		}
	}
	return fmt.Sprintf(`{"seed": %d, "duration_s": 135, "settle_s": 134,
		"site": {%s, "swing_w": 1000000, "swing_seal": "off", "nodes": %d, "feeders": 2, "accelerators_per_node": 8},
		"jobs": [{"name": "a", "count": %d, "accelerators": %d, "even": true, "submit_s": [3, 8]},
			{"name": "b", "protected": %t, "count": %d, "accelerators": %d, "even": true, "submit_s": [3, 8]}]}`,
		seed, limits, nodes, oneOf(random, 1, 3, 12), oneOf(random, 1, 2, 4, 8, 16), random.IntN(4) > 0, oneOf(random, 1, 2, 6), oneOf(random, 1, 2, 4, 8))
}

// The verdict finds no fault with the jobs that splay keeps waiting or refuses. But it mostly does once the records say that
// a job which started was left waiting alone.
func TestSearchForAWrongVerdictOnWaitingJobs(t *testing.T) {
	t.Parallel()
	waited, started, caught := 0, 0, 0
	for seed := 1; seed <= *waitingSeeds; seed++ {
		run := finish(t, begin(t, 0, "%s", limitedSite(seed)))
		if got := run.Judge(); slices.Contains(got.Broken(), "jobs") {
			t.Errorf("%v on %s", got.Promises, limitedSite(seed))
		}
		if slices.ContainsFunc(run.Jobs, func(job record.Job) bool { return job.State == record.Queued }) {
			waited++
		}
		run.Jobs = slices.DeleteFunc(run.Jobs, func(job record.Job) bool { return job.State != record.Running })
		run.Jobs = run.Jobs[:min(len(run.Jobs), 1)]
		started += len(run.Jobs)
		for i := range run.Jobs {
			run.Jobs[i].State, run.Jobs[i].Started = record.Queued, record.Never
		}
		for i := range run.Power {
			run.Power[i].DrawW = 0
		}
		if slices.ContainsFunc(run.Judge().Promises, func(p record.Promise) bool {
			return slices.Contains(p.Breaches, "jobs were left waiting on an idle site")
		}) {
			caught++
		}
	}
	t.Logf("jobs rightly waited on %d sites, and a stopped queue was caught on %d of %d", waited, caught, started)
	if waited < *waitingSeeds/3 || started < *waitingSeeds/2 || caught < started*3/4 {
		t.Fail()
	}
}
