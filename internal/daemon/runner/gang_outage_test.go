package runner

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/wire"
	"splay/test/openbug"
)

// stoppedInAnOutage runs a rank whose gang has a second of its limit left, by the count from the oldest claim. The
// controllers answer its claim and so many questions, and then go down. It reports whether the rank was stopped for time.
func stoppedInAnOutage(t *testing.T, answers int32) bool {
	spec := shell(`echo $$; exec sleep 600`)
	spec.StopAfter, spec.Counted = time.Hour, time.Hour-time.Second
	var asked atomic.Int32
	r := newRig(t, spec, func(c *Config) {
		fetch := c.Fetch
		c.Fetch = func(ctx context.Context, job site.JobID, attempt uint32, claim uint64) (Spec, error) {
			if claim == 0 && asked.Add(1) > answers {
				return Spec{}, errors.New("no controller answers")
			}
			return fetch(ctx, job, attempt, claim)
		}
	})
	r.await("a question", func() bool { return asked.Load() > 0 })
	if time.Sleep(leastNotice + 2*time.Second); len(r.Ended(nil)) == 0 {
		return false
	}
	r.expectEnd(wire.TaskOverran, 143)
	return true
}

// The oldest claim is that of a rank which never began, and the controllers go before it can claim again.
func TestARankKeepsItsTimeInAnOutageIfTheFirstWasHeldUp(t *testing.T) {
	openbug.Expect(t, "a rank can count from a claim that began nothing", stoppedInAnOutage(t, 1), "the first command of the gang was stopped within seconds, with a limit of an hour")
}

// The oldest claim is that of a rank which began at once.
func TestALateRankThatGetsNoAnswerKeepsItsGangsLimit(t *testing.T) {
	openbug.Expect(t, "a late rank that gets no answer has the whole limit", !stoppedInAnOutage(t, 0), "it runs on after its gang's limit")
}
