package usage

import (
	"slices"

	"splay/internal/base/site"
)

// Query picks usage, and says how to sum it up.
type Query struct {
	// First and Last are the months wanted. With First at Undated, the usage that has no date is among them.
	First, Last Month
	// User and Project, if set, are the only ones wanted.
	User, Project string
	// Shows, if set, picks the usage that the reader may see.
	Shows func(user, project string) bool
	// These say which parts of the key the rows are told apart by. The others are left empty.
	ByMonth, ByUser, ByProject bool
	// Now is up to when running tasks count.
	Now site.Time
	// Pause, if set, is called now and then in a long report.
	Pause func()
}

// entriesPerPause is how many rows or jobs a report reads between two calls of Pause.
const entriesPerPause = 256

// Report sums the entries that a query picks.
type Report struct {
	Query
	// stored has each user's sum over all the rows, if the query wants the usage that has no date.
	stored map[string]Amount
	sums   map[Key]Amount
	steps  int
}

func (r *Report) step() {
	r.steps++
	if r.Pause != nil && r.steps%entriesPerPause == 0 {
		r.Pause()
	}
}

func (r *Report) add(key Key, amount Amount) {
	r.step()
	if key.Month < r.First || key.Month > r.Last || r.User != "" && key.User != r.User || r.Project != "" && key.Project != r.Project {
		return
	}
	if r.Shows != nil && !r.Shows(key.User, key.Project) {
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

// Report begins one with the stored rows.
func (t Table) Report(q Query) *Report {
	r := &Report{Query: q, stored: map[string]Amount{}, sums: map[Key]Amount{}}
	t.rows.Ascend(Row{Key: Key{Month: q.First}}, func(row Row) bool {
		r.add(row.Key, row.Amount)
		if q.First == Undated {
			r.stored[row.User] = r.stored[row.User].Plus(row.Amount)
		}
		return q.First == Undated || row.Month <= q.Last
	})
	return r
}

// AddEarlier adds what the rows lack of a user's totals, which was used before they began.
func (r *Report) AddEarlier(user string, joules, unmeasuredMS int64) {
	rows := r.stored[user]
	r.add(Key{User: user}, Amount{Joules: joules - rows.Joules, UnmeasuredMS: unmeasuredMS - rows.UnmeasuredMS})
}

// AddRunning adds what a placed job has yet to enter, given all its unmeasured time so far.
func (r *Report) AddRunning(job *Job, unmeasuredMS int64) {
	a := newAccount(job, r.add)
	a.holdRunning(r.Now)
	a.placeGap(unmeasuredMS, r.Now)
}

// Rows returns the sums, in order.
func (r *Report) Rows() []Row {
	rows := make([]Row, 0, len(r.sums))
	for key, amount := range r.sums {
		if amount != (Amount{}) {
			rows = append(rows, Row{key, amount})
		}
	}
	slices.SortFunc(rows, func(a, b Row) int {
		r.step()
		return a.Compare(b.Key)
	})
	return rows
}
