package runner

import (
	"context"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/daemon/clock"
)

func TestACommandThatWasHeldUpSaysSoUntilItIsHeard(t *testing.T) {
	const hold = 200 * time.Millisecond
	var calls, told atomic.Int64
	var heard atomic.Bool
	began := clock.Now()
	r := newRig(t, shell("sleep 1000"), func(c *Config) {
		c.heldAfter = hold
		c.findAccount = func(c *Config, submitter string) (account, error) {
			time.Sleep(hold)
			return c.account(submitter)
		}
		c.Held = func(_ context.Context, _ site.JobID, _ uint32, held time.Duration) error {
			if calls.Add(1); !heard.Load() {
				return os.ErrDeadlineExceeded
			}
			told.Store(int64(held))
			return nil
		}
	})
	r.await("a second try", func() bool { return calls.Load() >= 2 })
	r.Close()
	heard.Store(true)
	r.open()
	r.await("the next agent's word", func() bool { return told.Load() != 0 })
	if held := time.Duration(told.Load()); held < hold || held > clock.Now().Sub(began) {
		t.Errorf("it is said to have been held up for %v", held)
	}
}
