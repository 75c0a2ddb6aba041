package agent

import (
	"time"

	"splay/internal/lease"
	"splay/internal/level"
	"splay/internal/mono"
	"splay/internal/rhythm"
)

// lateness tells a job that rests as foreseen from one that has failed to start.
type lateness struct {
	expected, late mono.Time // its next start, and when that counts as missed; 0 while it computes
	standing       bool      // its accelerators are burning in its place
}

// answerTime returns how long it takes from a change in the draw until a write that answers it acts.
func (a *Agent) answerTime() time.Duration {
	return a.hw.SensorLag + a.hw.SensorAverage/2 + a.usual.Up
}

// watch sees whether a job with a known rhythm is late. If the offer says so, the
// node then burns the job's draw, until the other nodes have had the allocator's answer.
func (a *Agent) watch(now mono.Time, t *task, claim *level.Claim, f *rhythm.Forecast) {
	grace := scaled(f.StartError, lateAfter)
	switch {
	case f.Started || t.resumes != 0:
		t.lateness = lateness{}
	case t.expected == 0 || now < t.expected:
		t.expected, t.late = f.Start, f.Start.Add(grace+a.hw.SensorLag+a.hw.SensorAverage/2)
	}
	if t.expected != 0 {
		grace = t.late.Sub(t.expected) - a.hw.SensorLag
	}
	period := float64(f.Next - f.Start)
	claim.StandInFall = float32(min(float64(grace+a.answerTime())/period, f.Duty))
	claim.Fall = float32(min(float64(grace+a.answerTime()+lease.Renewal)/period, f.Duty))

	if claim.Paused = t.expected != 0 && now >= t.late; claim.Paused {
		t.compute, claim.Fall, claim.StandInFall = never, 0, 0
		if a.offer.Stalled {
			t.hold, claim.Raised, claim.Short = never, false, 0
		}
	}
	over := t.late.Add(lease.Renewal + a.holder.RoundTrip())
	if t.standing = claim.Paused && a.offer.StandIn && now < over; t.standing {
		t.hold, claim.Raised, claim.Short, t.due = stretch{0, over.Add(a.usual.Down)}, true, 0, min(t.due, over)
	} else if t.expected != 0 && now < t.late && a.offer.StandIn {
		t.due = min(t.due, t.late)
	}
}
