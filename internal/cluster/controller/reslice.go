package controller

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/cluster/state"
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
	// stranded are the pools in which some node lends nothing, although admission counts on its slice.
	stranded map[int]bool
	// weights have stood since weighed, and moving says that they are not the last of their way.
	weights []lease.Part
	weighed mono.Time
	moving  bool
}

// settledSlices has what the raises were last found to be right for.
type settledSlices struct {
	needs   state.Needs
	changed uint64
	alive   int
}

func (l *leader) reslice() {
	l.reslicer.stranded = l.strandedPools()
	if pins := l.state.Pins(l.borrowsNoSlices); pins != nil {
		l.post(&state.Command{SetRaises: pins})
		return
	}
	r, fall := &l.reslicer, 1.0
	if l.sealed() {
		fall = corridor.Clearance(l.bounds(), l.state.Total().Floors+l.state.Total().Weights)
	}
	way, weights := l.wayToRaises(), l.nextWeights(fall)
	r.moving = weights != nil
	newcomers := l.state.Book().Covered < l.state.Book().Enrolled
	switch {
	case l.sealed() && (way != nil || r.moving || newcomers):
		r.clearance = fall
	case !l.sealed() || !l.state.Book().Wiring.Fitting():
		r.clearance = 0
	}
	followed := l.sharesHaveFollowed()
	if !l.cleared() {
		return
	}
	if way != nil {
		l.post(&state.Command{SetRaises: way.Step(fall)})
	}
	if r.moving && followed {
		l.post(&state.Command{SetShareWeights: weights})
	}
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

// wayToRaises returns nil if they are as they should be, or if the nodes have yet to confirm the last step.
func (l *leader) wayToRaises() *state.Reslicing {
	settled, wiring := &l.reslicer.settled, &l.state.Book().Wiring
	if wiring.Fitting() {
		return nil
	}
	needs, alive := l.unlentNeeds(), l.admitter.AliveNodes()
	if settled.changed == wiring.Changed && settled.alive == alive && maps.Equal(settled.needs, needs) {
		return nil
	}
	way := l.state.Reslice(needs, func(id site.NodeID) bool { return !l.admitter.Alive(id) })
	if way == nil {
		*settled = settledSlices{needs, wiring.Changed, alive}
	}
	return way
}

// unlentNeeds returns the nodes' needs, or none if even slices and loans meet them.
func (l *leader) unlentNeeds() state.Needs {
	if !l.sealed() && len(l.host.resting)+len(l.reslicer.stranded) == 0 {
		return nil
	}
	needs, uneven := l.state.Needs(l.borrowsNoSlices)
	if !uneven {
		return nil
	}
	return needs
}

func (l *leader) borrowsNoSlices(node *state.Node) bool {
	stranded := slices.ContainsFunc(l.state.PoolsOf(node), func(pool int) bool { return l.reslicer.stranded[pool] })
	return l.sealed() || stranded || slices.Contains(l.host.resting, node.Feeder)
}

// strandedPools returns those of the nodes that are not heard and have no peak kept for them, as when they are off.
// Only a node's own promise lends its slices.
func (l *leader) strandedPools() map[int]bool {
	pools := map[int]bool{}
	for _, id := range l.admitter.Down() {
		if node := l.state.Node(id); node != nil && node.Weight() == 0 {
			for _, pool := range l.state.PoolsOf(node) {
				pools[pool] = true
			}
		}
	}
	return pools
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
	uses, watts := make([]corridor.FeederUse, len(l.state.Feeders())), book.Cap-book.Floors()
	bound := float64(corridor.Narrowest(l.bounds())) / float64(max(book.Floors(), 1))
	for id, tally := range l.state.Feeders() {
		page := &book.Feeders[id]
		protected := page.Protection.Now
		watts -= protected + page.Failed
		uses[id] = corridor.FeederUse{
			Range: float64(max(tally.Weights-protected, 0)), Busy: float64(max(tally.Peaks-protected, 0)), Least: float64(tally.Least - protected),
			Most:  float64(max(cmp.Or(page.Cap, book.Cap)-page.Floors-protected, 0)),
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
