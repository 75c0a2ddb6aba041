package runner

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/wire"
)

// lateRank's gang has a limit of an hour. counted gives each answer to the running task, by its number from 1.
func lateRank(t *testing.T, counted func(answer int32) time.Duration) (*rig, *atomic.Int32) {
	spec := shell(`echo $$; exec sleep 600`)
	spec.Format2, spec.StopAfter = true, time.Hour
	answers := new(atomic.Int32)
	return newRig(t, spec, func(c *Config) {
		fetch := c.Fetch
		c.Fetch = func(ctx context.Context, job site.JobID, attempt uint32, claim uint64) (Spec, error) {
			spec, err := fetch(ctx, job, attempt, claim)
			if claim == 0 {
				spec.Counted = counted(answers.Add(1))
			}
			return spec, err
		}
	}), answers
}

func TestALateRankKeepsItsGangsLimitWithNoAgent(t *testing.T) {
	r, answers := lateRank(t, func(int32) time.Duration { return time.Hour - time.Second })
	r.await("an answer", func() bool { return answers.Load() > 0 })
	r.Close()
	r.await("the supervisor to stop it", r.dir(key{r.task.Job, r.task.Attempt}).ended)
	r.open()
	r.assign()
	r.expectEnd(wire.TaskOverran, 143)
}

func TestALateRankGetsItsTimeBackIfTheFirstWasHeldUp(t *testing.T) {
	const first = 8 * time.Second // what the first answer leaves
	r, _ := lateRank(t, func(answer int32) time.Duration {
		if answer == 1 {
			return time.Hour - first
		}
		return 0
	})
	r.pids(1)
	if time.Sleep(first + 2*time.Second); len(r.Ended(nil)) > 0 {
		t.Errorf("it was stopped: %s", r.output())
	}
}
