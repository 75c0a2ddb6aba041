package plan

import "sync"

// pool bounds how many simulations run at once, and reports the progress of them all.
type pool struct {
	slots    chan struct{}
	progress func(done float64)

	mu          sync.Mutex
	done, total float64
}

func newPool(q *Question) *pool {
	return &pool{slots: make(chan struct{}, q.Workers), progress: q.Progress}
}

// account is one task's part of the progress, in runs of splay. It begins with the most that the
// task can need, and what is left counts as done when the task ends, so that the progress never goes back.
type account struct {
	*pool
	left float64
}

// open must be called before any simulation begins.
func (p *pool) open(kind Kind) *account {
	a := &account{pool: p, left: 1}
	if kind == Splay || kind == SplayRated {
		a.left = gridPoints + refinements
	}
	p.total += a.left
	return a
}

func (a *account) spend(runs float64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	runs = min(runs, a.left)
	a.left -= runs
	a.done += runs
	if a.progress != nil {
		a.progress(min(a.done/a.total, 1))
	}
}

func (a *account) close() { a.spend(a.total) }
