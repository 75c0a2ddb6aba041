package runner

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/wire"
)

const untilGo = "until [ -e go ]; do sleep 0.02; done"

func TestAFailureIsToldAndDatedBeforeItsTaskIsOver(t *testing.T) {
	for name, c := range map[string]struct{ command, epilog string }{
		"a helper":  {`trap "" TERM; (` + untilGo + `) & exit 3`, ""},
		"an epilog": {"exit 3", untilGo},
	} {
		t.Run(name, func(t *testing.T) {
			var told atomic.Pointer[wire.TaskStatus]
			s := newScripted(t, "", c.command, c.epilog, func(c *Config) {
				c.Grace, c.ScriptTimeout = time.Hour, time.Hour
				c.Ending = func(_ context.Context, status wire.TaskStatus) error { told.Store(&status); return nil }
			})
			defer s.touch("go")
			s.await("word of the failure", func() bool { return told.Load() != nil })
			s.touch("go")
			s.expectEnd(wire.TaskFailed, 3)
			early, last := told.Load(), s.Ended(nil)[0]
			if early.State != wire.TaskFailed || early.ExitCode != 3 || early.Lasted-early.Aftermath != last.Lasted-last.Aftermath {
				t.Errorf("it told %+v, and ended as %+v", early, last)
			}
		})
	}
}

func TestAKillThatOvertakesItsStopIsNoFailure(t *testing.T) {
	told := orders{stopped: make(chan struct{})}
	unasked := ownEnd(t.Context(), 137, told)
	close(told.stopped)
	killed, failed := ownEnd(t.Context(), 137, told), ownEnd(t.Context(), 3, told)
	if unasked.State != wire.TaskFailed || killed.State != wire.TaskStopped || failed.State != wire.TaskFailed {
		t.Errorf("the ends are %+v, %+v and %+v", unasked, killed, failed)
	}
}

func TestACommandDoesNotBeginIfItsJobWasCancelledInItsProlog(t *testing.T) {
	s := newScripted(t, untilGo, "", "")
	s.await("the prolog", func() bool { return s.record() != "" })
	s.describe(Spec{Abandoned: true}) // though its turn to be told has not come
	s.touch("go")
	s.expectEnd(wire.TaskUnstarted, 0)
	s.expect("prolog 2,3;epilog 0;", "")
}

// newRestarted returns a rank whose agent has stopped, in its prolog or else at its barrier. The next agent has yet to be given it.
func newRestarted(t *testing.T, prolog string) *scripted {
	var asked, released atomic.Bool
	s := newScripted(t, prolog, "", "", func(c *Config) {
		fetch := c.Fetch
		c.Fetch = func(ctx context.Context, job site.JobID, attempt uint32, claim uint64) (Spec, error) {
			spec, err := fetch(ctx, job, attempt, claim)
			spec.Barrier = map[bool]Barrier{false: Closed, true: Opened}[released.Load()]
			return spec, err
		}
		c.Ready = func(ctx context.Context, job site.JobID, attempt uint32, claim uint64) (Spec, error) {
			asked.Store(true)
			return c.Fetch(ctx, job, attempt, claim)
		}
	})
	s.await("its wait", func() bool { return asked.Load() || prolog != "" && s.record() != "" })
	s.Close()
	released.Store(true)
	s.open()
	return s
}

func TestARankThatWasReadyRunsNoSecondProlog(t *testing.T) {
	s := newRestarted(t, "")
	s.assign()
	s.expectEnd(wire.TaskDone, 0)
	s.expect("prolog 2,3;command;epilog 0;", "")
}

func TestAnEarlierAgentsPrologGetsItsEpilog(t *testing.T) {
	for name, prolog := range map[string]string{"at the barrier": "", "in the prolog": untilGo} {
		t.Run(name+", and stopped", func(t *testing.T) {
			s := newRestarted(t, prolog)
			s.task.Stop = true
			s.assign()
			s.expectEnd(wire.TaskUnstarted, 0)
			s.expect("prolog 2,3;epilog 0;", "")
		})
		t.Run(name+", and withdrawn", func(t *testing.T) {
			s := newRestarted(t, prolog)
			must(t, s.Stop(t.Context()))
			s.expect("prolog 2,3;epilog 0;", "")
		})
	}
}
