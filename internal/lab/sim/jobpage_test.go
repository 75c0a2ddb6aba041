package sim

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"
)

// A job's page says "nothing holds it back" whenever the job has a report and no reason.
func TestAJobWithNoReasonIsAtFullSpeed(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 1))
			capW, size, period := []int{55_000, 70_000, 100_000, 200_000}[seed%4], []int{1, 4, 8, 16}[random.IntN(4)], []float64{0.7, 2, 3, 6, 12}[random.IntN(5)]
			jobs := min(48/size, 12)
			w := watch(t, `{"seed": %d, "duration_s": 90, "site": {"cap_w": %d, "nodes": 8, "accelerators_per_node": 8, "feeders": 2},
				"jobs": [{"name": "j", "count": %d, "accelerators": %d, "period_s": [%v, %v], "submit_s": 2}],
				"events": [{"at_s": 45, "do": "set_cap", "cap_w": 52000}, {"at_s": 60, "do": "set_cap", "cap_w": 200000}]}`, seed, capW, jobs, size, period, 1.2*period)
			// Each job has had no reason since a time, at which it had done so much work.
			since, work := make([]time.Duration, jobs), make([]float64, jobs)
			for at := time.Second; at < 90*time.Second; at += 500 * time.Millisecond {
				w.RunUntil(at)
				outcomes := w.Plant.Outcomes()
				for job := range jobs {
					news, unhindered := w.job(job), (at - since[job]).Seconds()
					if news.Why == "" && news.Report.Speed > 0 && news.Report.Speed < 0.97 {
						t.Fatalf("at %v job %d is said to run at %.2f, and has no reason", at, job, news.Report.Speed)
					}
					if news.Why == "" && news.Report.At != 0 && unhindered < max(8, period) {
						continue
					}
					if speed := (outcomes[job].WorkS - work[job]) / unhindered; news.Why == "" && news.Report.At != 0 && speed < 0.8 {
						t.Fatalf("until %v job %d ran at %.2f for %.0f s, and had no reason", at, job, speed, unhindered)
					}
					since[job], work[job] = at, outcomes[job].WorkS
				}
			}
		})
	}
}

func TestAJobsDrawHoldsSteadyAsItsRhythmIsFound(t *testing.T) {
	for seed := range uint64(24) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 2))
			period, duty := 1+11*random.Float64()*random.Float64(), 0.5+0.35*random.Float64()
			w := watch(t, `{"seed": %d, "duration_s": 90, "site": {"cap_w": 50000, "nodes": 1, "accelerators_per_node": 8, "swing_w": 50000},
				"jobs": [{"name": "j", "count": 1, "accelerators": 8, "period_s": %v, "duty": %v, "compute_w": 1800, "exchange_w": 500, "submit_s": 2}]}`, seed, period, duty)
			mean, judged := 8*(1800*duty+500*(1-duty)), 0
			for at := time.Second; at < 90*time.Second; at += 200 * time.Millisecond {
				w.RunUntil(at)
				if news := w.job(0); news.Report.Rhythm.Known {
					judged++
					if share := float64(news.Draw) / mean; share < 0.8 || share > 1.2 {
						t.Fatalf("at %v a job with a period of %.1f s, which draws %.0f W, is said to draw %v", at, period, mean, news.Draw)
					}
				}
			}
			if judged == 0 {
				t.Error("its rhythm was never found")
			}
		})
	}
}
