package agentd

import (
	"context"
	"errors"
	"os"
	"os/signal"
	"syscall"
)

// errRestart is why an agent stops when another is about to take its place.
var errRestart = errors.New("hangup signal received, as for a restart")

// untilRestart returns a context that ends with errRestart at SIGHUP, which the agent's unit sends for a restart.
// An agent that was started with that signal ignored, as by nohup, goes on ignoring it.
func untilRestart(ctx context.Context) (context.Context, context.CancelCauseFunc) {
	ctx, stop := context.WithCancelCause(ctx)
	if signal.Ignored(syscall.SIGHUP) {
		return ctx, stop
	}
	told := make(chan os.Signal, 1)
	signal.Notify(told, syscall.SIGHUP)
	go func() {
		defer signal.Stop(told)
		select {
		case <-told:
			stop(errRestart)
		case <-ctx.Done():
		}
	}()
	return ctx, stop
}
