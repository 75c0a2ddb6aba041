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
	expected mono.Time     // its next start, as foreseen before that was due; 0 while none is awaited
	doubt    time.Duration // the standard deviation of that; 0 while it computes
	latest   mono.Time     // the furthest that it may move; 0 while it computes
	overdue  bool          // as [level.Claim.Paused]
	standing bool          // its accelerators are set to burn in its place
	// follows is the start of the compute phase before the expected one, and seen is when that start was seen.
	follows, seen mono.Time
	// worksUntil is until when the readings are sure to be of that phase.
	worksUntil mono.Time
	trial      trial
}

// expect brings the expected start up to date.
func (l *lateness) expect(now mono.Time, f *rhythm.Forecast) {
	switch {
	case f.Started:
		// A brief rest can begin and end between two plans.
		if l.latest != 0 || f.Start.Sub(l.follows) > f.End.Sub(f.Start)/2 {
			*l = lateness{follows: f.Start, seen: now}
		}
		// If the rest fell between two readings, the end would seem ever later, and the stand-in would burn through the next rest.
		if !l.standing && (l.expected == 0 || now < l.expected) {
			l.expected = f.Next
		}
	case l.latest == 0 || now < l.expected:
		// A start that is overdue from the first keeps moving later, and would never be due.
		l.latest = cmp.Or(l.latest, f.Start.Add(2*f.StartError))
		l.expected, l.doubt = min(f.Start, l.latest), f.StartError
	}
}

// sensing returns the usual time from a change in the draw until a reading shows it.
func (a *Agent) sensing() time.Duration {
	return a.sensors.cards.Lag() + (a.hw.SensorAverage+a.sensors.cards.Refresh())/2
}

// watch sees whether a job with a known rhythm is late. If the offer says so, the node then
// stands in: it burns the job's draw until the other nodes have had the allocator's answer.
// That least draw can be written ahead, to act a margin after the start is due. It costs
// nothing if the job is on time, and a stall then loses only margin ÷ period of the swing.
//
// A quick job's rest is over before a reading and a write could pass, so its stand-in is ordered
// while it still seems to compute. With a cycle of 500 ms, a lag of 100 ms and writes of 150 ms:
//
//	  0 ms  the job starts
//	100 ms  that is seen, and the last stand-in is cleared
//	360 ms  the next is ordered
//	375 ms  the job ends, which is seen at 475 ms
//	510 ms  the stand-in acts, 10 ms after the next start is due
func (a *Agent) watch(now mono.Time, t *task, claim *level.Claim, f *rhythm.Forecast) {
	if t.resumes != 0 || f.Started && !t.quick() {
		t.lateness = lateness{}
	} else {
		t.expect(now, f)
	}
	doubt, period := cmp.Or(t.doubt, f.StartError), f.Next.Sub(f.Start)
	acts, up := a.lighting(t)
	late := scaled(doubt, lateAfter) + a.sensing()
	answered, soonest := late+up+lease.Renewal, scaled(doubt, standAfter)
	if t.quick() {
		soonest = max(soonest, a.soonestStandIn(f, acts))
	}
	// A least draw that is written ahead must be gone again before the job ends, and takes two writes.
	if f.End.Sub(f.Start) < a.sensing()+a.usual.Down+2*doubt || 2*a.writing() > scaled(period, standWrites) {
		soonest = late + up
	}
	lost := func(margin time.Duration) float64 { return min(float64(margin)/float64(period), f.Duty) }
	covered := a.standInFill(t, claim)
	// What a stall takes away first is the opening of a compute phase, which may draw less than its mean.
	missed := max(covered, 1-openingUse*(1-a.openingPart(t, claim)))
	claim.Cycle, claim.Fall = period, float32(missed*lost(answered))
	claim.StandInFall = float32(covered*lost(soonest) + (missed-covered)*lost(answered))

	t.overdue = t.latest != 0 && now >= t.expected.Add(late)
	claim.Paused = t.overdue
	if claim.Paused {
		t.compute, t.again = never, 0
	}
	margin := answered - scaled(answered-soonest, float64(a.offer.Readiness))
	during := stretch{t.expected.Add(margin - acts), t.expected.Add(answered + standFor)}
	if f.Started {
		during.until = t.expected.Add(a.sensing())
		if t.quick() {
			t.worksUntil = f.End.Add(a.sensors.cards.Lag() - 2*f.EndError)
		}
	}
	during.from = max(a.aimTrial(now, t, claim, f, during.from), t.seen.Add(a.clearing()))
	a.standIn(now, t, claim, during, covered)
}

// clearing returns the least time from the clearing of one stand-in until the order of the next.
func (a *Agent) clearing() time.Duration { return a.writing() + soonestReading }

// soonestStandIn returns the least margin by which a stand-in can act after its job's start is due. It can be ordered
// once the job is seen to end. Or it can be ordered once the last start is seen, and must then allow for the doubt in that end too.
func (a *Agent) soonestStandIn(f *rhythm.Forecast, acts time.Duration) time.Duration {
	afterEnd := a.sensing() + acts - f.Next.Sub(f.End)
	afterStart := max(a.sensing()+a.clearing()+acts-f.Next.Sub(f.Start), scaled(f.NextError, standAfter))
	return min(afterEnd, afterStart)
}

// standIn has a stand-in on order during a stretch, if the offer asks for one. It covers a part of the task's swing.
func (a *Agent) standIn(now mono.Time, t *task, claim *level.Claim, during stretch, covered float64) {
	asked := t.expected != 0 && now < during.until && (t.standing || a.offer.Readiness > 0 && covered > 0)
	// One that is on order stays so if the start then seems a little later, since clearing it would cost two writes.
	stays := t.standing && t.quick() && (t.trial.chosen || now >= during.from.Add(-t.doubt-a.clearing()))
	t.standing = asked && (now >= during.from || stays)
	if !t.standing {
		if asked {
			t.due = min(t.due, during.from)
		}
		return
	}
	t.due = min(t.due, during.until)
	a.beginTrial(now, t)
	gone := during.until.Add(a.usual.Down)
	if claim.Paused { // the allocator must expect the draw, whoever makes it
		t.compute, claim.Busy = stretch{t.expected, gone}, float32(covered)
	}
	if !claim.Raised {
		t.hold, claim.Raised, claim.Short = stretch{0, gone}, true, 0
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
