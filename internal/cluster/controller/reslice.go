package controller

import (
	"cmp"
	"math"
	"slices"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/power/bounds"
	"splay/internal/power/corridor"
	"splay/internal/power/lease"
)

// This file moves watts to jobs that cannot borrow them. It raises the ceilings of such nodes (state/raises.go),
// and weighs a sealed site's shares (corridor/shares.go). Least draws rest on both, so there they move in steps: see corridor/clearance.go.

// reweighTakes is how long the shares and the allocations may take to follow new weights.
const reweighTakes = 3 * time.Second

// reslicer is what the leader keeps for that.
type reslicer struct {
	// clearance is [corridor.Contract.Clearance].
	clearance float64
	settled   settledSlices
	seeking   bool // a [raiseSearch] is under way
	// weights have stood since weighed, and moving says that they are not the last of their way.
	weights []lease.Part
	weighed mono.Time
	moving  bool
}

// reslice takes the next step. To find the raises takes a second on the largest site, so that is done away from the state's loop.
func (l *leader) reslice() {
	r := &l.reslicer
	if r.seeking {
		return
	}
	search := &raiseSearch{sealed: l.sealed(), resting: l.host.resting, fall: 1, settled: r.settled}
	if l.sealed() {
		search.fall = corridor.Clearance(l.bounds(), l.state.Total().Floors+l.state.Total().Weights)
	}
	if len(l.state.Division().Shares) == 0 {
		l.moveWatts(search)
		return
	}
	search.state, search.silent = l.freeze(), l.admitter.Down()
	r.seeking = true
	l.ports.Aside(search.run, func() {
		r.seeking, r.settled = false, search.settled
		if l.lead == l && l.sealed() == search.sealed {
			l.moveWatts(search)
		}
	})
}

// moveWatts proposes what a search has found, and the shares' next weights.
func (l *leader) moveWatts(found *raiseSearch) {
	if found.pins != nil {
		l.post(&state.Command{SetRaises: found.pins})
		return
	}
	r, fall := &l.reslicer, found.fall
	weights := l.nextWeights(fall)
	r.moving = weights != nil
	newcomers := l.state.Book().Covered < l.state.Book().Enrolled && !l.rampIsNear()
	switch {
	case l.sealed() && (found.step != nil || r.moving || newcomers):
		r.clearance = fall
	case !l.sealed() || !l.state.Book().Wiring.Fitting():
		r.clearance = 0
	}
	followed := l.sharesHaveFollowed()
	if !l.cleared() {
		return
	}
	if found.step != nil {
		l.post(&state.Command{SetRaises: found.step})
	}
	if r.moving && followed {
		l.post(&state.Command{SetShareWeights: weights})
	}
}

// rampIsNear reports whether a curtailment's ramp falls within a window from now. No ledger holds that back, so new floors leave it the room.
func (l *leader) rampIsNear() bool {
	return l.curtailer.slope(l.Time(l.now), corridor.Memory(l.bounds())) > 0
}

// cleared reports whether all the least draws keep the clearance.
func (l *leader) cleared() bool {
	clearance := l.reslicer.clearance
	for id := range site.FeederID(len(l.state.Feeders())) {
		if clearance > 0 && l.admitter.FeederAlive(id) && !l.sealer.watch.Cleared(l.Time(l.now), id, clearance) {
			return false
		}
	}
	return true
}

// sharesHaveFollowed reports whether the recounts for the present weights are over.
func (l *leader) sharesHaveFollowed() bool {
	r := &l.reslicer
	if weights := l.state.ShareWeights(); !slices.Equal(weights, r.weights) {
		r.weights, r.weighed = weights, l.now
	}
	falls := func(page lease.Feeder) bool { return page.Counting() && page.Share < page.Charge }
	return l.now.Sub(r.weighed) >= reweighTakes && !slices.ContainsFunc(l.state.Book().Feeders, falls)
}

// nextWeights returns the next step of the shares' weights, or nil.
func (l *leader) nextWeights(fall float64) *state.SetShareWeights {
	book, present := l.state.Book(), l.state.ShareWeights()
	switch {
	case !l.sealed() && len(present) > 0:
		return &state.SetShareWeights{}
	case !l.sealed() || len(book.Feeders) < 2 || book.Held:
		return nil
	}
	uses, watts := make([]corridor.FeederUse, len(l.state.Feeders())), book.Bound().Room(bounds.ForJobs)
	bound := float64(corridor.Narrowest(l.bounds())) / float64(max(book.Floors(), 1))
	for id, tally := range l.state.Feeders() {
		page := &book.Feeders[id]
		protected := page.Protection.Now
		watts -= protected + page.Failed
		own := page.Bound()
		own.Present = cmp.Or(page.Cap, book.Cap) // one with no cap may have all of the site's
		uses[id] = corridor.FeederUse{
			Range: float64(max(tally.Weights-protected, 0)), Busy: float64(max(tally.Peaks-protected, 0)), Least: float64(tally.Least - protected),
			Most:  float64(max(own.Room(bounds.ForJobs)-protected, 0)),
			Bound: bound * float64(page.Floors), Weight: float64(lease.WeightOf(present, site.FeederID(id))) / float64(lease.Whole),
			Unused: float64(l.admitter.UnusedBySilent()[state.Cap(id)]),
		}
	}
	var next []lease.Part
	for _, weight := range corridor.Reweigh(uses, float64(max(watts, 0)), fall, l.reslicer.moving) {
		next = append(next, max(lease.Part(math.Round(weight*float64(lease.Whole))), 1))
	}
	if next == nil || slices.Equal(next, present) {
		return nil
	}
	return &state.SetShareWeights{Weights: next}
}
