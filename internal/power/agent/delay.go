package agent

import (
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/level"
	"splay/internal/power/rhythm"
)

// delay carries out a job's phase offset. Every node of a gang works out the
// same thing from the same edge, so they fall back together.
type delay struct {
	order rhythm.Offset
	from  mono.Time
	owed  float64 // seconds
	// rate is the seconds of delay that accrue in each second of slowed.
	rate   float64
	slowed stretch
	begun  bool
	// deferred is when it last had to wait for its turn; 0 if never.
	deferred mono.Time
	hooked   mono.Time // when the job last called its hook; 0 if never
	// resumes is when a job that is waiting in its hook will compute; 0 if none is.
	resumes mono.Time
	// paid is when the last of the delay accrued, and applied is the latest
	// order that the rhythm reflects.
	paid    mono.Time
	applied uint32

	weighed mono.Time // when the swing was last looked up
}

// lateOrder is how long after its From an order is still worth taking.
const lateOrder = time.Second

// longestPursuit is for how long a delay is pursued, beside four times its own length.
const longestPursuit = 30 * time.Second

// Under a fill, delays begin from afterStart after a start, and are spread over spreadOver so that the fill can follow.
const afterStart, spreadOver = 50 * time.Millisecond, 300 * time.Millisecond

// settled is a debt, in seconds, too small to pursue.
const settled = 0.001

// take accepts the order if it is new.
func (d *delay) take(order rhythm.Offset, now mono.Time, clock *site.Clock) {
	if order.Seq == d.order.Seq {
		return
	}
	d.order, d.from, d.owed = order, clock.Local(order.From), order.Delay.Seconds()
	d.begun, d.slowed, d.paid = false, stretch{}, now
	if now.Sub(d.from) > lateOrder {
		d.owed = 0
	}
}

// edge takes an edge from the job's hook. A job that is to fall back
// can wait right there, which works however high the floor is.
func (t *task) edge(now mono.Time, compute bool) time.Duration {
	t.due, t.hooked = now, now
	if !compute || t.owed <= 0 || t.begun || now < t.from {
		t.resumes = 0
		t.rhythm.Edge(now, compute)
		return 0
	}
	wait := time.Duration(t.owed * float64(time.Second))
	t.owed, t.resumes, t.paid = 0, now.Add(wait), now.Add(wait)
	t.rhythm.Wait(wait)
	t.meter.lost.Offsets += wait
	return wait
}

// Turn returns how long a job should go on working before it takes a checkpoint
// that can wait for as long as within.
func (a *Agent) Turn(now mono.Time, job site.JobID, within time.Duration) time.Duration {
	if a.protects(job) {
		return 0
	}
	return rhythm.UntilTurn(job, a.clock.Site(now), within)
}

