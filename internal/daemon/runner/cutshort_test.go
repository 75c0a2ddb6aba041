package runner

import (
	"context"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/wire"
)

// stopOnceAsked stops the task as soon as it waits for something outside the node.
func (r *rig) stopOnceAsked(asked *atomic.Bool) {
	r.await("the question", asked.Load)
	r.task.Stop = true
	r.assign()
}

func TestAStoppedTaskIsUnfitOnlyIfItsNodeStillCannotReachTheAPI(t *testing.T) {
	t.Parallel()
	hang := func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() }
	refuse := func(context.Context) error { return os.ErrDeadlineExceeded }
	answer := func(context.Context) error { return nil }
	hold := func(context.Context) error { return ErrHeld }
	for name, test := range map[string]struct {
		claim, check func(context.Context) error
		want         wire.TaskState
	}{
		"calls hang":           {hang, hang, wire.TaskUnfit},
		"calls fail at once":   {refuse, refuse, wire.TaskUnfit},
		"a call was under way": {hang, answer, wire.TaskUnstarted},
		"the link is back":     {refuse, answer, wire.TaskUnstarted},
		"the lease has lapsed": {hang, hold, wire.TaskUnstarted},
		"the task was held":    {hold, hang, wire.TaskUnstarted},
	} {
		t.Run(name, func(t *testing.T) {
			var asked atomic.Bool
			r := newRig(t, Spec{}, func(c *Config) {
				c.Fetch = func(ctx context.Context, _ site.JobID, _ uint32, claim uint64) (Spec, error) {
					if asked.Store(true); claim == 0 {
						return shell("true"), test.check(ctx)
					}
					return Spec{}, test.claim(ctx)
				}
			})
			r.stopOnceAsked(&asked)
			r.expectEnd(test.want, 0)
		})
	}
}

func TestTheWaitForALastAnswerDoesNotMakeAStoppedTaskEndLater(t *testing.T) {
	const blip = 200 * time.Millisecond
	var asked atomic.Bool
	r := newRig(t, Spec{}, func(c *Config) {
		c.Fetch = func(ctx context.Context, _ site.JobID, _ uint32, claim uint64) (Spec, error) {
			if asked.Store(true); claim == 0 {
				time.Sleep(blip)
				return shell("true"), nil
			}
			<-ctx.Done()
			return Spec{}, ctx.Err()
		}
	})
	r.stopOnceAsked(&asked)
	r.expectEnd(wire.TaskUnstarted, 0)
	if ago := r.Ended(nil)[0].Ago; ago < blip {
		t.Errorf("it is said to have ended %v ago, and was stopped over %v ago", ago, blip)
	}
}

func TestAStoppedTaskIsUnfitOnlyIfTheUserDatabaseAnswersNothing(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		user  string
		probe func(*testing.T)
		want  wire.TaskState
	}{
		"about the account that all jobs share": {"nobody", nil, wire.TaskUnfit},
		"about anybody":                         {Private, func(t *testing.T) { <-t.Context().Done() }, wire.TaskUnfit},
		"about the submitter alone":             {Private, func(*testing.T) {}, wire.TaskUnstarted},
	} {
		t.Run(name, func(t *testing.T) {
			var asked atomic.Bool
			r := newRig(t, shell("true"), func(c *Config) {
				c.User, c.findAccount = test.user, func(c *Config, user string) (account, error) {
					asked.Store(true)
					return neverAnswers(t)(c, user)
				}
				if test.probe != nil {
					c.probeAccounts = func() { test.probe(t) }
				}
			})
			r.stopOnceAsked(&asked)
			r.expectEnd(test.want, 0)
		})
	}
}
