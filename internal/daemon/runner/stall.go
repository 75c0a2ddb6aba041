package runner

import (
	"context"
	"errors"
	"time"

	"splay/internal/base/wait"
	"splay/internal/power/wire"
)

// A call to a disk that has stalled cannot be interrupted. So the task is reported as unfit from
// beside it, and the goroutine that waits finds, if it ever goes on, that it may start nothing.

// stopPatience is how long a task that is to end waits for the disk, if its command has not begun.
const stopPatience = 5 * time.Second

var errStalled = unfitError{errors.New("its disk does not answer")}

// The phases of a task's start. It leaves the first once, for one of the others.
const (
	readying = iota
	handedOver
	givenUp
)

// timeDisk gives the task up unless done is called, or its command begins, in time.
func (t *task) timeDisk(ctx context.Context, inside enclosure) (done func()) {
	waiting, done := context.WithCancel(ctx)
	t.runner.workers.Go(func() {
		patient, cancel := context.WithTimeout(waiting, t.runner.config.diskPatience)
		defer cancel()
		select {
		case <-patient.Done():
		case <-t.wanted.Done():
			wait.For(patient, stopPatience)
		}
		// The disk may have gone back under a task that still runs.
		if waiting.Err() == nil && t.phase.CompareAndSwap(readying, givenUp) && inside.clear(ctx) {
			t.stop()
			t.end(result{State: wire.TaskUnfit}, 0)
			t.log.Warn("task ended with no supervisor", "reason", errStalled)
		}
	})
	return done
}
