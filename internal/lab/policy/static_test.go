package policy

import (
	"slices"
	"testing"
	"time"

	"splay/internal/lab/record"
	"splay/internal/lab/scenario"
	"splay/test/openbug"
)

// aimedLag is the most speed that a job is meant to lose against its own under a static cap.
const aimedLag = 0.03

// againstStatic runs a site of testdata under splay and under a static cap. It
// returns the goodput that splay loses, and the most speed that a job of a minute or more does.
func againstStatic(t *testing.T, name string) (goodput, lag float64) {
	t.Helper()
	t.Parallel()
	s, err := scenario.Load("testdata/" + name + ".json")
	if err != nil {
		t.Fatal(err)
	}
	speed := func(job record.Job) (float64, bool) {
		ran := s.Duration() - job.Started
		if job.Ended != record.Never {
			ran = job.Ended - job.Started
		}
		return job.ProgressS / ran.Seconds(), job.Started != record.Never && ran >= time.Minute
	}
	splay, static := run(t, "splay", s), run(t, "static", s)
	for i := range splay.Jobs {
		ours, ranHere := speed(splay.Jobs[i])
		theirs, ranThere := speed(static.Jobs[i])
		if ranHere && ranThere {
			lag = max(lag, theirs-ours)
		}
	}
	goodput = static.Judge().Goodput - splay.Judge().Goodput
	t.Logf("splay loses %.4f of goodput, and a job %.3f of its speed", goodput, lag)
	return goodput, lag
}

// The quick jobs' cycles are about seven times their sensors' refresh, so their edges are often misjudged.
func TestQuickJobsLoseLittleToFreeWattsThatNobodyNeeds(t *testing.T) {
	if _, lag := againstStatic(t, "quick-jobs-cheap-watts"); lag > 0.025 {
		t.Errorf("a job lost %.3f of its speed", lag)
	}
}

func TestAnArrivingSweepLosesNoGoodputToAStaticCap(t *testing.T) {
	lost, _ := againstStatic(t, "arriving-sweep")
	openbug.Expect(t, "the draw climbs by only a part of the budget", lost > 0.003, "splay lost %.4f of goodput", lost)
}

func TestScatteringASlowSweepCostsNoJobMuch(t *testing.T) {
	_, lag := againstStatic(t, "slow-sweep-in-step")
	openbug.Expect(t, "a sweep is scattered though its swing fits the budget", lag > aimedLag, "a job lost %.3f of its speed", lag)
}

func TestAShortJobLosesLittleWhilePowerReturns(t *testing.T) {
	_, lag := againstStatic(t, "cold-start-short-job")
	openbug.Expect(t, "a job loses seconds while power returns", lag > aimedLag, "a job lost %.3f of its speed", lag)
}

func TestLikeJobsRunAtLikeSpeedsOnADenseSite(t *testing.T) {
	t.Parallel()
	s, err := scenario.Load("testdata/like-jobs-on-a-dense-site.json")
	if err != nil {
		t.Fatal(err)
	}
	lag := 0.0
	for s.Seed = 1; s.Seed <= 15 && lag <= 0.05; s.Seed++ {
		var speeds []float64
		for _, job := range run(t, "splay", s).Jobs {
			if job.Group.Name == "compute-8" {
				speeds = append(speeds, job.ProgressS/s.Duration().Seconds())
			}
		}
		slices.Sort(speeds)
		lag = speeds[len(speeds)/2] - speeds[0]
	}
	openbug.Expect(t, "a job that misjudges its curve stays slow", lag > 0.05, "it is %.3f slower than the median of its kind", lag)
}
