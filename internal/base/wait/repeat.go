package wait

import (
	"context"
	"errors"
	"log/slog"
	"time"
)

type fatal struct{ error }

// Fatal marks an error that another try will not mend.
func Fatal(err error) error { return fatal{err} }

// Repeat does something at once and again after each pause, until ctx ends or it fails with an error
// marked [Fatal], which is returned. Any other error is logged as a warning, unless it is the same as the last.
func Repeat(ctx context.Context, pause time.Duration, warning string, do func() error) error {
	for last := ""; ctx.Err() == nil; For(ctx, pause) {
		err := do()
		switch end, isFatal := errors.AsType[fatal](err); {
		case err == nil || ctx.Err() != nil:
			last = ""
		case isFatal:
			return end.error
		case err.Error() != last:
			last = err.Error()
			slog.Warn(warning, "error", err)
		}
	}
	return nil
}
