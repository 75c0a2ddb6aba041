package guarantee

import "github.com/tidwall/btree"

// Ledger holds the projects' terms, and sums up their jobs. Every operation takes time logarithmic in the number of projects.
type Ledger struct {
	// rows has each project that has terms or unfinished jobs.
	rows *btree.Map[string, row]
	// common is the use of the jobs that have no guarantee.
	common Use
	// projects counts those that have terms, and guaranteed sums their guarantees.
	projects, guaranteed int
}

type row struct {
	terms *Terms
	use   Use
}

// NewLedger returns one with no terms and no jobs.
func NewLedger() Ledger { return Ledger{rows: new(btree.Map[string, row])} }

// Clone returns a copy that later changes to either do not reach.
func (l *Ledger) Clone() Ledger {
	clone := *l
	clone.rows = l.rows.Copy()
	return clone
}

// Any reports whether some project has a guarantee.
func (l *Ledger) Any() bool { return l.projects > 0 }

// Guaranteed returns the sum of the guarantees.
func (l *Ledger) Guaranteed() int { return l.guaranteed }

// Count adds to a project's use, or with sign -1 takes from it. An empty name is no project.
func (l *Ledger) Count(project string, use Use, sign int) {
	var r row
	if project != "" {
		r, _ = l.rows.Get(project)
		r.use = r.use.plus(use, sign)
		l.put(project, r)
	}
	if r.terms == nil {
		l.common = l.common.plus(use, sign)
	}
}

// SetTerms gives a project its terms, or with nil takes them away. Its jobs move between its own account and the common one.
func (l *Ledger) SetTerms(project string, terms *Terms) {
	r, _ := l.rows.Get(project)
	l.countTerms(r, -1)
	r.terms = terms
	l.countTerms(r, +1)
	l.put(project, r)
}

func (l *Ledger) countTerms(r row, sign int) {
	if r.terms != nil {
		l.projects += sign
		l.guaranteed += sign * r.terms.Accelerators
		l.common = l.common.plus(r.use, -sign)
	}
}

func (l *Ledger) put(project string, r row) {
	if r == (row{}) {
		l.rows.Delete(project)
	} else {
		l.rows.Set(project, r)
	}
}

// UseOf returns a project's own use, whether or not it has a guarantee.
func (l *Ledger) UseOf(project string) Use {
	r, _ := l.rows.Get(project)
	return r.use
}

// Account returns the one that a project's jobs count toward, on a site whose queue has so many accelerators.
func (l *Ledger) Account(project string, capacity int) Account {
	if r, _ := l.rows.Get(project); r.terms != nil {
		own := r.terms.Accelerators
		most := Sum{All: own + r.terms.BorrowingLimit, Firm: own}
		return Account{project, Limits{own, most, r.terms.Weight}, r.use}
	}
	most := Sum{Unlimited, Unlimited}
	if l.guaranteed > 0 {
		most.Firm = max(capacity-l.guaranteed, 0)
	}
	return Account{"", Limits{0, most, 1}, l.common}
}