// fallBack holds the claim under a ceiling for as long as the job owes a delay.
// A raise takes notice to act.
func (a *Agent) fallBack(now mono.Time, t *task, claim *level.Claim, f *rhythm.Forecast, notice time.Duration) {
	claim.Ceiling, claim.Owes = 0, false
	if t.resumes != 0 {
		t.wait(now, claim, notice)
		return
	}
	// Whatever is ordered now takes effect only after notice, so all until then is settled.
	effective := now.Add(notice)
	if slowed := min(effective, t.slowed.until).Sub(t.slowed.from); slowed > 0 {
		t.owed -= t.rate * slowed.Seconds()
		t.begun, t.paid = true, min(effective, t.slowed.until)
	}
	t.slowed = stretch{}
	timed := f.Known || f.Rough
	// A job whose limit cannot slow it is not pursued for ever.
	if t.owed < settled || now.Sub(max(t.from, t.deferred)) > longestPursuit+4*t.order.Delay {
		t.owed = 0
		if !timed && now > t.paid || f.Started && f.Start > t.paid {
			t.applied = t.order.Seq
		}
		return
	}

	// A lower limit would not delay a job that is paused, and would deepen the dip. A pause that it did
	// not foresee also undoes its place in the cycle, and debts that were kept would all fall due as jobs resume.
	// A delay that has begun is kept, since a job at its floor can look paused.
	if claim.Paused {
		if m := t.rhythm.Model(&a.clock); !t.begun && m.Every == 0 && t.order.Delay <= m.Compute+m.Exchange {
			t.owed = 0
		}
		return
	}
	if a.sparesDelay(now, t, claim) {
		t.owed = 0
		return
	}
	compute, startError := always, f.StartError
	if timed {
		if compute = (stretch{f.Start, f.End}); max(effective, t.from) >= f.End {
			compute, startError = stretch{f.Next, mono.Never}, f.NextError
		}
	}
	if compute.from < t.from {
		compute.from, startError = t.from, 0
	} else if !t.begun && t.hooked != 0 && now.Sub(t.hooked) < time.Minute && now < compute.from.Add(time.Second) {
		return // it will wait in its hook instead
	}
	if claim.Owes = true; !claim.HasTurn(&a.offer, &a.hw) {
		t.deferred = now
		return
	}
	// The ceiling comes down when the limit would have gone up, and spares the exchange.
	// But it ends the job's ballast, so under a fill it waits until the jobs that are in step have started.
	// A large job's fall from there would be a dip of its own.
	lower := compute.from.Add(-notice - startError)
	if timed && compute.from > t.from && a.beginsUnderFill(t, claim) {
		if t.awaitsStart(f) {
			return
		}
		lower = compute.from.Add(startError + afterStart + scaled(spreadOver, t.Job.Fraction()) - notice)
	}
	if now < lower {
		t.due = min(t.due, lower)
		return
	}
	normal := claim.ComputeLimit(&a.offer, &a.hw)
	// A large job falls no further than in an exchange, or than the site takes in one step.
	claim.Ceiling = max(a.hw.Floor, min(t.naturalRest, normal-a.offer.Steepest/site.Watts(t.Size)))
	t.rate = 1 - t.rhythm.Speed(claim.Ceiling)/t.rhythm.Speed(normal)
	t.slowed = stretch{max(effective, compute.from), compute.until}
	if t.owed < t.rate {
		repaid := t.slowed.from.Add(time.Duration(t.owed / t.rate * float64(time.Second)))
		t.due = min(t.due, repaid.Add(-notice))
	}
}

// beginsUnderFill reports whether a delay would begin by ending the ballast of a job that is not large.
func (a *Agent) beginsUnderFill(t *task, claim *level.Claim) bool {
	return a.offer.Fill > 0 && !t.begun && swing(claim) <= a.offer.Steepest
}

// awaitsStart reports whether a delay is to wait until the job is seen to start, since jobs that are in step may all be late.
// A quick job could be resting again by then.
func (t *task) awaitsStart(f *rhythm.Forecast) bool { return !f.Started && !t.quick() }

// wait plans for a job that is waiting in its hook.
func (t *task) wait(now mono.Time, claim *level.Claim, notice time.Duration) {
	t.hold, t.compute = stretch{t.resumes.Add(-notice), mono.Never}, stretch{t.resumes, mono.Never}
	claim.Raised = now >= t.hold.from
	switch {
	case now >= t.resumes:
		t.rhythm.Edge(t.resumes, true)
		t.resumes = 0
	case claim.Raised:
		t.due = min(t.due, t.resumes)
	default:
		t.due = min(t.due, t.hold.from)
	}
}

// sparesDelay reports whether a task is to begin no delay. A new agent's first reports of a gentle job
// say little of its phase, and a delay would take it far under its exchange.
func (a *Agent) sparesDelay(now mono.Time, t *task, claim *level.Claim) bool {
	return !t.begun && (t.dormant != 0 || now < t.trustsRest) && 2*claim.Swing < t.rest-a.hw.Floor
}
