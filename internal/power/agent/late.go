package agent

import (
	"cmp"
	"time"

	"splay/internal/base/mono"
	"splay/internal/power/lease"
	"splay/internal/power/level"
	"splay/internal/power/rhythm"
	"splay/internal/power/sense"
)

// lateness tells a job that rests as foreseen from one that has failed to start.
type lateness struct {
	expected mono.Time     // its next start, as foreseen before that was due; 0 while it computes
	doubt    time.Duration // the standard deviation of that
	latest   mono.Time     // the furthest that it may move
	standing bool          // its accelerators are set to burn in its place
	overdue  bool          // as [level.Claim.Paused]
	// worksUntil is until when the readings are sure to be of the present compute phase.
	worksUntil mono.Time
}

// quickCycle is the cycle under which a least draw is coming or going for much of each compute phase.
const quickCycle = 1900 * time.Millisecond

// sensing returns the usual time from a change in the draw until a reading shows it.
func (a *Agent) sensing() time.Duration {
	return a.sensors.cards.Lag() + (a.hw.SensorAverage+a.sensors.cards.Refresh())/2
}

// watch sees whether a job with a known rhythm is late. If the offer says so, the node then
// stands in: it burns the job's draw until the other nodes have had the allocator's answer.
// That least draw can be written ahead, to act a margin after the start is due. It costs
// nothing if the job is on time, and a stall then loses only margin ÷ period of the swing.
func (a *Agent) watch(now mono.Time, t *task, claim *level.Claim, f *rhythm.Forecast) {
	switch {
	case f.Started || t.resumes != 0:
		t.lateness = lateness{}
	case t.expected == 0 || now < t.expected:
		// A start that is overdue from the first keeps moving later, and would never be due.
		t.latest = cmp.Or(t.latest, f.Start.Add(2*f.StartError))
		t.expected, t.doubt = min(f.Start, t.latest), f.StartError
	}
	doubt, period := cmp.Or(t.doubt, f.StartError), f.Next.Sub(f.Start)
	late := scaled(doubt, lateAfter) + a.sensing()
	answered, soonest := late+a.usual.Up+lease.Renewal, scaled(doubt, standAfter)
	// A least draw that is written ahead must be gone again before the job ends, and takes two writes.
	if f.End.Sub(f.Start) < a.sensing()+a.usual.Down+2*doubt || 2*a.writing() > scaled(period, standWrites) {
		soonest = late + a.usual.Up
	}
	lost := func(margin time.Duration) float64 { return min(float64(margin)/float64(period), f.Duty) }
	covered := a.standInFill(t, claim)
	// What a stall takes away first is the opening of a compute phase, which may draw less than its mean.
	missed := max(covered, 1-openingUse*(1-a.openingPart(t, claim)))
	claim.Cycle, claim.Fall = period, float32(missed*lost(answered))
	claim.StandInFall = float32(covered*lost(soonest) + (missed-covered)*lost(answered))

	acts := a.usual.Up - max(a.usual.Up-a.usual.Down, 0)/4 // on the mean card, since Up is of the last
	from := t.expected.Add(answered - scaled(answered-soonest, float64(a.offer.Readiness)) - acts)
	until := t.expected.Add(answered + standFor)
	if f.Started && period < quickCycle {
		t.worksUntil = f.End.Add(a.sensors.cards.Lag() - 2*f.EndError)
	}
	t.overdue = t.expected != 0 && now >= t.expected.Add(late)
	claim.Paused = t.overdue
	if claim.Paused {
		t.compute, t.again = never, 0
	}
	asked := t.expected != 0 && now < until && (t.standing || a.offer.Readiness > 0 && covered > 0)
	if t.standing = asked && now >= from; t.standing {
		t.due = min(t.due, until)
		if claim.Paused { // the allocator must expect the draw, whoever makes it
			t.compute, claim.Busy = stretch{t.expected, until.Add(a.usual.Down)}, float32(covered)
		}
		if !claim.Raised {
			t.hold, claim.Raised, claim.Short = stretch{0, until.Add(a.usual.Down)}, true, 0
		}
	} else if asked {
		t.due = min(t.due, from)
	}
}

// open takes a sample from the first moments of a compute phase. The opening draw falls
// faster than it rises, since a least draw that is above the job's own burns the difference.
func (t *task) open(watts float64) {
	off := watts - cmp.Or(t.opening, watts)
	t.opening = cmp.Or(t.opening, watts) + min(off, off/openingSkew)/openingMemory
}

// openingPart returns the task's opening draw as a part of its swing.
func (a *Agent) openingPart(t *task, claim *level.Claim) float64 {
	rest := float64(claim.RestDraw)
	return min(max(t.opening-rest, 0)/max(a.computing(claim)-rest, 1), 1)
}

// standInFills returns the fills with which the task's witness and its other accelerators stand
// in. They stay under what the job draws as it starts, and the witness by enough for that to show.
func (a *Agent) standInFills(t *task, claim *level.Claim) (witness, others float64) {
	rest, computing := float64(claim.RestDraw), a.computing(claim)
	if !a.hw.Burns() || computing <= rest {
		return 0, 0
	}
	opening := min(t.opening, computing) * (1 - 2*a.hw.SensorNoise)
	if claim.Accelerators < freeWitnessFrom {
		witness = max(opening/sense.Distinct(1, &a.hw)-rest, 0) / (computing - rest)
	}
	return witness, max(opening-rest, 0) / (computing - rest)
}

// standInFill returns the mean of standInFills.
func (a *Agent) standInFill(t *task, claim *level.Claim) float64 {
	witness, others := a.standInFills(t, claim)
	return others + (witness-others)/float64(claim.Accelerators)
}
