package api

import (
	"context"

	"splay/internal/cluster/state"
)

// The log is applied in order, so a change waits for all that are ahead of it. One short call can be the work of 5,000 jobs, which takes
// about 25 ms. So each caller's changes that are under way here may come to only as much as one such call, and the rest wait outside the log.

// mostBulk is that much, in jobs.
const mostBulk = state.MaxArray

// bulkOf returns about how many plain jobs could be queued in the time that a command takes to apply, from 1 to mostBulk.
func bulkOf(c *state.Command) int64 {
	bulk := len(c.Cancels) * mostBulk / state.CancelPage
	switch {
	case c.Submit != nil:
		perJob := 1
		for _, d := range c.Submit.Spec.After {
			perJob += 1 + int(min(max(d.Last, d.First)-d.First, mostBulk))
		}
		bulk = max(len(c.Submit.Array), 1)*perJob + c.Submit.Spec.Demand().Listed()/4
	case c.Hold != nil:
		bulk = int(c.Hold.Last-c.Hold.First) + 1
	}
	return int64(min(max(bulk, 1), mostBulk))
}

// awaitRoomInLog waits until a command may follow its caller's others into the log. Call leave once it has an outcome.
func awaitRoomInLog(ctx context.Context, c *state.Command) (leave func(), err error) {
	p, bulk := callerOf(ctx).pass, bulkOf(c)
	if p == nil || bulk == 1 { // the limits on calls bound those
		return func() {}, nil
	}
	defer taskOf(ctx).Pause()()
	patient, cancel := context.WithTimeout(ctx, turnPatience)
	defer cancel()
	if p.bulk.Acquire(patient, bulk) != nil {
		return nil, exhausted("%s already has changes of thousands of jobs under way here", p.account.name)
	}
	return func() { p.bulk.Release(bulk) }, nil
}
