package state

import (
	"cmp"
	"iter"
	"math"
	"slices"

	"splay/internal/base/site"
)

// listKey indexes each job twice: under its user, and under "" for everybody.
type listKey struct {
	user  string
	state JobState
	id    site.JobID
}

func (a listKey) less(b listKey) bool {
	switch {
	case a.user != b.user:
		return a.user < b.user
	case a.state != b.state:
		return a.state < b.state
	}
	return a.id < b.id
}

// Query picks a page of jobs.
type Query struct {
	User   string     // "" is everybody
	States []JobState // none is all
	// After is the last id of the page before, or 0 for the first page.
	After  site.JobID
	Newest bool // falling ids, not rising
	Limit  int
	// From and To, where not 0, are the lowest and the highest id.
	From, To site.JobID
	// Match, if set, picks among the rest. The cost then grows with the jobs that it turns down.
	Match func(*Job) bool
}

// List returns a page of jobs. Its cost depends on the limit, not on how many
// jobs there are or how few of them match.
func (s *State) List(q Query) []*Job {
	var page []*Job
	to := cmp.Or(q.To, math.MaxUint64)
	if q.Newest && (q.After == 0 || q.After > to) {
		q.After = to + 1 // which is 0 if there is no highest
	} else if !q.Newest && q.From > 0 {
		q.After = max(q.After, q.From-1)
	}
	for state := Queued; state <= Cancelled; state++ {
		if len(q.States) > 0 && !slices.Contains(q.States, state) {
			continue
		}
		full := len(page) + q.Limit
		for job := range s.scan(listKey{q.User, state, q.After}, q.Newest) {
			if len(page) >= full || job.ID < q.From || job.ID > to {
				break
			}
			if q.Match == nil || q.Match(job) {
				page = append(page, job)
			}
		}
	}
	slices.SortFunc(page, func(a, b *Job) int { return cmp.Compare(a.ID, b.ID) })
	if q.Newest {
		slices.Reverse(page)
	}
	return page[:min(len(page), max(q.Limit, 0))]
}

// Jobs yields all the jobs in these states, state by state in order of id.
func (s *State) Jobs(states ...JobState) iter.Seq[*Job] {
	return func(yield func(*Job) bool) {
		for _, state := range states {
			for job := range s.scan(listKey{state: state}, false) {
				if !yield(job) {
					return
				}
			}
		}
	}
}

// UserQueuedAfter yields a user's queued jobs whose ids follow one, in order.
func (s *State) UserQueuedAfter(user string, id site.JobID) iter.Seq[*Job] {
	return s.scan(listKey{user, Queued, id}, false)
}

// scan yields the jobs with from's user and state, beyond its id.
func (s *State) scan(from listKey, falling bool) iter.Seq[*Job] {
	walk := s.listed.Ascend
	if falling {
		walk = s.listed.Descend
		from.id = cmp.Or(from.id, math.MaxUint64)
	}
	return func(yield func(*Job) bool) {
		walk(from, func(key listKey) bool {
			return key.user == from.user && key.state == from.state && (key.id == from.id || yield(s.Job(key.id)))
		})
	}
}
