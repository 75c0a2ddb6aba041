package telemetry

import (
	"slices"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/wire"
)

// A report gives the draw since the one before, which may be any part of a cycle: the report that first
// tells of a rhythm comes as a compute phase begins, and may cover nothing but the exchange. So a job's
// draw is taken over the last whole cycles, from all its reports, those from before it had a rhythm included.

const (
	// leastWindow is the least time over which a job's draw is taken.
	leastWindow = 3 * time.Second
	// keepDraws is how many reports' draws are kept. A long cycle has a report every 3 s, so they cover two minutes of it.
	keepDraws = 40
)

// reportedDraw is one accelerator's mean draw from the report before until at.
type reportedDraw struct {
	at    site.Time
	watts site.Watts
}

func (j *job) keepDraw(r *wire.Report) {
	if len(j.draws) == keepDraws {
		j.draws = slices.Delete(j.draws, 0, 1)
	}
	j.draws = append(j.draws, reportedDraw{r.At, r.Draw})
}

// RecentDraw returns the mean draw of an accelerator of a job's first task, over as many whole cycles as last leastWindow.
// cycle is 0 if the job has none. If its reports do not reach back so far, the mean is over those that there are.
func (s *Site) RecentDraw(id site.JobID, cycle time.Duration) site.Watts {
	j := s.jobs[id]
	if j == nil {
		return 0
	}
	window := leastWindow
	if cycle > 0 {
		window = (leastWindow + cycle - 1).Truncate(cycle)
	}
	var joules float64
	var covered time.Duration
	for i := len(j.draws) - 1; i > 0 && covered < window; i-- {
		span := min(j.draws[i].at.Sub(j.draws[i-1].at), window-covered)
		joules += float64(j.draws[i].watts) * span.Seconds()
		covered += span
	}
	if covered == 0 {
		return j.report.Draw
	}
	return site.Watts(joules/covered.Seconds() + 0.5)
}
