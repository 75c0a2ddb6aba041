package bench

import (
	"fmt"
	"slices"
	"time"

	"splay/internal/lab/record"
)

// describeWidestJob says when the ranks of each attempt began and stopped, for the submitted job that began the most.
// The time between nine tenths of them and the last is the long tail.
func describeWidestJob(line printer, jobs []record.Job) {
	var widest *record.Job
	ranks := 1
	for i := range jobs {
		job := &jobs[i]
		if !job.Running && len(job.Attempts) > 0 && len(job.Attempts[0].Ranks.Began) > ranks {
			widest, ranks = job, len(job.Attempts[0].Ranks.Began)
		}
	}
	if widest == nil {
		return
	}
	line("widest job", "submitted at %.2f s, acknowledged at %.2f s", widest.Submitted.Seconds(), widest.Acked.Seconds())
	for _, attempt := range widest.Attempts {
		label := fmt.Sprintf("its attempt %d", attempt.Number)
		line(label, "%d ranks began: %s", len(attempt.Ranks.Began), milestones(attempt.Ranks.Began))
		if len(attempt.Ranks.Left) > 0 {
			line(label, "%d ranks stopped: %s", len(attempt.Ranks.Left), milestones(attempt.Ranks.Left))
		}
	}
}

// milestones describes some instants, of which at least one is given.
func milestones(instants []time.Duration) string {
	sorted := slices.Sorted(slices.Values(instants))
	by := func(tenths int) float64 { return sorted[(tenths*len(sorted)+9)/10-1].Seconds() }
	return fmt.Sprintf("the first at %.2f s, half by %.2f s, 90%% by %.2f s, the last at %.2f s", sorted[0].Seconds(), by(5), by(9), by(10))
}
