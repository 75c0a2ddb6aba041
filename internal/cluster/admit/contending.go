package admit

// sampled is how many of a user's queued jobs stand for all of them in Contending.
const sampled = 64

// Contending returns about how many accelerators the queued jobs could take if running ones ended.
// That leaves out the jobs that are parked, held, backing off or in doubt, and what lies beyond a quota or a project's limits.
func (a *Admitter) Contending() (accelerators int) {
	for _, u := range a.queue.users {
		wanted := 0
		for _, l := range u.lanes {
			wanted += min(l.sampledSize(), l.subqueue.most())
		}
		accelerators += min(wanted, u.quota)
	}
	return accelerators
}

// sampledSize returns about how many accelerators the lane's jobs need.
func (l *lane) sampledSize() int {
	jobs, sum := 0, 0
	l.jobs.Scan(func(e entry) bool {
		sum += e.size
		jobs++
		return jobs < sampled
	})
	return sum * l.jobs.Len() / max(jobs, 1)
}
