package ramp

import (
	"iter"
	"time"

	"splay/internal/level"
	"splay/internal/site"
)

// history is the site's lowest and highest draw in each of the last minute's seconds.
type history [level.Window/time.Second + 1]struct {
	at        int64 // the second, which is never 0
	low, high site.Watts
}

func (h *history) add(at site.Time, draw site.Watts) {
	second := max(int64(at)/int64(time.Second), 0) + 1
	s := &h[second%int64(len(h))]
	if s.at != second {
		s.at, s.low, s.high = second, draw, draw
	}
	s.low, s.high = min(s.low, draw), max(s.high, draw)
}

// extremes returns the lowest and the highest draw, and the part of the minute that they are of.
func (h *history) extremes() (lowest, highest site.Watts, covered float64) {
	for _, s := range h {
		if s.at == 0 {
			continue
		}
		if covered == 0 {
			lowest = s.low
		}
		lowest, highest, covered = min(lowest, s.low), max(highest, s.high), covered+1/float64(len(h))
	}
	return lowest, highest, covered
}

// lows yields each second's age and lowest draw.
func (h *history) lows(now site.Time) iter.Seq2[time.Duration, site.Watts] {
	return func(yield func(time.Duration, site.Watts) bool) {
		for _, s := range h {
			age := now.Sub(site.Time((s.at - 1) * int64(time.Second)))
			if s.at != 0 && age >= 0 && age <= level.Window && !yield(age, s.low) {
				return
			}
		}
	}
}
