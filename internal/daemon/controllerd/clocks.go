package controllerd

import (
	"context"
	"log/slog"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/base/wait"
)

// The clocks are looked at every clockLook. While one is wrong, the log says so every clockReminder.
const clockLook, clockReminder = time.Second, 10 * time.Minute

// watchClocks logs when a wall clock comes to differ from the site clock, and when that ends. It also keeps the [steadyNote].
func (c *controlPlane) watchClocks(ctx context.Context) {
	var warned time.Time
	var noted site.Clock
	for wait.For(ctx, clockLook) {
		var warning string
		var steady site.Clock
		var sure bool
		err := c.inbox.Do(ctx, func(now mono.Time) {
			var at site.Time
			at, sure = c.controller.Steady(now)
			steady = site.ClockAt(now, at)
			warning = c.controller.ClockWarning(now)
		})
		if err != nil {
			return
		}
		now := c.outside.Clock.Now()
		if sure && steady.Site(now).Sub(noted.Site(now)).Abs() > clockLook {
			noted = steady
			if err := noteSteady(c.config.DataDir, now, steady.Site(now)); err != nil {
				slog.Warn("cannot note the site's clock for the next start", "error", err)
			}
		}
		switch {
		case warning != "" && time.Since(warned) >= clockReminder:
			slog.Warn(warning)
			warned = time.Now()
		case warning == "" && !warned.IsZero():
			slog.Info("the controllers' clocks agree with the site's again")
			warned = time.Time{}
		}
	}
}
