package agent

import (
	"time"

	"splay/internal/lease"
	"splay/internal/level"
	"splay/internal/mono"
	"splay/internal/rhythm"
	"splay/internal/site"
)

// gangRoom is how far above what it is seen to need a gang's member keeps its
// limit. What it draws may be only what a slower member allows, and members who
// all believed that would hold each other down for good.
const gangRoom = 1.08

// clip is the part of peak that a job may draw while its swing is too faint for
// the sensors' watts to show. Unseen phases cannot be levelled, and chance alone
// would break the swing promise; a limit that bites shows every edge.
const clip = 0.98

// plain reports whether a swing stands out of the sensors' noise and averaging.
func (a *Agent) plain(swing site.Watts) bool {
	return a.hw.SensorAverage <= 2*lease.Renewal && float64(swing) > max(0.08, 12*a.hw.SensorNoise)*float64(a.hw.Peak)
}

// plan works out when the task needs its compute limit, and writes that into
// its claim. It reports whether the task has just begun to need more watts.
func (a *Agent) plan(now mono.Time, t *task, claim *level.Claim) bool {
	wasRaised, wasShort, wasCeiling := claim.Raised, claim.Short, claim.Ceiling
	claim.Accelerators, claim.Size, claim.Priority = t.Slots.Count(), int(t.Size), t.Priority
	if claim.Need == 0 {
		claim.Need = a.hw.Peak
	}
	forecast := t.rhythm.Forecast(now, claim.ComputeLimit(a.offer, &a.hw))
	if t.blind() {
		forecast = rhythm.Forecast{Need: a.hw.Peak}
	}
	claim.Need, claim.Stairs, claim.Short = forecast.Need, level.Stairs{}, 0
	if t.Nodes > 1 {
		claim.Need = min(site.Watts(float64(claim.Need)*gangRoom), a.hw.Peak)
	}
	longEnded := t.started && !forecast.Started && forecast.End.Sub(forecast.Start) > rhythm.LongCompute*4/5
	if forecast.Started && !t.started || longEnded || now.Sub(t.weighed) > latestReport {
		model := t.rhythm.Model(&a.clock)
		t.highest = max(t.highest, model.High)
		// One dip, as while a gang is gathering, is no proof of a swing.
		if claim.Swing = 0; model.Known || t.rests >= 3 {
			claim.Swing = max(t.highest-model.Low, 0)
		}
		t.weighed, t.news = now, true
	}
	t.plain = t.plain || a.plain(claim.Swing)
	if !t.plain && !a.offer.Free && now >= t.probed {
		claim.Need = min(claim.Need, max(a.hw.Afford(site.Watts(clip*float64(a.hw.Peak))), a.hw.Floor))
	}
	t.started, t.predicted = forecast.Started, forecast.Known
	t.due = now.Add(2 * lease.Renewal)
	claim.Probing = now < t.probed

	// notice is the time from asking for watts to drawing them.
	trip := a.holder.RoundTrip()
	notice := a.hw.Actuation + trip + trip/4
	if forecast.Known {
		a.predict(now, t, claim, &forecast, notice)
	} else {
		a.follow(now, t, claim, notice)
	}
	a.fallBack(now, t, claim, &forecast, notice)
	return claim.Raised && (!wasRaised || claim.Short < wasShort || wasCeiling != 0 && claim.Ceiling == 0)
}

// Readings stand in for a forecast while they are quick, and count for nothing
// once the loop through them is slow: a throttle that lags pulls jobs into step.
const (
	quickLoop = 200 * time.Millisecond
	slowLoop  = 500 * time.Millisecond
)

// follow plans for a task whose edges are not known. It holds a steady limit,
// and so does no worse than under a static cap. Only through a quiet stretch
// that has outlasted the loop several times does it make do with half of peak,
// at which a job that wakes still runs at most of its speed until it is seen.
func (a *Agent) follow(now mono.Time, t *task, claim *level.Claim, notice time.Duration) {
	lag := a.hw.SensorLag + lease.Renewal/2 + notice
	trust := min(max(float64(slowLoop-lag)/float64(slowLoop-quickLoop), 0), 1)
	busy := t.busyMean
	if !t.blind() {
		busy += trust * (t.busy - busy)
	}
	t.compute, t.hold = always, always
	claim.Busy, claim.Raised = float32(busy), true
	claim.Rest, claim.RestDraw = max(a.hw.Peak/2, a.hw.Floor), site.Watts(t.restDraw)
	if !t.blind() && t.busy == 0 && now.Sub(t.lastBusy) > 3*lag+a.hw.SensorAverage {
		t.hold, claim.Raised = stretch{mono.Never, mono.Never}, false
	}
}
