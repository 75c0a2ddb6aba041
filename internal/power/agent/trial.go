package agent

import (
	"math/bits"
	"time"

	"splay/internal/base/mono"
	"splay/internal/power/level"
	"splay/internal/power/rhythm"
)

// A stand-in must act within some milliseconds of a start. One that is early burns through the rest, and one that
// is late lets a stall through. Neither shows while the job is on time, and the timing of limits is no guide: they may
// never bite, and a quick job's own edges pass for theirs. So a node times its stand-ins by trials. A trial is a stand-in
// of half the height on one accelerator, which is aimed at the middle of a rest, where nothing else moves the draw:
//
//	  0 ms  the job computes at 2,000 W. A least draw of 1,500 W is ordered, and is expected to show after 250 ms
//	150 ms  the readings fall to the exchange's 1,000 W
//	310 ms  they rise to 1,500 W, so that is how long it takes. The least draw is cleared
//	350 ms  the job is seen to start
//
// If the rest is lit all through, or not at all, the next trial is aimed that much sooner or later.
const (
	// trialFill is a trial's height, as a part of the job's swing. A reading is lit if it is within trialMargin of that.
	trialFill, trialMargin = 0.45, 0.17
	// The result is a mean that forgets beyond trialMemory trials. A node makes up to firstTrials
	// to get that many, firstTrialsApart, and then one in every trialsApart.
	trialMemory, firstTrials      = 5, 16
	firstTrialsApart, trialsApart = time.Second, time.Minute
	// earliestTrial is the most by which one is aimed before a start, since it burns from then until it is seen.
	earliestTrial = 500 * time.Millisecond
	// trialGap is the time between a trial's readings.
	trialGap = 10 * time.Millisecond
)

// trials is what a node has found by them.
type trials struct {
	// shows is the time from the order of a stand-in until a reading shows it. It is 0 until a trial has told.
	shows       time.Duration
	made, timed int
	next        mono.Time
}

// A trial is one that a task has been chosen for.
type trial struct {
	chosen bool
	// into is how far into the rest it is aimed.
	into time.Duration
	// ordered is when it began, or 0.
	ordered mono.Time
	// aimed is the age at which it was expected to show.
	aimed time.Duration
	// unlit is the age of the last reading of the rest that did not show it, and lit that of the first one after that which did.
	unlit, lit time.Duration
}

// quick reports whether the task's stand-ins are timed by trials, and may be ordered while it computes.
func (t *task) quick() bool { return t.cycle < level.QuickCycle }

// lighting returns the time from the order of a stand-in until it acts on the task's mean accelerator, and on its last.
func (a *Agent) lighting(t *task) (mean, last time.Duration) {
	if a.sensors.trials.shows == 0 || !t.quick() {
		return a.usual.Up - max(a.usual.Up-a.usual.Down, 0)/4, a.usual.Up
	}
	// Only the sum of that time and the sensors' lag shows. Starts are dated by the same lag, so an error in it cancels.
	first, others := a.sensors.trials.shows-a.sensing(), a.status.WriteTime*time.Duration(t.Slots.Count()-1)
	return first + others/2, first + others
}

// suitsTrial reports whether a trial would stand out from the task's rest, from its sensor's noise and from its other ballast.
func (a *Agent) suitsTrial(t *task, claim *level.Claim) bool {
	rest, computing := float64(claim.RestDraw), a.computing(claim)
	witness, _ := claim.Fills(claim.Fill(&a.offer, &a.hw))
	distinct := trialMargin*(computing-rest) > (a.hw.SensorNoise+0.01)*(rest+computing)
	return distinct && a.hw.SensorAverage <= 5*trialGap && witness < trialMargin && t.ownLeast <= claim.RestDraw && !t.onPurpose
}

// aimTrial chooses the task for a trial if one is due, and returns when to order that, or else its stand-in, which is due at from.
func (a *Agent) aimTrial(now mono.Time, t *task, claim *level.Claim, f *rhythm.Forecast, from mono.Time) mono.Time {
	y := &a.sensors.trials
	acts, _ := a.lighting(t)
	rest := f.Next.Sub(f.End)
	before := min(rest/2, earliestTrial)
	aimed := t.expected.Add(-before - acts)
	if t.quick() && now >= y.next && now < aimed && aimed < t.due && !t.standing && a.offer.Readiness > 0 && a.suitsTrial(t, claim) {
		t.trial = trial{chosen: true, into: rest - before}
		y.made++
		y.next = now.Add(trialsApart)
		if y.timed < trialMemory && y.made < firstTrials {
			y.next = now.Add(firstTrialsApart)
		}
	}
	if t.trial.chosen {
		return aimed
	}
	return from
}

// beginTrial notes the order of a stand-in, if that is a trial.
func (a *Agent) beginTrial(now mono.Time, t *task) {
	if t.trial.chosen && t.trial.ordered == 0 {
		acts, _ := a.lighting(t)
		t.trial.ordered, t.trial.aimed = now, acts+a.sensing()
		t.next = min(t.next, now.Add(trialGap))
	}
}

// readTrial takes a task's new readings, and ends its trial once they have told what they can.
func (a *Agent) readTrial(now mono.Time, t *task) {
	r := &t.trial
	if r.ordered == 0 {
		return
	}
	slot, age := bits.TrailingZeros64(uint64(t.Slots)), now.Sub(r.ordered)
	height := (a.sensors.cards.Watts(slot) - float64(t.naturalRest)) / max(t.computingDraw-float64(t.naturalRest), 1)
	refused := age > a.holder.RoundTrip()+2*trialGap && a.order.Limits[slot] < a.burner.least[slot]
	resting := !t.started || r.unlit != 0 || age > r.aimed-r.into
	over := now >= t.expected.Add(a.sensing()-t.doubt)
	switch {
	case refused || t.onPurpose || t.blind():
		r.unlit, r.lit, over = 0, 0, true
	case height < trialFill-trialMargin:
		r.unlit, r.lit = age, 0
	case height < trialFill+trialMargin && resting && r.lit == 0:
		r.lit = age
	}
	t.next = min(t.next, now.Add(trialGap))
	if over || r.lit != 0 && !t.started && age > r.lit+3*trialGap {
		a.sensors.trials.take(r)
		t.trial, t.standing, t.due = trial{}, false, now
	}
}

// take takes the result of a trial.
func (y *trials) take(r *trial) {
	switch {
	case r.lit != 0 && r.unlit != 0:
		y.timed++
		y.shows += ((r.lit+r.unlit)/2 - y.shows) / time.Duration(min(y.timed, trialMemory))
	case r.lit != 0 && r.lit < r.aimed:
		y.shows += (r.lit - y.shows) / time.Duration(min(y.timed+1, trialMemory))
	case r.unlit > r.aimed:
		y.shows += (r.unlit - y.shows) / time.Duration(min(y.timed+1, trialMemory))
	}
}
