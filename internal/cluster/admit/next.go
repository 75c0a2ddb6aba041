package admit

import (
	"cmp"
	"math"
	"slices"

	"splay/internal/cluster/state"
)

// Room is kept for the front job, and a gang behind it gets its turn once that has started. But a job that waits for
// particular nodes may stay at the front for as long as their jobs run, while the rest of the site turns over, and
// a stalled one for ever. Small jobs would pass the gang for all that time. So room is then kept for the next jobs too.

// narrow reports whether a job waits for room that much of the site cannot give it.
func (r *round) narrow(w want) bool {
	capacity := 0
	for _, o := range w.options {
		if o.listed != nil {
			return true
		}
		capacity += r.pool.sum(o.groups).capacity
	}
	return w.size == 0 || float64(capacity) < narrowShare*float64(r.pool.total.capacity)
}

// keepForNext offers the first few kinds of job behind the front one to lend, which starts a job if it can. It keeps
// room for those that are left, up to the first that is neither narrow nor stalled. It returns a function that undoes that.
func (r *round) keepForNext(front want, line []turn, lend func([]turn)) (undo func()) {
	var undos []func()
	tried := map[state.Demand]bool{r.state.Job(r.front.id).Demand(): true}
	for _, t := range r.byStanding(line) {
		demand := r.state.Job(t.id).Demand()
		if tried[demand] || !r.queue.ready(t.entry) {
			continue
		}
		if len(tried) > maxNext || r.spent() {
			break
		}
		tried[demand] = true
		lend([]turn{t})
		if !r.queue.has(t.entry) {
			continue
		}
		w := r.wantBesideCurtailments(t.entry)
		if !r.queue.has(t.entry) {
			continue
		}
		if !r.narrow(front) && !r.heldUpByBorrowers(w) || r.stalledBehind(t.entry, w) {
			continue
		}
		if !r.state.CapsBind() && r.try(w) == nil {
			r.behind[t.id] = r.describeLack(t.entry, w)
		}
		undos = append(undos, r.keep(w, r.roomBehind(front, t.entry, w)))
		if !r.narrow(w) {
			break
		}
	}
	return func() {
		for _, undo := range slices.Backward(undos) {
			undo()
		}
	}
}

// roomBehind returns the room to keep for a job behind the front one. It is apart from that one's, unless that is being lent.
func (r *round) roomBehind(front want, e entry, w want) []state.Piece {
	if !r.front.stalled(r.now) {
		defer r.pool.withholdFor(front, r.frontRoom(front))()
	}
	return r.roomFor(w, r.keptTimes(e))
}

// heldUpByBorrowers reports whether a job lacks room only because of those that have passed the front job.
func (r *round) heldUpByBorrowers(w want) bool {
	return r.try(w) == nil && r.tryWithout(w, r.startedBetween(r.waits[r.front.id].since+1, math.MaxInt64)...) != nil
}

// byStanding returns a line with those first, within each priority, for which room has been kept longest. So they stay next.
func (r *round) byStanding(line []turn) []turn {
	kept := func(t turn) int64 {
		if waiting := r.waits[t.id]; waiting != nil {
			return int64(r.now-waiting.began) + 1
		}
		return 0
	}
	return slices.SortedStableFunc(slices.Values(line), func(a, b turn) int {
		return cmp.Or(cmp.Compare(b.standing(), a.standing()), cmp.Compare(kept(b), kept(a)))
	})
}

// stalledBehind follows the wait of a job behind the front one, as if it were that, and reports whether it is stalled.
func (r *round) stalledBehind(e entry, w want) bool {
	defer func(first front) { r.front = first }(r.front)
	r.front = front{entry: e}
	r.followWait(w)
	return r.front.stalled(r.now)
}
