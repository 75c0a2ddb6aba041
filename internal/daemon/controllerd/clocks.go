package controllerd

import (
	"context"
	"log/slog"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/wait"
)

// The clocks are looked at every clockLook. While one is wrong, the log says so every clockReminder.
const clockLook, clockReminder = time.Second, 10 * time.Minute

// watchClocks logs when a wall clock comes to differ from the site clock, and when that ends.
func (c *controlPlane) watchClocks(ctx context.Context) {
	var warned time.Time
	for wait.For(ctx, clockLook) {
		var warning string
		err := c.inbox.Do(ctx, func(now mono.Time) { warning = c.controller.ClockWarning(now) })
		switch {
		case err != nil:
			return
		case warning != "" && time.Since(warned) >= clockReminder:
			slog.Warn(warning)
			warned = time.Now()
		case warning == "" && !warned.IsZero():
			slog.Info("the controllers' clocks agree with the site's again")
			warned = time.Time{}
		}
	}
}
