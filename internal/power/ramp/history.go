package ramp

import (
	"iter"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/level"
)

// history is the site's lowest draw in each of the last minute's seconds.
type history [level.Window/time.Second + 1]struct {
	at  int64 // the second, which is never 0
	low site.Watts
}

func (h *history) add(at site.Time, draw site.Watts) {
	second := max(int64(at)/int64(time.Second), 0) + 1
	s := &h[second%int64(len(h))]
	if s.at != second {
		s.at, s.low = second, draw
	}
	s.low = min(s.low, draw)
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
