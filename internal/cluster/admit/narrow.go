package admit

import (
	"fmt"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

// On a sealed site every watt of a loan takes up the corridor's width: see [state.State.WithinCorridor].
// The width can follow the jobs' swings, which the state cannot know, so the applier does not check this again.

// SetLendable takes the watts of loans that the site's corridor has the width for, or 0 if there is none.
func (a *Admitter) SetLendable(watts site.Watts) {
	const steady = 20 // a change of under one part in so many is not worth planning again for
	was := a.pool.lendable
	if max(watts-was, was-watts) <= was/steady {
		return
	}
	a.pool.lendable = watts
	a.awake, a.changed, a.never, a.unheard = true, true, nil, unheard{}
}

// beyondCorridor returns the watts under the site's cap and each feeder's that could reach no ordinary job.
func (a *Admitter) beyondCorridor() state.Load {
	if a.pool.lendable == 0 {
		return nil
	}
	beyond := state.Load{}
	count := func(limit state.Cap) {
		tally := a.state.Under(limit)
		forJobs, full := a.forJobs(limit)-tally.Shielded, tally.LeastFull+tally.Protected-tally.Shielded
		if forJobs >= full || full <= 0 {
			return
		}
		most := a.state.WithinCorridor(limit, a.pool.lendable, forJobs, full)
		if watts := forJobs + min(tally.Gaps, most) - most; watts > 0 {
			beyond[limit] = watts
		}
	}
	count(state.WholeSite)
	for id := range a.state.Feeders() {
		count(state.Cap(id))
	}
	return beyond
}

// withinCorridor ends a sentence about too few watts, if the corridor has no width for some.
func (a *Admitter) withinCorridor() string {
	if len(a.beyondCorridor()) == 0 {
		return ""
	}
	return fmt.Sprintf(", since the corridor has the width for only %v of loans (widen its limits with `splay swing`, or lower the least level)", a.pool.lendable)
}
