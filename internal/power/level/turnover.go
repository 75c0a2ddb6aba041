package level

import (
	"slices"

	"splay/internal/base/mono"
	"splay/internal/base/site"
)

// newcomers are the jobs that have started on a node in the last Window.
type newcomers []newcomer

type newcomer struct {
	job   site.JobID
	since mono.Time
}

// turnover takes a node's claims in two successive requests, and returns by how much starts and ends have changed
// Summary.Turnover. No sum over a feeder can tell that: a job that ends as an idle one starts leaves the same
// sums as a job that only falls quiet.
func (n *newcomers) turnover(now mono.Time, before, after []Claim, hw *site.Hardware) (watts float64) {
	*n = slices.DeleteFunc(*n, func(job newcomer) bool { return now.Sub(job.since) > Window })
	for i := range before {
		if running(after, i, before[i].Job) == nil {
			watts -= before[i].drawn(hw)
		}
	}
	for i := range after {
		c := &after[i]
		was := running(before, i, c.Job)
		switch {
		case c.Accelerators == 0:
		case was == nil:
			*n = append(*n, newcomer{c.Job, now})
			watts += c.drawn(hw)
		case slices.ContainsFunc(*n, func(job newcomer) bool { return job.job == c.Job }):
			watts += c.drawn(hw) - was.drawn(hw)
		}
	}
	return watts
}

// running returns the claim of a job that has accelerators, or nil. It is most likely at an index.
func running(claims []Claim, likely int, job site.JobID) *Claim {
	at := likely
	if at >= len(claims) || claims[at].Job != job {
		at = slices.IndexFunc(claims, func(c Claim) bool { return c.Job == job })
	}
	if at < 0 || claims[at].Accelerators == 0 {
		return nil
	}
	return &claims[at]
}

// drawn returns the most that the task has drawn over idle in the last minute.
func (c *Claim) drawn(hw *site.Hardware) float64 {
	return float64(c.Accelerators) * float64(hw.Peak-c.Undrawn)
}
