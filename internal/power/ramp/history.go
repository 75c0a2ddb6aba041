package ramp

import (
	"cmp"
	"iter"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/level"
)

// history is the site's lowest and highest draw in each of the last minute's seconds.
type history [level.Window/time.Second + 1]second

type second struct {
	at        int64 // the second, which is never 0
	low, high site.Watts
}

// age returns how long ago the second began, and whether that is within the last minute.
func (s *second) age(now site.Time) (age time.Duration, recent bool) {
	age = now.Sub(site.Time((s.at - 1) * int64(time.Second)))
	return age, s.at != 0 && age >= 0 && age <= level.Window
}

func (h *history) add(at site.Time, draw site.Watts) {
	number := max(int64(at)/int64(time.Second), 0) + 1
	s := &h[number%int64(len(h))]
	if s.at != number {
		*s = second{number, draw, draw}
	}
	s.low, s.high = min(s.low, draw), max(s.high, draw)
}

// lows yields each second's age and lowest draw.
func (h *history) lows(now site.Time) iter.Seq2[time.Duration, site.Watts] {
	return func(yield func(time.Duration, site.Watts) bool) {
		for _, s := range h {
			age, recent := s.age(now)
			if recent && !yield(age, s.low) {
				return
			}
		}
	}
}

// swing returns the last minute's highest draw less its lowest.
func (h *history) swing(now site.Time) site.Watts {
	var lowest, highest site.Watts
	for _, s := range h {
		if _, recent := s.age(now); recent {
			lowest, highest = min(cmp.Or(lowest, s.low), s.low), max(highest, s.high)
		}
	}
	return highest - lowest
}

// highest returns the highest of the seconds that began within some time, of a minute at most.
func (h *history) highest(now site.Time, within time.Duration) (highest site.Watts) {
	for _, s := range h {
		if age, recent := s.age(now); recent && age <= within {
			highest = max(highest, s.high)
		}
	}
	return highest
}

// shift raises every second by some watts.
func (h *history) shift(watts site.Watts) {
	for i := range h {
		h[i].low += watts
		h[i].high += watts
	}
}
