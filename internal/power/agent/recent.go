package agent

import (
	"slices"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/level"
)

// recentSpan is the most by which a recentHigh looks back further than the swing's window.
const recentSpan = 5 * time.Second

// recentHigh is the highest of the readings in the swing's window.
type recentHigh struct {
	spans [level.Window/recentSpan + 1]site.Watts // the highest in each, the latest first
	began mono.Time                               // of the latest
}

func (r *recentHigh) add(now mono.Time, watts site.Watts) {
	if now.Sub(r.began) >= recentSpan {
		copy(r.spans[1:], r.spans[:])
		r.spans[0], r.began = 0, now
	}
	r.spans[0] = max(r.spans[0], watts)
}

// undrawn returns level.Claim.Undrawn.
func (o *observed) undrawn(hw *site.Hardware) site.Watts {
	if o.blind() {
		return 0
	}
	return hw.Peak - min(max(slices.Max(o.recent.spans[:])-hw.Idle, 0), hw.Peak)
}
