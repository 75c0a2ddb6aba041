package state

import (
	"slices"

	"splay/internal/base/site"
)

// UsageQuery picks usage, and says how to sum it up.
type UsageQuery struct {
	// First and Last are the months wanted. With First at Undated, the usage that has no date is among them.
	First, Last Month
	// User and Project, if set, are the only ones wanted.
	User, Project string
	// These say which parts of the key the rows are told apart by. The others are left empty.
	ByMonth, ByUser, ByProject bool
	// Now is up to when running tasks count.
	Now site.Time
	// Pause, if set, is called now and then in a long report.
	Pause func()
}

// entriesPerPause is how many rows or jobs a report reads between two calls of Pause.
const entriesPerPause = 256

// usageReport sums the entries that a query picks.
type usageReport struct {
	UsageQuery
	sums  map[UsageKey]Amount
	steps int
}

func (r *usageReport) step() {
	r.steps++
	if r.Pause != nil && r.steps%entriesPerPause == 0 {
		r.Pause()
	}
}

func (r *usageReport) add(key UsageKey, amount Amount) {
	r.step()
	if key.Month < r.First || key.Month > r.Last || r.User != "" && key.User != r.User || r.Project != "" && key.Project != r.Project {
		return
	}
	if !r.ByMonth {
		key.Month = Undated
	}
	if !r.ByUser {
		key.User = ""
	}
	if !r.ByProject {
		key.Project = ""
	}
	r.sums[key] = r.sums[key].Plus(amount)
}

// Usage returns the rows that a query picks, in order. It walks every running job, so call it on a clone.
func (s *State) Usage(q UsageQuery) []UsageRow {
	r := usageReport{UsageQuery: q, sums: map[UsageKey]Amount{}}
	stored := map[string]Amount{} // by user
	s.usage.Ascend(UsageRow{UsageKey: UsageKey{Month: q.First}}, func(row UsageRow) bool {
		r.add(row.UsageKey, row.Amount)
		if q.First == Undated {
			stored[row.User] = stored[row.User].Plus(row.Amount)
		}
		return q.First == Undated || row.Month <= q.Last
	})
	if q.First == Undated {
		for user := range s.Users("") { // what the rows lack of a user's totals was used before they began
			rows := stored[user.Name]
			r.add(UsageKey{User: user.Name}, Amount{Joules: user.Joules - rows.Joules, UnmeasuredMS: user.UnmeasuredMS - rows.UnmeasuredMS})
		}
	}
	if s.head.Recording.On {
		for job := range s.Jobs(Running, Stopping) {
			a := newAccount(job, r.add)
			s.holdRunning(a, q.Now)
			a.placeGap(job.UnmeasuredMS(q.Now), q.Now)
		}
	}
	rows := make([]UsageRow, 0, len(r.sums))
	for key, amount := range r.sums {
		if amount != (Amount{}) {
			rows = append(rows, UsageRow{key, amount})
		}
	}
	slices.SortFunc(rows, func(a, b UsageRow) int {
		r.step()
		return a.Compare(b.UsageKey)
	})
	return rows
}

// holdRunning enters the time so far of a placed job's tasks that still run.
func (s *State) holdRunning(a *account, now site.Time) {
	a.hold(s.stillHeld(a.job), s.recorded(a.job, Period{From: a.job.RunningFrom(), To: now}))
}

// stillHeld counts the accelerators of a placed job's tasks that have been let begin, and have not ended.
func (s *State) stillHeld(job *Job) (accelerators int) {
	switch {
	case job.awaitsRelease():
		return 0
	case job.Tasks == len(job.Placement):
		return job.Accelerators
	}
	for _, piece := range job.Placement {
		if node := s.Node(piece.Node); node != nil && node.Holds(job.ID, job.AttemptNumber) {
			accelerators += piece.Slots.Count()
		}
	}
	return accelerators
}
