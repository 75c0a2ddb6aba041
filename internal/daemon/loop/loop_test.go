package loop

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"splay/internal/base/mono"
	"splay/internal/daemon/clock"
)

type diary struct {
	due   mono.Time
	steps []string
}

func (d *diary) Next() mono.Time { return d.due }
func (d *diary) Tick(mono.Time)  { d.due, d.steps = mono.Never, append(d.steps, "tick") }
func (d *diary) note(what string) Step {
	return func(mono.Time) { d.steps = append(d.steps, what) }
}

func TestABatchOfCostlyStepsDoesNotHoldUpTheTick(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	l, d := New(clock.Clock{}, 1, 3), &diary{due: mono.Never}
	l.Offer(func(mono.Time) {
		d.due = 0
		time.Sleep(2 * longestBatch)
	})
	l.Offer(d.note("next"))
	l.Offer(func(mono.Time) { cancel() })
	l.Run(ctx, d, 256)
	if want := []string{"tick", "next"}; !slices.Equal(d.steps, want) {
		t.Errorf("ran %v, want %v", d.steps, want)
	}
}

func TestTimersThenUrgentThenTraffic(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	l, d := New(clock.Clock{}, 1, 2), &diary{}
	l.Offer(d.note("traffic"))
	l.Offer(func(mono.Time) { cancel() })
	if l.Offer(d.note("overflow")) {
		t.Error("a full inbox took a step")
	}
	l.Urgent(d.note("urgent"))
	l.Run(ctx, d, 1)
	if want := []string{"tick", "urgent", "traffic"}; !slices.Equal(d.steps, want) {
		t.Errorf("ran %v, want %v", d.steps, want)
	}
	if err := l.Do(t.Context(), d.note("late")); !errors.Is(err, ErrStopped) {
		t.Errorf("Do after the end: %v", err)
	}
}
