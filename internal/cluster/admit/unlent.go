package admit

import (
	"maps"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

// Jobs are admitted on all the watts under a cap, which reach them as loans. A feeder that cannot lend gives each accelerator only an
// equal share. Where that is under the least level, its nodes take only the jobs that need no loan: those that are
// protected, whose watts are allocated, and those with no accelerator.
//
// The state cannot know which feeders those are, so the applier does not check this again.

// equalShares has, for each feeder that cannot lend and needs to, the part of its weight that every node gets.
type equalShares map[site.FeederID]float64

// SetUnlending takes the feeders that could make no loan whatever their jobs needed.
func (a *Admitter) SetUnlending(feeders []site.FeederID) {
	shares := equalShares{}
	for _, id := range feeders {
		if int(id) < len(a.state.Feeders()) && a.state.CapsBind() {
			shares[id] = min(a.equalShare(state.WholeSite), a.equalShare(state.Cap(id)))
		}
	}
	if maps.Equal(shares, a.pool.equal) {
		return
	}
	a.pool.equal = shares
	for node := range a.state.Nodes(0) {
		a.pool.update(a.state, node)
	}
	a.awake, a.changed, a.never = true, true, nil
}

func (a *Admitter) equalShare(limit state.Cap) float64 {
	return float64(max(a.forJobs(limit), 0)) / float64(max(a.state.Under(limit).Weights, 1))
}

// forJobs returns what a cap leaves for all the jobs under it, if no idle node lends its gap.
func (a *Admitter) forJobs(limit state.Cap) site.Watts {
	return a.state.SpareUnder(limit) + a.state.Under(limit).Least - a.state.LentUnder(site.FeederID(limit))
}

// short reports whether a node's jobs could have the least level only by loans that its feeder cannot make.
func (e equalShares) short(s *state.State, node *state.Node) bool {
	share, unlending := e[node.Feeder]
	if !unlending || node.Weight() == 0 {
		return false
	}
	watts := site.Watts(min(share, 1)*float64(node.Weight())) + 1 // A share that is exactly enough must not be a watt short.
	return share < 1 && watts < site.Watts(node.Hardware.Accelerators)*s.LeastWatts(&node.Hardware)
}

// AwaitsLoans reports whether a node takes no ordinary job until its feeder lends again.
func (a *Admitter) AwaitsLoans(node *state.Node) bool { return a.pool.equal.short(a.state, node) }

func borrows(d state.Demand) bool { return d.Accelerators > 0 && !d.Protected }

// lacksOnlyLoans reports whether the nodes could hold a job, which they cannot now, if their feeders lent.
func (a *Admitter) lacksOnlyLoans(d state.Demand, without []site.NodeID) bool {
	d.Protected = true
	return len(a.pool.equal) > 0 && a.pool.couldHold(d.Accelerators, a.pool.options(a.state, d), without)
}
