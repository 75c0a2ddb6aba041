package bench

import (
	"context"
	"time"

	"splay/internal/base/wait"
)

// reportPatience is how long the building tries to deliver one report.
const reportPatience = 2 * time.Second

// reportSources tells the controllers of every source's state until the run ends, as the site's own system would.
func (u *users) reportSources(every time.Duration) {
	for more := true; more; more = wait.For(u.ctx, every) {
		seen, report := time.Now(), u.scenario.Report(u.bed.Now())
		u.calls.Go(func() {
			ctx, cancel := context.WithTimeout(u.ctx, reportPatience)
			defer cancel()
			_, _ = u.api.Report(ctx, seen, report.Sound, report.Down) // the next one takes its place
		})
	}
}
