package runner

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/wire"
)

func TestOnlyARankThatHasBegunSaysSo(t *testing.T) {
	var told atomic.Int32
	b := newAtBarrier(t, shell("touch began; echo $$; until [ -e finish ]; do sleep 0.02; done"), 0, func(c *Config) {
		c.Held = func(context.Context, site.JobID, uint32, time.Duration) error {
			told.Add(1)
			return nil
		}
	})
	b.TellBegun()
	if b.awaitQuestions(); told.Load() != 0 {
		t.Fatal("a rank that waits has said that it has begun")
	}
	b.open.Store(true)
	b.pids(1)
	for range 2 { // the second time under a new agent
		before := told.Load()
		b.TellBegun()
		b.await("it says so", func() bool { return told.Load() > before })
		b.Close()
		b.rig.open()
		b.assign()
	}
	b.touch("finish")
	b.expectEnd(wire.TaskDone, 0)
}
