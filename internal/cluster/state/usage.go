package state

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/tidwall/btree"

	"splay/internal/base/site"
)

// Usage has a row for each month, user and project. Whatever a command adds to a job is added to the rows in the
// same step, so they do not depend on the jobs' records. For each user, after every command:
//
//	the rows' joules           = User.Joules, less what was used before the rows began
//	the rows' unmeasured time  = User.UnmeasuredMS
//	the rows' held time        = the time for which the user's ended tasks held accelerators
//
// A task's time is entered once, when it gives up its accelerators, and a report adds that of the tasks which
// still run. Take a task of 8 accelerators from 23:00 on 31 January to 02:00. A report at 01:00 shows 8 hours in each
// month, none of them stored. At 02:00 January's row gains 8 hours and February's 16, and the report adds nothing.
//
// Energy and slowdown come with a bill each minute, and are spread evenly over the time since the job's last one.
// See journal/usage.md.

// MaxUsageRows bounds the rows. Beyond it the oldest lose their month and project, and keep their user.
const MaxUsageRows = 500_000

// Amount is what has been used. Each time is in milliseconds, summed over the accelerators.
type Amount struct {
	HeldMS int64 `cbor:"1,keyasint,omitempty"`
	Joules int64 `cbor:"2,keyasint,omitempty"`
	// UnmeasuredMS is the part of HeldMS that Joules does not cover.
	UnmeasuredMS int64 `cbor:"3,keyasint,omitempty"`
	// LostMS estimates the part of HeldMS that was lost to power control, and LostToCapsMS the caps' part of that.
	LostMS       int64 `cbor:"4,keyasint,omitempty"`
	LostToCapsMS int64 `cbor:"5,keyasint,omitempty"`
}

// Plus adds two amounts.
func (a Amount) Plus(b Amount) Amount {
	return Amount{a.HeldMS + b.HeldMS, a.Joules + b.Joules, a.UnmeasuredMS + b.UnmeasuredMS, a.LostMS + b.LostMS, a.LostToCapsMS + b.LostToCapsMS}
}

// UsageKey names a row.
type UsageKey struct {
	Month   Month  `cbor:"1,keyasint,omitempty"`
	User    string `cbor:"2,keyasint,omitempty"`
	Project string `cbor:"3,keyasint,omitempty"`
}

// Compare orders rows by month, user and project.
func (k UsageKey) Compare(other UsageKey) int {
	if k.Month != other.Month {
		return cmp.Compare(k.Month, other.Month)
	}
	return cmp.Or(strings.Compare(k.User, other.User), strings.Compare(k.Project, other.Project))
}

// UsageRow is what one user has charged to one project in one month.
type UsageRow struct {
	UsageKey `cbor:"1,keyasint,omitzero" since:"3"`
	Amount   `cbor:"2,keyasint,omitzero" since:"3"`
}

func newUsage() *btree.BTreeG[UsageRow] {
	return btree.NewBTreeGOptions(func(a, b UsageRow) bool { return a.Compare(b.UsageKey) < 0 }, btree.Options{NoLocks: true})
}

// Billing is what a job's next entries in the rows depend on.
type Billing struct {
	// Until is the end of the time that its bills have covered.
	Until site.Time `cbor:"1,keyasint,omitempty"`
	// Months tell which month a gap in its measurements belongs to.
	Months []JobMonth `cbor:"2,keyasint,omitempty"`
}

// JobMonth is the time that a job has entered for one month.
type JobMonth struct {
	_                                struct{} `cbor:",toarray"`
	Month                            Month
	HeldMS, MeasuredMS, UnmeasuredMS int64
}

// tenure is a time for which a job held some accelerators, and no longer does.
type tenure struct {
	job          site.JobID
	accelerators int
	Period
}

// noteTenure takes note that a job has held some accelerators for a time that is over.
func (s *State) noteTenure(job site.JobID, slots site.Slots, end site.Time, length time.Duration) {
	s.changes.tenures = append(s.changes.tenures, tenure{job, slots.Count(), Period{From: end.Add(-length), To: end}})
}

// account makes one job's entries, in the stored rows or in a report.
type account struct {
	job *Job
	Billing
	enter func(UsageKey, Amount)
	// freshJoules and freshMS are what this command's bill has entered for the last month that it covers.
	freshJoules, freshMS int64
}

func newAccount(job *Job, enter func(UsageKey, Amount)) *account {
	return &account{job: job, Billing: Billing{job.Billing.Until, slices.Clone(job.Billing.Months)}, enter: enter}
}

func (a *account) add(month Month, amount Amount) {
	if amount != (Amount{}) {
		a.enter(UsageKey{month, a.job.User, a.job.Project}, amount)
	}
}

func (a *account) month(month Month) *JobMonth {
	i, found := slices.BinarySearchFunc(a.Months, month, func(m JobMonth, month Month) int { return cmp.Compare(m.Month, month) })
	if !found {
		a.Months = slices.Insert(a.Months, i, JobMonth{Month: month})
	}
	return &a.Months[i]
}

// hold enters the time for which so many accelerators were held.
func (a *account) hold(accelerators int, p Period) {
	for month, ms := range p.split(p.To.Sub(p.From).Milliseconds()) {
		a.add(month, Amount{HeldMS: int64(accelerators) * ms})
		a.month(month).HeldMS += int64(accelerators) * ms
	}
}

