package runner

import (
	"context"
	"testing"

	"splay/internal/base/site"
)

func TestATaskWaitsOnlyUntilItsCommandBegins(t *testing.T) {
	asked, answer := make(chan struct{}, 1), make(chan struct{})
	r := newRig(t, shell("echo $$; sleep 1000"), func(c *Config) {
		fetch := c.Fetch
		c.Fetch = func(ctx context.Context, job site.JobID, attempt uint32, claim uint64) (Spec, error) {
			select {
			case asked <- struct{}{}:
			default:
			}
			<-answer
			return fetch(ctx, job, attempt, claim)
		}
	})
	waits := func() bool { return r.Waiting(r.task.Job, r.task.Attempt) }
	if <-asked; !waits() {
		t.Error("it does not wait, though it has no command")
	}
	close(answer)
	if r.pids(1); waits() {
		t.Error("it waits, though its command runs")
	}
	r.Close()
	r.open()
	if r.assign(); waits() {
		t.Error("it waits again under the next agent")
	}
	r.await("word that it runs", func() bool { return r.Runs(r.task.Job, r.task.Attempt) })
}

// Simulated accelerators may play a task that was first given to the runner.
func TestATaskThatIsTakenFromTheRunnerDoesNotWait(t *testing.T) {
	r := newRig(t, Spec{}, func(c *Config) {
		c.Fetch = func(context.Context, site.JobID, uint32, uint64) (Spec, error) { return Spec{}, ErrHeld }
	})
	if r.Run(nil); r.Waiting(r.task.Job, r.task.Attempt) {
		t.Error("it waits")
	}
}
