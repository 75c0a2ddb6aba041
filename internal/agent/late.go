package agent

import (
	"cmp"
	"time"

	"splay/internal/lease"
	"splay/internal/level"
	"splay/internal/mono"
	"splay/internal/rhythm"
	"splay/internal/site"
)

// lateness tells a job that rests as foreseen from one that has failed to start.
type lateness struct {
	expected mono.Time     // its next start, as foreseen before that was due; 0 while it computes
	doubt    time.Duration // the standard deviation of that
	latest   mono.Time     // the furthest that it may move
	standing site.Watts    // what its accelerators are set to burn in its place
}

// answerTime returns how long it takes from a change in the draw until a write that answers it acts.
func (a *Agent) answerTime() time.Duration {
	return a.hw.SensorLag + a.hw.SensorAverage/2 + a.usual.Up
}

// watch sees whether a job with a known rhythm is late. If the offer says so, the
// node then burns the job's draw, until the other nodes have had the allocator's answer.
//
// A task with a witness has that least draw written ahead, to act just after the start
// is due: it costs nothing if the job is on time. Any other task would hide its start so.
func (a *Agent) watch(now mono.Time, t *task, claim *level.Claim, f *rhythm.Forecast, draw float64) {
	sensing := a.hw.SensorLag + a.hw.SensorAverage/2
	switch {
	case f.Started || t.resumes != 0:
		t.lateness = lateness{}
	case t.expected == 0 || now < t.expected:
		// A start that is overdue from the first keeps moving later, and would never be due.
		t.latest = cmp.Or(t.latest, f.Start.Add(2*f.StartError))
		t.expected, t.doubt = min(f.Start, t.latest), f.StartError
	}
	doubt := cmp.Or(t.doubt, f.StartError)
	late := scaled(doubt, lateAfter) + sensing
	stand := late
	if claim.Accelerators < level.WitnessFrom {
		draw *= 1 - 2*claim.Gap(&a.hw)
	} else {
		stand = scaled(doubt, standAfter) - a.usual.Up*3/4
	}
	period := float64(f.Next - f.Start)
	claim.StandInFall = float32(min(float64(stand+a.usual.Up)/period, f.Duty))
	claim.Fall = float32(min(float64(late+a.usual.Up+lease.Renewal)/period, f.Duty))

	if claim.Paused = t.expected != 0 && now >= t.expected.Add(late); claim.Paused {
		t.compute, claim.Fall, claim.StandInFall = never, 0, 0
		if a.offer.Stalled {
			t.hold, claim.Raised, claim.Short = never, false, 0
		}
	}
	from, until := t.expected.Add(stand), t.expected.Add(late+standFor+a.holder.RoundTrip())
	standing := t.standing
	t.standing = 0
	switch {
	case t.expected == 0 || !a.offer.StandIn || now >= until:
	case now < from:
		t.due = min(t.due, from)
	default:
		t.standing, t.due = cmp.Or(standing, site.Watts(draw)), min(t.due, until)
		if !claim.Raised {
			t.hold, claim.Raised, claim.Short = stretch{0, until.Add(a.usual.Down)}, true, 0
		}
	}
}
