package loop

import (
	"errors"
	"slices"
	"testing"

	"splay/internal/base/mono"
	"splay/internal/daemon/clock"
)

func TestATurnKeepsRunsOrderAndLeavesLaterSteps(t *testing.T) {
	l, d := New(clock.Clock{}, 1, 3), &diary{}
	l.Offer(d.note("traffic"))
	l.Offer(func(mono.Time) { l.Offer(d.note("later")) })
	l.Urgent(func(mono.Time) { d.due, d.steps = 0, append(d.steps, "urgent") })
	l.Turn(d, d.note("datagram"))
	if want := []string{"tick", "datagram", "urgent", "tick", "traffic"}; !slices.Equal(d.steps, want) || l.Waiting() != 1 {
		t.Errorf("ran %v and left %d, want %v and 1", d.steps, l.Waiting(), want)
	}
	if !l.Queued() {
		t.Error("the step that is left does not count as queued")
	}
	if l.Turn(d, nil); l.Queued() {
		t.Error("a step counts as queued after the turn that ran it")
	}
	l.Stop()
	if err := l.Do(t.Context(), d.note("never")); !errors.Is(err, ErrStopped) {
		t.Errorf("a step for a loop that has stopped: %v", err)
	}
}
