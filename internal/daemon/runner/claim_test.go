package runner

import (
	"context"
	"os"
	"sync/atomic"
	"testing"

	"splay/internal/base/site"
	"splay/internal/power/wire"
)

func TestAnAgentThatStopsAfterItsClaimLosesNoTask(t *testing.T) {
	var first atomic.Uint64
	r := newRig(t, shell("true"), func(c *Config) {
		fetch := c.Fetch
		c.Fetch = func(ctx context.Context, job site.JobID, attempt uint32, claim uint64) (Spec, error) {
			if first.CompareAndSwap(0, claim) { // it is taken, and the answer never comes
				<-ctx.Done()
				return Spec{}, ctx.Err()
			}
			spec, err := fetch(ctx, job, attempt, claim)
			spec.StartedBefore = claim != first.Load()
			return spec, err
		}
	})
	r.await("the claim", func() bool { return first.Load() != 0 })
	r.Close()
	r.open()
	r.assign()
	r.expectEnd(wire.TaskDone, 0)
	if _, err := os.Stat(string(r.dir(key{12, 1})) + claimSuffix); err == nil {
		t.Error("the claim could be made again")
	}
}
