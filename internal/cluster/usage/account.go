package usage

import (
	"cmp"
	"slices"
	"time"

	"splay/internal/base/site"
)

// Job is all that a job's entries depend on, as of some time.
type Job struct {
	User, Project string
	Accelerators  int
	Billing       Billing
	// Held runs from when its latest attempt began to that time, or to the attempt's end.
	Held Period
	// RecordedFrom is when the rows began, if the job is older than they are. Nothing before that is entered.
	RecordedFrom *site.Time
	// StillHeld counts the accelerators of its tasks that still run. It is nil unless the job is placed.
	StillHeld func() int
	// GapMS is the time of its ended tasks that was not measured. MeterSlack is how far a meter may differ from its task's time with no gap.
	GapMS      int64
	MeterSlack time.Duration
}

// recorded returns the part of one of the job's periods that is after the rows began.
func (j *Job) recorded(p Period) Period {
	if j.RecordedFrom != nil {
		p.From = min(max(p.From, *j.RecordedFrom), p.To)
	}
	return p
}

// billed returns the time that a bill covers which comes for the job now.
func (j *Job) billed() Period {
	return j.recorded(Period{From: max(j.Billing.Until, j.Held.From), To: j.Held.To})
}

// Billing is what a job's next entries in the rows depend on.
type Billing struct {
	// Until is the end of the time that its bills have covered.
	Until site.Time `cbor:"1,keyasint,omitempty" clock:"moves"`
	// Months tell which month a gap in its measurements belongs to.
	Months []JobMonth `cbor:"2,keyasint,omitempty"`
}

// JobMonth is the time that a job has entered for one month.
type JobMonth struct {
	_                                struct{} `cbor:",toarray"`
	Month                            Month
	HeldMS, MeasuredMS, UnmeasuredMS int64
}

// account makes one job's entries, in the stored rows or in a report.
type account struct {
	job *Job
	Billing
	enter func(Key, Amount)
	// freshJoules, freshEstimated and freshMS are what this command's bill has entered for the last month that it covers.
	freshJoules, freshEstimated, freshMS int64
}

func newAccount(job *Job, enter func(Key, Amount)) *account {
	return &account{job: job, Billing: Billing{job.Billing.Until, slices.Clone(job.Billing.Months)}, enter: enter}
}

func (a *account) add(month Month, amount Amount) {
	if amount != (Amount{}) {
		a.enter(Key{month, a.job.User, a.job.Project}, amount)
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

// holdRunning enters the time so far of the job's tasks that still run.
func (a *account) holdRunning(now site.Time) {
	if a.job.StillHeld != nil {
		a.hold(a.job.StillHeld(), a.job.recorded(Period{From: a.job.Held.From, To: now}))
	}
}

// carryBack moves the part of a bill that its month has no held time for to the earlier months that lack it, the latest first.
//
// Take a job on two nodes, of which one is silent from 20:00 on 31 January until 02:00. The other's bills go on, so the
// bill of 02:00 seems to cover a minute, and brings 6 hours of one node. February has room for 2, and January gets 4.
func (a *account) carryBack(now site.Time) {
	last := monthAt(a.job.Held.To)
	if a.freshMS == 0 || a.Months[0].Month == last {
		return
	}
	all := &account{job: a.job, Billing: Billing{Months: slices.Clone(a.Months)}, enter: func(Key, Amount) {}}
	all.holdRunning(now)
	excess := min(all.month(last).MeasuredMS-all.month(last).HeldMS, a.freshMS)
	if excess <= int64(a.job.Accelerators)*a.job.MeterSlack.Milliseconds() { // which is no reason to change a closed month
		return
	}
	for _, m := range slices.Backward(all.Months) {
		ms := min(excess, m.HeldMS-m.MeasuredMS)
		if m.Month >= last || ms <= 0 {
			continue
		}
		joules := proportion(a.freshJoules, ms, a.freshMS)
		estimated := proportion(a.freshEstimated, ms, a.freshMS)
		a.add(last, Amount{Joules: -joules, EstimatedJoules: -estimated})
		a.add(m.Month, Amount{Joules: joules, EstimatedJoules: estimated})
		a.month(last).MeasuredMS -= ms
		a.month(m.Month).MeasuredMS += ms
		excess -= ms
	}
}
