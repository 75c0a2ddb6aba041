package telemetry

import (
	"slices"
	"time"

	"splay/internal/base/site"
)

// lateFor is how long the meters of an attempt are awaited once it is over.
const lateFor = 30 * time.Second

// lateBills are the bills of attempts that were ended without their tasks' last readings.
type lateBills struct {
	bills map[attemptOf]*bill
	order []lateBill
}

type attemptOf struct {
	job    site.JobID
	number uint32
}

type lateBill struct {
	attemptOf
	ended site.Time
}

// EndLater is End for an attempt whose meters may have more to show. Its energy comes from TakeLate.
func (s *Site) EndLater(now site.Time, id site.JobID) {
	if j := s.jobs[id]; j != nil {
		attempt := attemptOf{id, j.bill.attempt}
		s.late.bills[attempt], s.late.order = new(j.bill), append(s.late.order, lateBill{attempt, now})
		delete(s.jobs, id)
	}
}

// TakeLate calls take with the energy that such attempts' meters have shown since it was last called.
func (s *Site) TakeLate(now site.Time, take func(id site.JobID, attempt uint32, used Usage)) {
	s.late.order = slices.DeleteFunc(s.late.order, func(late lateBill) bool {
		if b := s.late.bills[late.attemptOf]; b != nil {
			used, _ := b.take()
			take(late.job, late.number, used)
		}
		over := now.Sub(late.ended).Abs() > lateFor
		if over {
			delete(s.late.bills, late.attemptOf)
		}
		return over
	})
}
