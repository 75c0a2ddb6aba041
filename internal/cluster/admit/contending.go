package admit

import (
	"math"

	"splay/internal/base/site"
)

// sampled is how many of a user's queued jobs stand for all of them.
const sampled = 64

// Contending returns about how many accelerators the queued jobs could take, whoever's jobs ended.
// That leaves out the jobs that are parked, held, backing off or in doubt, and what lies beyond the rest of a quota.
func (a *Admitter) Contending() (accelerators int) {
	for _, u := range a.queue.users {
		accelerators += min(u.queued(), max(u.quota-u.held, 0))
	}
	return accelerators
}

// Successors returns how many more accelerators the queued jobs could take if their own users' jobs ended. The feeders must know
// that beforehand, since a sweep can end faster than they are told. But they cannot tell whose jobs have ended. So it is 0 while
// the jobs that have lately ended with none to replace them come to over one U, taking each job's swing to be as its size.
func (a *Admitter) Successors(now site.Time) (accelerators int) {
	contending := a.Contending()
	if a.unreplaced.at(now)-float64(contending) > math.Sqrt(float64(a.squares)) {
		return 0
	}
	for _, u := range a.queue.users {
		accelerators += min(u.queued(), u.quota)
	}
	return accelerators - contending
}

// queued returns about how many accelerators the user's jobs in the queue ask for.
func (u *user) queued() int {
	jobs, sum := 0, 0
	u.jobs.Scan(func(e entry) bool {
		sum += e.size
		jobs++
		return jobs < sampled
	})
	return sum * u.jobs.Len() / max(jobs, 1)
}

// unreplaced counts the accelerators that jobs have left and none has taken since. It forgets as [turnover] does.
type unreplaced struct {
	count   float64
	updated site.Time
}

func (u *unreplaced) at(now site.Time) float64 { return u.count * remembered(now.Sub(u.updated)) }

func (u *unreplaced) add(now site.Time, accelerators int) {
	*u = unreplaced{max(u.at(now)+float64(accelerators), 0), now}
}
