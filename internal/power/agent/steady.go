package agent

import (
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/lease"
	"splay/internal/power/level"
	"splay/internal/power/rhythm"
)

// crossings follows a job's phases from its readings alone.
type crossings struct {
	resting bool
	since   mono.Time // when that last changed
	// cycle is the usual time between the starts of its rests, and rested is when the last began.
	cycle  time.Duration
	rested mono.Time
}

// cross takes how far the draw is from the exchange's level to the compute phase's.
// While ballast may hide the phases, their crossings do not time the cycle. A brief rest can also fall between
// two readings, so a long time says less than a short one. Too long a cycle would understate a stall's onset.
func (c *crossings) cross(now mono.Time, height float64, masked bool) {
	if c.resting && height < 0.4 || !c.resting && height > 0.2 {
		return
	}
	if c.resting, c.since = !c.resting, now; c.resting {
		if last := now.Sub(c.rested); c.cycle == 0 {
			c.cycle = last
		} else if !masked {
			off := min(last, 2*c.cycle) - c.cycle
			c.cycle += min(off, off/cycleSkew) / 4
		}
		c.rested = now
	}
}

// steady plans for a task whose edges are not known. It holds a steady limit,
// and so does no worse than under a static cap. Only through a quiet stretch
// that has outlasted the loop several times does it make do with half of peak,
// at which a job that wakes still runs at most of its speed until it is seen.
func (a *Agent) steady(now mono.Time, t *task, claim *level.Claim, f *rhythm.Forecast, draw float64, notice time.Duration) {
	t.compute, t.hold, t.lateness = always, always, lateness{}
	// Through a long pause the readings show one level, which is then no compute phase.
	claim.Rest, claim.RestDraw = max(a.hw.Peak/2, f.Rest), min(f.RestDraw, site.Watts(draw))
	if t.rest > 0 && (f.RestDraw >= f.Need || t.resting && now.Sub(t.since) > level.Window) && !t.blind() {
		claim.Rest, claim.RestDraw = max(a.hw.Peak/2, site.Watts(gangGap*float64(t.rest))), t.rest
		draw = float64(min(t.highest, claim.ComputeLimit(&a.offer, &a.hw)))
	}
	claim.Busy, claim.Raised, claim.Paused = float32(f.Duty), true, false
	swing := draw - float64(claim.RestDraw)
	if t.blind() || swing <= 4*a.hw.SensorNoise*draw {
		t.crossings = crossings{rested: t.rested}
		claim.Busy, claim.Fall, claim.StandInFall = 1, 0, 0
		return
	}
	// A job that computes under a low limit draws no more than that allows.
	reach := min(swing, float64(t.limit-claim.RestDraw))
	t.cross(now, (t.watts-float64(claim.RestDraw))/max(reach, 4*a.hw.SensorNoise*draw, 1), a.burner.shows(t.Slots))

	lag := a.hw.SensorLag + lease.Renewal/2 + notice
	trust := float32(min(max(float64(slowLoop-lag)/float64(slowLoop-quickLoop), 0), 1))
	if claim.Busy *= 1 - trust; !t.resting {
		claim.Busy += trust
	}
	// A phase that has lasted for long is no longer likely to end within the loop's lag.
	if now.Sub(t.since) > 3*lag+a.hw.SensorAverage {
		if claim.Busy, claim.Paused = 1, t.resting; t.resting {
			t.hold, claim.Raised, claim.Busy = never, false, 0
		}
	}
	period := max(t.cycle, now.Sub(t.rested)/2, lease.Term)
	claim.Cycle = period
	claim.Fall = float32(min(float64(a.sensing()+a.usual.Up+lease.Renewal)/float64(period), f.Duty))
	claim.StandInFall = claim.Fall
}
