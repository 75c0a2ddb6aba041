package telemetry

import (
	"fmt"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/lease"
	"splay/internal/power/wire"
)

const (
	near = 0.98 // the ratio of two limits that count as one
	// bindingShare of a feeder's cap is its share of the site's when that cap is what limits it.
	bindingShare = 0.9
	levelMemory  = 5 * time.Second
)

// throttles reports whether a limit is under the peak, and the job has been drawing about that much or more.
func throttles(limit site.Watts, r *wire.Report, h *site.Hardware) bool {
	return limit > 0 && float64(limit) < near*float64(h.Peak) && float64(r.Rhythm.High) >= 0.9*float64(limit)
}

// loss begins a reason with what the limit costs the job, if its node has said.
func loss(r *wire.Report) string {
	switch lost := 100 * (1 - r.Speed); {
	case r.Speed == 0:
		return ""
	case lost < 1:
		return "loses under 1% of its speed: "
	default:
		return fmt.Sprintf("loses about %.0f%% of its speed: ", lost)
	}
}

// Cause is a [Bound], or a closer account of one. Purpose is as in [Bound.Purpose].
type Cause interface{ Purpose() string }

// Slow says why a job that reported so on this hardware is not at full speed, or returns "" if nothing holds it back.
func Slow(r *wire.Report, h *site.Hardware, cause Cause) string {
	purpose := cause.Purpose()
	if purpose != "" {
		purpose = ", " + purpose
	}
	// A job is never shown with a speed that has no reason, whatever it has been seen to draw.
	slowed := r.Speed > 0 && r.Speed < near
	switch {
	case r.Rhythm.High == 0 && r.Limit > 0 && float64(r.Limit) < near*float64(h.Peak):
		return fmt.Sprintf("starting: limited to %v of %v an accelerator until its draw has been measured", r.Limit, h.Peak)
	case !slowed && !throttles(r.Limit, r, h):
		return ""
	case near*float64(r.Limit) <= float64(h.Floor):
		return loss(r) + fmt.Sprintf("held at the floor of %v an accelerator%s", h.Floor, purpose)
	case !r.Rhythm.Known:
		return loss(r) + fmt.Sprintf("limited to a steady %v of %v an accelerator%s; it shows no rhythm to share power by", r.Limit, h.Peak, purpose)
	}
	return loss(r) + fmt.Sprintf("limited to %v of %v an accelerator while it computes%s", r.Limit, h.Peak, purpose)
}

// Limiting returns what has lately lowered the limits on a feeder, even if only at times.
func (s *Site) Limiting(id site.FeederID, page *lease.Feeder) Bound {
	f := s.Feeder(id)
	return f.bound(page, atTimes)
}

// SlowFeeder says how a feeder's own cap holds back a job with nodes behind it, or returns ""
// if it does not. The report may be from another feeder: a gang moves at its slowest node's pace.
func (s *Site) SlowFeeder(r *wire.Report, h *site.Hardware, id site.FeederID, page *lease.Feeder) string {
	if s.Limiting(id, page) != ByFeederCap {
		return ""
	}
	limit := max(site.Watts(s.LowestLevel(id)*float64(h.Peak)), h.Floor)
	if !throttles(limit, r, h) {
		return ""
	}
	var lost string
	if near*float64(r.Limit) <= float64(limit) { // otherwise the reporting node has a higher limit, and its estimate is not the gang's
		lost = loss(r)
	}
	return lost + fmt.Sprintf("feeder %d is at its cap of %v, which limits the accelerators behind it to about %v of %v", id, page.Cap, limit, h.Peak)
}

// lowest follows a feeder's lowest level of late. The level itself leaps whenever a large job rests.
type lowest struct {
	since        site.Time // when the present span of levelMemory began
	now, earlier float64   // in this span and in the one before
}

func (l *lowest) add(at site.Time, level float64) {
	if l.since == 0 {
		*l = lowest{at, level, level}
	} else if at.Sub(l.since).Abs() > levelMemory {
		*l = lowest{at, level, l.now}
	}
	l.now = min(l.now, level)
}

// LowestLevel returns the feeder's lowest level in the last 5 to 10 s; 1 if it was never heard.
func (s *Site) LowestLevel(id site.FeederID) float64 {
	if int(id) >= len(s.feeders) || s.feeders[id].lowest.since == 0 {
		return 1
	}
	return min(s.feeders[id].lowest.now, s.feeders[id].lowest.earlier)
}
