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

// atBarrier is a rank whose gang is released once open is set. Each answer that says so takes delay.
type atBarrier struct {
	*rig
	open      atomic.Bool
	questions atomic.Int32
	first     atomic.Uint64 // claim
}

func newAtBarrier(t *testing.T, spec Spec, delay time.Duration, adjust ...func(*Config)) *atBarrier {
	b := new(atBarrier)
	spec.Barrier = Closed
	b.rig = newRig(t, spec, append(adjust, func(c *Config) {
		fetch := c.Fetch
		c.Fetch = func(ctx context.Context, job site.JobID, attempt uint32, claim uint64) (Spec, error) {
			spec, err := fetch(ctx, job, attempt, claim)
			if b.open.Load() {
				spec.Barrier = Opened
			}
			return spec, err
		}
		c.Ready = func(ctx context.Context, job site.JobID, attempt uint32, claim uint64) (Spec, error) {
			spec, err := fetch(ctx, job, attempt, claim)
			b.first.CompareAndSwap(0, claim)
			spec.StartedBefore = claim != b.first.Load()
			if b.open.Load() {
				spec.Barrier = Opened
				time.Sleep(delay)
			}
			b.questions.Add(1)
			return spec, err
		}
	})...)
	b.awaitQuestions()
	return b
}

func (b *atBarrier) awaitQuestions() {
	before := b.questions.Load()
	b.await("two questions", func() bool { return b.questions.Load() >= before+2 })
	if b.touched("began") || !b.Waiting(b.task.Job, b.task.Attempt) {
		b.t.Fatal("it does not wait for its gang")
	}
}

func TestARankIsReadiedBeforeItsClaimAndBeginsAfterItsRelease(t *testing.T) {
	spec := shell("touch began")
	spec.Window = time.Minute
	b := newAtBarrier(t, spec, 0)
	if _, err := os.Stat(b.dir(key{12, 1}).path(startFile)); err != nil {
		t.Errorf("it is claimed with its disk still to be waited for: %v", err)
	}
	b.open.Store(true)
	b.expectEnd(wire.TaskDone, 0)
}

func TestARankThatHearsLateOfItsReleaseBeginsOnlyIfItHasNoLimit(t *testing.T) {
	t.Parallel()
	const window = 100 * time.Millisecond
	for window, want := range map[time.Duration]wire.TaskState{window: wire.TaskUnstarted, 0: wire.TaskDone} {
		t.Run(window.String(), func(t *testing.T) {
			spec := shell("touch began")
			spec.Window = window
			b := newAtBarrier(t, spec, 2*window)
			b.open.Store(true)
			b.expectEnd(want, 0)
			if b.touched("began") != (want == wire.TaskDone) {
				t.Errorf("the log is %q", b.output())
			}
		})
	}
}

func TestAClaimThatIsSlowToCommitDoesNotUseUpTheWindow(t *testing.T) {
	spec := shell("touch began")
	spec.Barrier, spec.Window = Closed, 3*time.Second
	r := newRig(t, spec, func(c *Config) {
		c.Ready = func(ctx context.Context, job site.JobID, attempt uint32, claim uint64) (Spec, error) {
			time.Sleep(spec.Window + slowClaim/5)
			answer, err := c.Fetch(ctx, job, attempt, claim)
			answer.Barrier = Opening
			return answer, err
		}
	})
	r.expectEnd(wire.TaskDone, 0)
}

func TestARankKeepsItsPlaceAtTheBarrierWhenItsAgentRestarts(t *testing.T) {
	b := newAtBarrier(t, shell("touch began; echo $$; until [ -e finish ]; do sleep 0.02; done"), 0)
	restart := func() {
		b.Close()
		b.rig.open()
		b.assign()
	}
	restart()
	b.awaitQuestions()
	b.open.Store(true)
	b.pids(1)
	restart() // after which it must not begin again
	b.touch("finish")
	b.expectEnd(wire.TaskDone, 0)
	if words := numbers([]byte(b.output())); len(words) != 1 {
		t.Errorf("the log is %q", b.output())
	}
}

func TestARankWhoseGangIsReleasedWhileItHasNoAgentBeginsOnlyWithinItsWindow(t *testing.T) {
	t.Parallel()
	const short = 100 * time.Millisecond
	for window, want := range map[time.Duration]wire.TaskState{short: wire.TaskUnstarted, time.Minute: wire.TaskDone} {
		t.Run(window.String(), func(t *testing.T) {
			spec := shell("touch began")
			spec.Window = window
			b := newAtBarrier(t, spec, 0)
			b.Close()
			b.open.Store(true)
			time.Sleep(short)
			b.rig.open()
			b.assign()
			b.expectEnd(want, 0)
		})
	}
}

func TestARankThatIsStoppedAtTheBarrierNeverBegins(t *testing.T) {
	b := newAtBarrier(t, shell("touch began"), 0)
	b.task.Stop = true
	b.assign()
	b.expectEnd(wire.TaskUnstarted, 0)
	b.expectNoCgroup()
}

func TestTheWaitAtABarrierUsesUpNoPatienceAndNoLimit(t *testing.T) {
	const span = 4 * time.Second
	spec := shell("touch began")
	spec.StopAfter, spec.Timeout = span, span
	b := newAtBarrier(t, spec, 0, func(c *Config) { c.diskPatience = span })
	time.Sleep(span)
	b.open.Store(true)
	b.expectEnd(wire.TaskDone, 0)
}

func TestATaskThatIsStoppedForItsLimitSaysSoDuringItsGrace(t *testing.T) {
	spec := shell(`trap '' TERM; until [ -e told ]; do sleep 0.02; done`)
	spec.StopAfter, spec.Grace = 2*time.Second, time.Hour
	var told atomic.Bool
	r := newRig(t, spec, func(c *Config) {
		c.Overran = func(context.Context, site.JobID, uint32) error { told.Store(true); return nil }
	})
	r.await("its word", told.Load)
	r.touch("told")
	r.expectEnd(wire.TaskOverran, 0)
}
