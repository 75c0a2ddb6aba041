package corridor

import (
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
)

// drawnFor is how long a feeder's measured draw is remembered.
const drawnFor = time.Minute

// Drawn is what a feeder has lately been measured to draw. A site that feedback has kept
// so far is sealed about that draw, so that sealing is no step. The zero Drawn is ready for use.
type Drawn struct {
	latest site.Watts
	past   history
	// bound is since when the site has had any limit, or 0 if it has none.
	bound mono.Time
}

// Note takes the draw, and whether the site has any limit.
func (d *Drawn) Note(now mono.Time, watts site.Watts, bounded bool) {
	d.latest = watts
	d.past.note(now, Range{watts, watts}, time.Second, drawnFor)
	if !bounded {
		d.bound = 0
	} else if d.bound == 0 {
		d.bound = now
	}
}

func (d *Drawn) since(at mono.Time) Range { return d.past.hull(Range{d.latest, d.latest}, at) }

// widen returns a range that also covers the draw under the present limits, less rest, as far as it then stays within a width.
func (d *Drawn) widen(now mono.Time, r Range, rest, width site.Watts) Range {
	seen := d.since(max(d.bound, now.Add(-drawnFor))).minus(Range{rest, rest})
	seen.Least = max(seen.Least, 0) // some nodes were not heard
	r.Most = max(r.Most, min(seen.Most, r.Least+width))
	r.Least = min(r.Least, max(seen.Least, r.Most-width))
	return r
}