// placeGap makes the job's unmeasured time come to gapMS. Each month gets a share in proportion to the time that
// was held in it and not measured, so an agent that was down in January does not show in February's bill.
func (a *account) placeGap(gapMS int64, now site.Time) {
	if gapMS > 0 && len(a.Months) == 0 {
		a.month(monthAt(now))
	}
	shortfall := func(m *JobMonth) int64 { return max(m.HeldMS-m.MeasuredMS, 0) }
	var rest int64
	for i := range a.Months {
		rest += shortfall(&a.Months[i])
	}
	for i := range a.Months {
		m, share := &a.Months[i], gapMS
		if rest > 0 {
			share = proportion(gapMS, shortfall(m), rest)
		}
		a.add(m.Month, Amount{UnmeasuredMS: share - m.UnmeasuredMS})
		m.UnmeasuredMS = share
		gapMS, rest = gapMS-share, rest-shortfall(m)
	}
}

// recorded returns the part of a job's period that is after the rows began.
func (s *State) recorded(job *Job, p Period) Period {
	if job.ID <= s.head.Recording.LastJob { // no later job is cut short, whatever the clock does
		p.From = min(max(p.From, s.head.Recording.Began), p.To)
	}
	return p
}

// billed returns the time that a bill covers which comes for a job now.
func (s *State) billed(job *Job, now site.Time) Period {
	return s.recorded(job, Period{From: max(job.Billing.Until, job.RunningFrom()), To: job.HeldUntil(now)})
}

// keepUsage enters all that a command has added to its jobs.
func (s *State) keepUsage(c *Command) {
	var accounts btree.Map[site.JobID, *account]
	with := func(id site.JobID, use func(a *account, billed Period)) {
		job := s.Job(id)
		if job == nil {
			return
		}
		a, open := accounts.Get(id)
		if !open {
			a = newAccount(job, s.addUsage)
			accounts.Set(id, a)
		}
		use(a, s.billed(job, c.At))
	}
	for _, t := range s.changes.tenures {
		with(t.job, func(a *account, _ Period) { a.hold(t.accelerators, s.recorded(a.job, t.Period)) })
	}
	for _, energy := range c.Energy {
		with(energy.Job, func(a *account, billed Period) {
			for month, joules := range billed.split(energy.Joules) {
				a.add(month, Amount{Joules: joules})
				if month == monthAt(billed.To) {
					a.freshJoules += joules
				}
			}
			a.Until = billed.To
		})
	}
	for _, measured := range c.Measured {
		with(measured.Job, func(a *account, billed Period) {
			for month, ms := range billed.split(measured.MS) {
				a.month(month).MeasuredMS += ms
				if month == monthAt(billed.To) {
					a.freshMS += ms
				}
			}
		})
	}
	for _, slowdown := range c.Slowdowns {
		with(slowdown.Job, func(a *account, billed Period) {
			size := int64(a.job.Accelerators)
			for month, ms := range billed.split(size * slowdown.By.Caps.Milliseconds()) {
				a.add(month, Amount{LostMS: ms, LostToCapsMS: ms})
			}
			for month, ms := range billed.split(size * (slowdown.By.Total() - slowdown.By.Caps).Milliseconds()) {
				a.add(month, Amount{LostMS: ms})
			}
		})
	}
	accounts.Scan(func(id site.JobID, a *account) bool {
		s.carryBack(a, c.At)
		a.placeGap(a.job.Metering.GapMS(), c.At)
		next := *a.job
		next.Billing = a.Billing
		s.jobs.Set(id, &next)
		return true
	})
}

// carryBack moves the part of a bill that its month has no held time for to the earlier months that lack it, the latest first.
//
// Take a job on two nodes, of which one is silent from 20:00 on 31 January until 02:00. The other's bills go on, so the
// bill of 02:00 seems to cover a minute, and brings 6 hours of one node. February has room for 2, and January gets 4.
func (s *State) carryBack(a *account, now site.Time) {
	last := monthAt(a.job.HeldUntil(now))
	if a.freshMS == 0 || a.Months[0].Month == last {
		return
	}
	all := &account{job: a.job, Billing: Billing{Months: slices.Clone(a.Months)}, enter: func(UsageKey, Amount) {}}
	if a.job.State.Placed() {
		s.holdRunning(all, now)
	}
	excess := min(all.month(last).MeasuredMS-all.month(last).HeldMS, a.freshMS)
	if excess <= int64(a.job.Accelerators)*meterSlack.Milliseconds() { // which is no reason to change a closed month
		return
	}
	for _, m := range slices.Backward(all.Months) {
		ms := min(excess, m.HeldMS-m.MeasuredMS)
		if m.Month >= last || ms <= 0 {
			continue
		}
		joules := proportion(a.freshJoules, ms, a.freshMS)
		a.add(last, Amount{Joules: -joules})
		a.add(m.Month, Amount{Joules: joules})
		a.month(last).MeasuredMS -= ms
		a.month(m.Month).MeasuredMS += ms
		excess -= ms
	}
}

func (s *State) addUsage(key UsageKey, amount Amount) {
	s.addToRow(key, amount)
	s.foldUsage(MaxUsageRows)
}

func (s *State) addToRow(key UsageKey, amount Amount) {
	row, _ := s.usage.Get(UsageRow{UsageKey: key})
	s.usage.Set(UsageRow{key, row.Plus(amount)})
}

// foldUsage adds the oldest rows to their users' undated ones, until there are at most so many. That must be more than there are users.
func (s *State) foldUsage(most int) {
	for s.usage.Len() > most {
		var oldest UsageRow
		s.usage.Ascend(UsageRow{UsageKey: UsageKey{Month: Undated + 1}}, func(row UsageRow) bool {
			oldest = row
			return false
		})
		s.usage.Delete(oldest)
		s.addToRow(UsageKey{User: oldest.User}, oldest.Amount)
		s.head.Recording.Folded = max(s.head.Recording.Folded, oldest.Month)
	}
}
