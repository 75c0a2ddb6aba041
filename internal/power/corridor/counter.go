package corridor

import (
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
)

// This file proposes the loans. A followed job lends through each rest that its witness foresees, and every job that
// its limit holds back borrows an equal amount for each accelerator. A wrong guess costs speed or energy, and never a bound.

const (
	// loanSlack is what ending a permit takes beside an actuation, and renewal is the longest between two of a node's reports.
	loanSlack, renewal = 40 * time.Millisecond, 100 * time.Millisecond
	// reportTakes is how long after a write has acted its promise is usually in.
	reportTakes = 10 * time.Millisecond
	// A rest is worth a loan if it lasts for shortestRest of those ends: one for each promise and permit.
	shortestRest = 4
	// A permit is not changed for under 1/permitDivisor of itself, which would not be worth the writes.
	permitDivisor = 32
	// While its permit is changing or missing, a node asks again after unsettled.
	unsettled = 40 * time.Millisecond
	// The network counts as poor for waryFor after any node's report is overdue.
	overdue, waryFor = 350 * time.Millisecond, 10 * time.Second
)

// lending is what the planner knows of the feeder's loans.
type lending struct {
	// lenders are the jobs with a rest that is worth a loan.
	lenders []*job
	// short counts the accelerators whose limits hold them back, and followed those of them whose phases are known.
	short, followed site.Watts
	// wary is until when the network counts as poor.
	wary mono.Time
}

// count adds a group to what its job could lend or borrow.
func (j *job) count(group *Group, hw *site.Hardware) {
	if !group.Open || group.Fresh {
		return
	}
	count := site.Watts(group.Slots.Count())
	j.cards, j.burns = j.cards+count, j.burns+count*max(group.Least-j.low, 0)
	// A least draw can hide from a node that its job is held back, but the whole gang borrows.
	if j.short > 0 || group.Limit < hw.Peak && heldBack(group.Need, group.Limit) {
		j.short = j.cards
	}
}

// tally lists the lenders and counts the borrowers. There are no loans while watts must come back for a cut.
// Nor are there any while the network is poor: a lender whose watts came back late would hold up its whole gang.
func (p *planner) tally(now mono.Time, k *Keeper, share site.Watts) {
	p.lending = lending{lenders: p.lenders[:0], wary: p.wary}
	for _, m := range k.members {
		if !m.silent(now) && now.Sub(m.heard) > overdue {
			p.wary = now.Add(waryFor)
		}
	}
	cost := p.sum(func(it *item) site.Watts { return it.hw.Cost(it.Limit) - it.hw.Cost(it.hw.Floor) })
	// A borrower could not keep its promise under a ceiling that falls.
	if p.rests || k.terms.Clearance > 0 || now < p.wary || cost > share+share/100 {
		return
	}
	for _, j := range p.jobs {
		p.short += j.short
		m := j.witness
		if m == nil {
			continue
		}
		p.followed += j.short
		if j.rest.Until-j.rest.From >= shortestRest*(m.Hardware.Actuation+loanSlack) {
			p.lenders = append(p.lenders, j)
		}
	}
}

// lends reports whether a job's node should hear now that it is to lend.
func (j *job) lends(now mono.Time, hw *site.Hardware) bool {
	return now < j.until && j.from.Sub(now) <= hw.Actuation+renewal+reportTakes
}

func (p *planner) lend(now mono.Time, k *Keeper, m *member) (loan Loan) {
	if len(p.lenders) == 0 || p.short == 0 || m.report.Soft {
		return Loan{}
	}
	hw := m.Hardware
	var lending, burning site.Watts
	short, followed := p.short, p.followed
	for _, j := range p.lenders {
		if j.lends(now, hw) {
			lending, burning = lending+j.cards, burning+j.burns
			short, followed = short-j.short, followed-j.short
		}
	}
	if short == 0 {
		return Loan{}
	}
	loan, unfollowed := p.role(now, m)
	wanted := loan.By
	_, permitted := sidesOf(loan.Lends)
	// A permit is of use only if it lasts until the next.
	promised := k.loans[permitted].promised(now.Add(hw.Actuation + loanSlack + renewal))
	if loan.Lends {
		loan.By = min(loan.By, promised/max(lending, 1))
	} else {
		loan.By = min(loan.By, hw.Afford(promised/short))
	}
	if loan.By < hw.Peak/100 {
		loan.By = 0
	}
	// A permit that cannot be renewed runs out.
	if last := m.loan; last.Lends == loan.Lends && now < m.loanEnds && (loan.By == 0 || loan.By > last.By && loan.By < last.By+last.By/permitDivisor) {
		loan.By = last.By
	}
	// A job whose rests are not known burns under its promise, so it makes one only if the others' are not enough.
	if !loan.Lends && followed*(loan.By+loan.By/4) < burning {
		loan.Narrow |= unfollowed
	}
	if !loan.Lends && loan.By == 0 {
		loan = Loan{}
	}
	loan.Again = p.again(now, hw, loan.Lends)
	if loan.Again == 0 && lending > 0 && wanted > 0 && (loan.By == 0 || loan.By != m.loan.By) {
		loan.Again = max(unsettled, hw.Actuation/2)
	}
	return loan
}

// role returns a node's loan with the highest permit that it could use, and the borrowing accelerators whose phases are not known.
// A gang is as slow as its slowest node, so one that has any of a followed job that could borrow does so, whatever else it could lend.
func (p *planner) role(now mono.Time, m *member) (_ Loan, unfollowed site.Slots) {
	hw := m.Hardware
	lender, borrower := Loan{Lends: true, Until: LongestLoan}, Loan{Until: LongestLoan}
	for i := range m.report.Groups {
		it := p.item(m, &m.report.Groups[i])
		switch j := it.job; {
		case it.Job == 0 || !it.Open || it.Fresh:
		case j.lends(now, hw):
			if !it.witness {
				lender.Narrow, lender.Widen = lender.Narrow|it.Slots, lender.Widen|it.Slots
				lender.From, lender.Until = max(lender.From, j.from.Sub(now)-hw.Actuation), min(lender.Until, j.until.Sub(now))
				lender.Floor, lender.By = max(lender.Floor, j.rest.Limit), max(lender.By, it.Least-j.low)
			}
		case j.short > 0:
			borrower.Widen, borrower.By = borrower.Widen|it.Slots, max(borrower.By, min(j.need, hw.Peak)-it.Limit)
			if j.witness == nil {
				unfollowed |= it.Slots
			} else if !it.witness && !j.resting {
				borrower.Narrow |= it.Slots
			}
			if now < j.from {
				borrower.Until = min(borrower.Until, j.from.Sub(now)-hw.Actuation)
			}
		}
	}
	if lender.Narrow != 0 && borrower.Widen == unfollowed {
		return lender, 0
	}
	return borrower, unfollowed
}

// again returns Loan.Again. The lenders' promises come in as a rest begins, and the borrowers' one actuation later.
func (p *planner) again(now mono.Time, hw *site.Hardware, lends bool) (again time.Duration) {
	after := reportTakes
	if lends {
		after += hw.Actuation + reportTakes
	}
	for _, j := range p.lenders {
		if wait := j.from.Add(after).Sub(now); wait > reportTakes/2 && wait < renewal && (again == 0 || wait < again) {
			again = wait
		}
	}
	return again
}
