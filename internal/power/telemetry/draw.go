package telemetry

import (
	"slices"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/wire"
)

const (
	// keepCounts is how many readings of a meter are kept. They come every few seconds.
	keepCounts = 16
	// leastApart is the least time between two of them. One that comes sooner is a repeat.
	leastApart = time.Second
	// leastSpan is the time over which a draw is taken, if that much has been heard.
	leastSpan = 5 * time.Second
	// unheardAfter is how long a meter may be silent before its node is taken to draw nothing.
	unheardAfter = 15 * time.Second
)

// counts are the latest readings of one task's meter, the oldest first. All are of one boot.
type counts struct {
	boot uint64
	kept []count
}

type count struct {
	at     site.Time
	joules int64
}

// keepCount takes a reading of a meter, and the time at which it was passed on.
func (s *Site) keepCount(at site.Time, m wire.Meter) {
	j := s.jobs[m.Job]
	if j == nil || m.Attempt != j.bill.attempt || int(m.Rank) >= len(j.counts) {
		return
	}
	c := &j.counts[m.Rank]
	if m.Boot > c.boot {
		*c = counts{boot: m.Boot}
	}
	if n := len(c.kept); m.Boot < c.boot || n > 0 && (at.Sub(c.kept[n-1].at) < leastApart || m.Joules < c.kept[n-1].joules) {
		return
	}
	if len(c.kept) == keepCounts {
		c.kept = slices.Delete(c.kept, 0, 1)
	}
	c.kept, j.metered = append(c.kept, count{at, m.Joules}), max(j.metered, at)
}

// silentSince reports whether the job has been heard from long after the given time.
// A job that is silent as a whole keeps its last figure, which is shown with its age.
func (j *job) silentSince(at site.Time) bool {
	return max(j.report.At, j.metered).Sub(at) > unheardAfter
}

// TaskDraw returns the recent mean draw of one of a job's tasks, as its meter shows it. That is not known until
// the meter has been read twice or has long been silent, nor for the first task for as long as it reports its own.
// If the job has a cycle, the mean is over nearly a whole number of them, as far as the readings allow.
func (s *Site) TaskDraw(id site.JobID, rank int, cycle time.Duration) (draw site.Watts, known bool) {
	j := s.jobs[id]
	if j == nil || rank >= len(j.counts) || rank == 0 && !j.silentSince(j.report.At) {
		return 0, false
	}
	kept, last := j.counts[rank].kept, count{at: j.tracked}
	if len(kept) > 0 {
		last = kept[len(kept)-1]
	}
	if silent := j.silentSince(last.at); silent || len(kept) < 2 {
		return 0, silent
	}
	for _, from := range slices.Backward(kept[:len(kept)-1]) {
		span := last.at.Sub(from.at)
		draw = site.Watts(float64(last.joules-from.joules) / span.Seconds())
		if span >= leastSpan && (span-span.Round(cycle)).Abs() <= span/20 {
			break
		}
	}
	return draw, true
}
