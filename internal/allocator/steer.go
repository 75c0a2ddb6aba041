package allocator

import (
	"splay/internal/level"
	"splay/internal/mono"
	"splay/internal/site"
)

// widening is what the leaders have added to a feeder's band: see [level.Steering.Under].
// It rests on a minute of the site's draw, which a new leader has not seen. If it fell
// to nothing at an election, every feeder would lower its jobs in the same instant.
type widening struct {
	term        uint64
	under, over site.Watts // as last passed on

	// These are as they stood when the term began.
	since             mono.Time
	oldUnder, oldOver site.Watts
}

// carry returns the steering, with what the last leader added fading over a minute.
func (w *widening) carry(now mono.Time, term uint64, steering level.Steering) level.Steering {
	if term != w.term {
		w.term, w.since, w.oldUnder, w.oldOver = term, now, w.under, w.over
	}
	left := max(1-now.Sub(w.since).Seconds()/level.Window.Seconds(), 0)
	w.under = max(steering.Under, site.Watts(left*float64(w.oldUnder)))
	w.over = max(steering.Over, site.Watts(left*float64(w.oldOver)))
	steering.Under, steering.Over = w.under, w.over
	return steering
}
