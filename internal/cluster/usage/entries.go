package usage

import (
	"time"

	"github.com/tidwall/btree"

	"splay/internal/base/site"
)

// Entries adds to a Table what one command has added to its jobs. An entry for a job that is not known is dropped.
type Entries struct {
	// Folded is the latest month of which some usage has lost its date to make room for them, or Undated.
	Folded Month

	table    Table
	now      site.Time
	find     func(site.JobID) *Job
	accounts btree.Map[site.JobID, *account]
}

// Enter begins a command's entries. find returns nil for a job that is not known.
func (t Table) Enter(now site.Time, find func(site.JobID) *Job) *Entries {
	return &Entries{table: t, now: now, find: find}
}

func (e *Entries) with(id site.JobID, use func(*account)) {
	a, open := e.accounts.Get(id)
	if !open {
		job := e.find(id)
		if job == nil {
			return
		}
		a = newAccount(job, e.add)
		e.accounts.Set(id, a)
	}
	use(a)
}

func (e *Entries) add(key Key, amount Amount) {
	e.table.add(key, amount)
	e.Folded = max(e.Folded, e.table.Fold(MaxRows))
}

// Hold enters a time for which a job held some accelerators, and no longer does.
func (e *Entries) Hold(id site.JobID, accelerators int, p Period) {
	e.with(id, func(a *account) { a.hold(accelerators, a.job.recorded(p)) })
}

// Bill enters the energy that a job has used since its last bill.
func (e *Entries) Bill(id site.JobID, energy int64) {
	e.with(id, func(a *account) {
		billed := a.job.billed()
		for month, joules := range billed.split(energy) {
			a.add(month, Amount{Joules: joules})
			if month == monthAt(billed.To) {
				a.freshJoules += joules
			}
		}
		a.Until = billed.To
	})
}

// Estimate enters the part of such a bill that was used beside ballast.
func (e *Entries) Estimate(id site.JobID, energy int64) {
	e.with(id, func(a *account) {
		billed := a.job.billed()
		for month, joules := range billed.split(energy) {
			a.add(month, Amount{EstimatedJoules: joules})
			if month == monthAt(billed.To) {
				a.freshEstimated += joules
			}
		}
	})
}

// Measure enters the time that such a bill covers, summed over the accelerators.
func (e *Entries) Measure(id site.JobID, measuredMS int64) {
	e.with(id, func(a *account) {
		billed := a.job.billed()
		for month, ms := range billed.split(measuredMS) {
			a.month(month).MeasuredMS += ms
			if month == monthAt(billed.To) {
				a.freshMS += ms
			}
		}
	})
}

// Slow enters the time that a job has lost to power control since its last bill, and the caps' part of that.
func (e *Entries) Slow(id site.JobID, total, toCaps time.Duration) {
	e.with(id, func(a *account) {
		billed, size := a.job.billed(), int64(a.job.Accelerators)
		for month, ms := range billed.split(size * toCaps.Milliseconds()) {
			a.add(month, Amount{LostMS: ms, LostToCapsMS: ms})
		}
		for month, ms := range billed.split(size * (total - toCaps).Milliseconds()) {
			a.add(month, Amount{LostMS: ms})
		}
	})
}

// Close ends the entries, and has the new Billing of each of their jobs stored.
func (e *Entries) Close(store func(site.JobID, Billing)) {
	e.accounts.Scan(func(id site.JobID, a *account) bool {
		a.carryBack(e.now)
		a.placeGap(a.job.GapMS, e.now)
		store(id, a.Billing)
		return true
	})
}
