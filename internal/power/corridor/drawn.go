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

// middle returns the middle of the draw's range in the last few cycles, if the site has had a limit all that time.
func (d *Drawn) middle(now mono.Time) (watts site.Watts, known bool) {
	const span = 15 * time.Second
	seen := d.since(now.Add(-span))
	return seen.Least + seen.Width()/2, d.bound != 0 && now.Sub(d.bound) >= span
}

// widen returns a range that also covers the draw under the present limits, less rest, as far as it then stays within a width.
func (d *Drawn) widen(now mono.Time, r Range, rest, width site.Watts) Range {
	seen := d.since(max(d.bound, now.Add(-drawnFor))).minus(Range{rest, rest})
	// Readings that are not taken together miss the extremes, and one of under nothing is of nodes that were not heard.
	seen = Range{max(seen.Least-width/8, 0), seen.Most + width/8}
	r.Least = min(r.Least, max(seen.Least, r.Most-width))
	r.Most = max(r.Most, min(seen.Most, r.Least+width))
	return r
}
