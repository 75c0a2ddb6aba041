package admit

import (
	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

// protect takes the watts that a protected job needs beyond the least level, or with sign -1 gives them back.
func (r *round) protect(w want, pieces []state.Piece, sign site.Watts) {
	for i := 0; w.protected && i < len(pieces); i++ {
		if node := r.state.Node(pieces[i].Node); node != nil {
			beyond := r.state.StartNeed(&node.Hardware, true) - r.state.LeastWatts(&node.Hardware)
			watts := sign * site.Watts(pieces[i].Slots.Count()) * beyond
			r.pool.spend(node.ID, watts, unchanged)
			r.pool.limits.take(node.ID, watts, 0)
		}
	}
}

// unborrowable returns how much of the headroom under the site's or a feeder's cap is not there for a job.
// That is what is [state.State.Claimable] unless it may borrow, and for a protected one the rest of the silent nodes' peaks.
// It is negative where the job may have watts that others may not.
func (r *round) unborrowable(w want, limit state.Cap) (watts site.Watts) {
	if _, short := w.overdraft[limit]; r.firm(w) && !short {
		watts = r.claimableUnder(limit)
	}
	switch {
	case w.protected:
		watts += r.silent().uncounted[limit] - r.silent().uncovering[limit]
	case w.replaces:
		watts -= r.replaceable(w, limit)
	}
	return watts
}

// firm reports whether measured jobs have left watts that a job may not borrow.
func (r *round) firm(w want) bool {
	return r.state.Total().Saved > 0 && w.size > 0 && !r.state.MayBorrow(w.job)
}

func (r *round) claimableUnder(limit state.Cap) site.Watts {
	if r.claimable == nil {
		r.claimable = r.state.Claimable()
	}
	return min(max(r.claimable[limit]+r.vacated[limit], 0), r.state.Under(limit).Saved)
}

// vacateClaimable enters the end of a job's piece in what is claimable, or with sign -1 undoes that. The piece has saved some watts.
func (r *round) vacateClaimable(sign int, job *state.Job, piece state.Piece, saved site.Watts) {
	g, change := r.pool.nodes.at(piece.Node).group, -saved
	if job.Borrows && job.State == state.Running {
		change += site.Watts(piece.Slots.Count()) * g.each
	}
	if r.vacated == nil {
		r.vacated = state.Load{}
	}
	r.vacated.Add(g.feeder, site.Watts(sign)*change)
}

// hideUnborrowable leaves the pool the headroom that is there for a job, or with sign -1 undoes that.
func (r *round) hideUnborrowable(w want, sign site.Watts) {
	r.pool.headroom -= sign * r.unborrowable(w, state.WholeSite)
	for id := range r.pool.feeders {
		r.pool.feeders[id].headroom -= sign * r.unborrowable(w, state.Cap(id))
	}
}

// placeProtected is [pool.place] for a protected job, whose accelerators count at their peaks.
func (r *round) placeProtected(w want, mostNodes int) ([]state.Piece, obstacle) {
	setAside := func(sign site.Watts) {
		r.hideUnborrowable(w, sign)
		for limit, watts := range r.silent().uncounted {
			if pool, named := limit.Pool(); named {
				r.pool.limits.of(pool).headroom -= sign * watts
			}
		}
	}
	setAside(+1)
	r.pool.atPeak, r.pool.limits.protecting = true, len(r.state.Tree().Pools) > 0
	pieces, obstacle := r.pool.place(w.size, w.options, mostNodes)
	r.pool.atPeak = false
	setAside(-1)
	return pieces, obstacle
}
