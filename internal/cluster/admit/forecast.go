package admit

import (
	"slices"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

// latestEnd is [state.Job.LatestEnd] with the job's id.
func latestEnd(job *state.Job) (timed, bool) {
	at, sure := job.LatestEnd()
	return timed{at, job.ID}, sure
}

// overdue returns how long after its latest end a job is no longer expected to free its room. Its scripts come on top of its time limit.
func (r *round) overdue() time.Duration {
	scripts := r.state.LongestScripts()
	return overdue + scripts.Prolog + scripts.Epilog
}

// ending returns the placed jobs that are sure to end, the soonest first, and leaves out any that is overdue.
func (r *round) ending() (jobs []*state.Job) {
	r.ends.Ascend(timed{at: r.now.Add(-r.overdue())}, func(t timed) bool {
		if !r.holding[t.id] { // which leaves its room to nobody
			jobs = append(jobs, r.state.Job(t.id))
		}
		return true
	})
	return jobs
}

// vacate makes the pool look as if placed jobs had ended, or with sign -1 undoes that.
// A silent node cannot say that its task has ended, so that task keeps its watts.
func (r *round) vacate(sign int, jobs ...*state.Job) {
	for _, job := range jobs {
		if job.Spares > 0 || job.State == state.Stopping {
			r.gone[job.ID] += sign
		}
		for _, piece := range job.Placement {
			if r.Alive(piece.Node) && (job.Tasks == len(job.Placement) || r.holds(piece.Node, job)) {
				r.pool.take(piece, -sign)
				node := r.state.Node(piece.Node)
				saved := r.state.Saved(node, piece.Slots&^node.Unsound())
				r.vacateClaimable(sign, job, piece, saved)
				if saved > 0 { // a measured job frees only what it needs
					r.pool.spend(piece.Node, site.Watts(sign)*saved, unchanged)
				}
				r.protect(want{protected: job.Protected}, []state.Piece{piece}, site.Watts(-sign))
				r.pool.reserve([]state.Piece{piece}, job.Request(), -sign)
			}
		}
	}
}

func unchanged(*node) {}

func (r *round) holds(id site.NodeID, job *state.Job) bool {
	node := r.state.Node(id)
	return node != nil && node.Holds(job.ID, job.AttemptNumber)
}

// try returns where a job would go as the pool stands, or nil.
func (r *round) try(w want) []state.Piece {
	pieces, _ := r.place(w, w.size)
	r.unplace(w, pieces)
	return pieces
}

// tryWithout returns where a job would go if some placed jobs had ended, or nil.
func (r *round) tryWithout(w want, jobs ...*state.Job) []state.Piece {
	r.vacate(+1, jobs...)
	defer r.vacate(-1, jobs...)
	return r.try(w)
}

// forecast returns how many of the jobs, from the first, must end before another fits, and where
// that would then go. The pieces are nil if it would not fit even after all of them.
//
// It asks the real placement, so a forecast obeys every rule that a start does. The
// search doubles and then halves, so its cost grows with the answer and not with the list.
func (r *round) forecast(w want, jobs []*state.Job) (count int, pieces []state.Piece) {
	gone := 0
	after := func(n int) []state.Piece {
		r.vacate(+1, jobs[min(gone, n):n]...)
		r.vacate(-1, jobs[n:max(gone, n)]...)
		gone = n
		return r.try(w)
	}
	defer func() { r.vacate(-1, jobs[:gone]...) }()
	tooFew := -1
	for pieces = after(0); pieces == nil && count < len(jobs); pieces = after(count) {
		tooFew, count = count, min(2*count+1, len(jobs))
	}
	for pieces != nil && count-tooFew > 1 {
		middle := (tooFew + count) / 2
		if found := after(middle); found != nil {
			count, pieces = middle, found
		} else {
			tooFew = middle
		}
	}
	return count, pieces
}

// foresee works out the latest that the front job will have room, or can make it by preempting. Its room is lent only
// until then, so that time does not recede: jobs that it may preempt never hide the end of those that it must wait for.
func (r *round) foresee(w want, ending []*state.Job) {
	f := &r.front
	look := func(jobs []*state.Job) (due site.Time, room []state.Piece) {
		count, room := r.forecast(w, jobs)
		if room != nil && count > 0 {
			end, _ := latestEnd(jobs[count-1])
			due = end.at
		}
		return due, room
	}
	f.due, f.room = look(ending)
	f.thenPreempts = false
	victims := r.preemptable(f.entry, f.guaranteed(), nil)
	if len(victims) == 0 {
		return
	}
	r.vacate(+1, victims...)
	defer r.vacate(-1, victims...)
	if due, room := look(without(ending, victims)); due != 0 && (f.due == 0 || due < f.due) {
		f.due, f.room, f.thenPreempts = due, room, true
	}
}

// without returns the jobs that are not among the others.
func without(jobs, others []*state.Job) []*state.Job {
	skip := map[site.JobID]bool{}
	for _, job := range others {
		skip[job.ID] = true
	}
	return slices.DeleteFunc(slices.Clone(jobs), func(job *state.Job) bool { return skip[job.ID] })
}

// onNodesOf reports of a placed job whether it shares a node with the pieces.
func onNodesOf(pieces []state.Piece) func(*state.Job) bool {
	nodes := map[site.NodeID]bool{}
	for _, piece := range pieces {
		nodes[piece.Node] = true
	}
	return func(job *state.Job) bool {
		return slices.ContainsFunc(job.Placement, func(piece state.Piece) bool { return nodes[piece.Node] })
	}
}
