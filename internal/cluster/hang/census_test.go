package hang

import (
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/wire"
)

// In a stall of the site, one job may be all that is seen to rest. It must not be ended for what cannot be seen of the others.
func TestJobsThatCannotBeSeenAreNotTakenToWork(t *testing.T) {
	t.Run("the others are silent", func(t *testing.T) {
		r := newRig(t, 4, span)
		r.run(time.Minute, only(0))
		r.want(r.run(time.Hour, func(job site.JobID, _ uint32, into time.Duration) (wire.Lull, bool) {
			return rests(into), job == 1
		}), 0)
	})
	t.Run("ballast hides two others, and passes for the work of a third", func(t *testing.T) {
		r := newRig(t, 4, span)
		r.want(r.run(time.Hour, func(job site.JobID, _ uint32, into time.Duration) (wire.Lull, bool) {
			switch job {
			case 1:
				return rests(into), true
			case 2:
				return wire.Lull{}, true
			}
			return wire.Lull{Hidden: true}, true
		}), 0)
	})
}
