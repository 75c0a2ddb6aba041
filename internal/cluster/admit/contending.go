package admit

// sampled is how many of a user's queued jobs stand for all of them in Contending.
const sampled = 64

// Contending returns about how many accelerators the queued jobs could take if running ones ended.
// That leaves out the jobs that are parked, held, backing off or in doubt, and what lies beyond a quota.
func (a *Admitter) Contending() (accelerators int) {
	for _, u := range a.queue.users {
		jobs, sum := 0, 0
		u.jobs.Scan(func(e entry) bool {
			sum += e.size
			jobs++
			return jobs < sampled
		})
		accelerators += min(sum*u.jobs.Len()/max(jobs, 1), u.quota)
	}
	return accelerators
}
