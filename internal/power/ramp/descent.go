package ramp

import (
	"math"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/level"
)

// Under the default budget, ballast holds the fall from jobs that end, and comes down by the 3 U of the jobs that are left.
// Once no job that swings is left, 3 U is 0, and the ballast would burn for ever. The leader then orders a descent by the last
// full budget, which is the highest 3 U since a minute before that ballast was lit:
//
//	0:00  245 jobs run, and 3 U is 1.1 MW
//	0:10  all have ended, and 3.8 MW of ballast holds their place. It stands, since the last jobs are still in every window
//	1:12  the descent begins
//	5:45  the ballast is out
//	6:47  no window has the descent in it, and a small job that came meanwhile starts
//
// The invariant is that no minute holds both a job that swings and more of the descent than fits that job's budget. The leader
// decides both the descent and the starts, so late telemetry cannot break it. The descent stops at what the waiting jobs will
// draw or soon bring down. So a large queue takes the ballast's place after a minute, and a small one waits until little is left.
// A small job that started any sooner would keep all of the ballast burning for as long as it ran.

const (
	// descentUse is the part of the last full budget by which ballast comes down in a minute. The rest is for the error in U.
	descentUse = 0.75
	// afterWindow is how long a change takes to leave every window, with time for an order to reach the accelerators.
	afterWindow = level.Window + 2*time.Second
	// Jobs that show no swing may only be starting, so the ballast stands for unshownFor beside them.
	unshownFor = 5 * level.Window
	// A job does not wait for ballast of up to leftBudgets of its own budget, which comes down beside it within minutes.
	leftBudgets = 2
	// A queue does not wait for up to queueBudgets of its budget, which comes down in about a quarter of an hour. On more than
	// queueFeeders it does wait, since jobs beside falling ballast can swing by just over 3 U there.
	queueBudgets, queueFeeders = 4, 2
	// longestWait is how long jobs wait for a descent. One that would take longer stops for them.
	longestWait = 20 * time.Minute
	// A job that was kept back counts as waiting for askedFor. Slurm's and Kueue's jobs ask only every few seconds.
	askedFor = 30 * time.Second
	// Once every controller has forgotten the last full budget, unknownShare of the ballast stands for it.
	// The feeders report such ballast within foundWithin of an election.
	unknownShare, foundWithin = 0.1, 15 * time.Second
)

// descent is the leader's plan for the ballast of a site on which no job swings.
type descent struct {
	// budgets is the last minute's 3 U, from while some job swung.
	budgets history
	// swungUntil is a window after some job last swung plainly.
	swungUntil site.Time
	// full is the last full budget. It is kept until keptUntil, which is a window after ballast last held a fall.
	full      site.Watts
	keptUntil site.Time
	// unknownUntil is until when held ballast is taken to be older than this leader's knowledge.
	unknownUntil site.Time
	// due is when the descent may begin.
	due site.Time
	// rate is by how much the ballast is being brought down in a minute, or 0.
	rate site.Watts
	// fell is the most that it has been brought down by in a minute. That lies in some window until clearAt.
	fell    site.Watts
	clearAt site.Time
	// Jobs have been kept back for it from firstAsked to lastAsked.
	firstAsked, lastAsked site.Time
	// left is the ballast that they will bring down by their own budget, and so do not wait for.
	left site.Watts
}

// inherit goes on from the last leader's advice, which may be empty. That does not say how long the ballast has stood
// or when it last moved, so both count from now.
func (d *descent) inherit(now site.Time, empty bool, advice []level.Steering) {
	*d = descent{due: now.Add(standsFor(empty)), keptUntil: now.Add(afterWindow)}
	for i := range advice {
		d.full = max(d.full, advice[i].LastBudget)
		d.rate += advice[i].Descent
		d.fell = max(d.fell, advice[i].Descended)
	}
	if d.full == 0 {
		d.unknownUntil = now.Add(foundWithin)
	}
	if d.rate > 0 {
		d.due = now
	}
	// The last leader of an empty site may have begun a descent since this advice.
	if empty || d.rate > 0 {
		d.fell = d.full
	}
	d.clearAt = now.Add(afterWindow)
}

// descended returns the most that the ballast has been brought down by in a minute, while that lies in some window.
func (d *descent) descended(now site.Time) site.Watts {
	if now >= d.clearAt || d.clearAt.Sub(now) > afterWindow { // the second case is a clock that was set back
		return 0
	}
	return d.fell
}

// standsFor returns how long ballast stands before its descent, on a site that is empty or whose jobs show no swing.
func standsFor(empty bool) time.Duration {
	if empty {
		return afterWindow
	}
	return unshownFor
}

// started puts the descent off for a job that starts.
func (d *descent) started(at site.Time, first bool) {
	d.due = max(d.due, at.Add(afterWindow))
	if first {
		d.due = at.Add(unshownFor)
	}
	d.firstAsked, d.lastAsked = 0, 0
}

// emptied brings the descent forward as the last job ends.
func (d *descent) emptied(at site.Time) { d.due = min(d.due, at.Add(afterWindow)) }

// keepFull brings the last full budget up to date. A steady job can seem to swing faintly for
// a moment, so only a plain swing, or ballast that is held already, gives the site such a budget.
func (d *descent) keepFull(now site.Time, seen *level.Summary, plainSwing bool) {
	if plainSwing {
		d.swungUntil = now.Add(level.Window)
	}
	if seen.Held > 0 {
		d.keptUntil = now.Add(afterWindow)
	} else if now > d.keptUntil {
		d.full = 0
	}
	if seen.Held > 0 || now < d.swungUntil {
		d.full = max(d.full, d.budgets.highest(now, level.Window))
	}
	if d.full == 0 || now < d.unknownUntil {
		d.full = max(d.full, site.Watts(unknownShare*float64(seen.Held)))
	}
}

// takes returns how long some ballast takes to come down.
func (d *descent) takes(ballast site.Watts) time.Duration {
	return minutes(float64(ballast) / (descentUse * float64(max(d.full, 1))))
}

// asked reports whether some job is being kept back.
func (d *descent) asked(now site.Time) bool {
	return d.lastAsked != 0 && now.Sub(d.lastAsked).Abs() < askedFor
}

// tooSlow reports whether the jobs that are kept back would wait too long for some ballast to come down.
func (d *descent) tooSlow(now site.Time, ballast site.Watts) bool {
	return d.asked(now) && d.takes(ballast) > longestWait-now.Sub(d.firstAsked)
}

// swinging reports whether a job runs that has shown a swing.
func (g *Governor) swinging() bool { return len(g.jobs) > 0 && g.feeders.total().Level.Swinging }

// spareBallast returns the held ballast that the waiting jobs would not replace.
func (g *Governor) spareBallast() site.Watts {
	return g.feeders.total().Level.Held - site.Watts(float64(g.Waiting())/peakPerBallast)
}

// planDescent brings the descent up to date. seen has the swings of the feeders that are not heard.
func (g *Governor) planDescent(now site.Time, seen *level.Summary) {
	d, empty := &g.descent, len(g.jobs) == 0
	if g.policy.Budget > 0 || !g.policy.Ballast {
		*d = descent{due: now.Add(standsFor(empty))}
		return
	}
	// No sensor can tell a swing under level.NoiseSwing. Without that least, a large steady job that
	// had ended beside a small one would come down by the small one's budget, for days.
	noise := level.NoiseSwing * level.NoiseSwing * seen.Spans
	if g.swinging() || !empty && seen.Squares > max(noise, 1) {
		d.budgets.add(now, site.Watts(level.Budget(0, max(seen.Squares, noise))))
		d.due = now.Add(unshownFor)
	}
	d.due = min(d.due, now.Add(standsFor(empty))) // in case the clock was set back
	d.keepFull(now, seen, !empty && seen.PlainlySwinging)

	spare := g.spareBallast()
	if d.asked(now) {
		spare -= d.left
	} else if empty { // jobs that do not ask to start on an empty site may never be able to, so no place is held for them
		spare = seen.Held
	}
	d.rate = 0
	if now >= d.due && spare > 0 && !d.tooSlow(now, spare) {
		d.rate = max(site.Watts(descentUse*float64(d.full)), 1)
		if now > d.clearAt {
			d.fell = 0
		}
		d.fell, d.clearAt = max(d.fell, min(d.rate, seen.Held)), now.Add(afterWindow)
	}
}

// leftToQueue returns the ballast that the queue of an empty site may bring down by its own budget, and so need not wait for.
// Its jobs are taken to be like the first, which has the budget that is given. Only what the others add to that counts:
// a lone job would save seconds by stopping a descent early, and keep the ballast burning for many minutes.
func (g *Governor) leftToQueue(first Job, budget float64) site.Watts {
	if len(g.jobs) > 0 || len(g.feeders.words) > queueFeeders {
		return 0
	}
	jobs := max(float64(g.waiting)/float64(max(first.Accelerators, 1)), 1)
	return site.Watts(queueBudgets * budget * (math.Sqrt(jobs) - 1))
}

// awaitsBallast reports whether a job must wait for the descent, and if so notes that it does. budget is the site's once it has started.
func (g *Governor) awaitsBallast(now site.Time, job Job, budget float64) bool {
	d := &g.descent
	if g.policy.Budget > 0 {
		return false
	}
	left := g.leftToQueue(job, budget)
	spare := g.spareBallast() - left
	recent := float64(d.descended(now)) > gentleBurst*budget
	coming := len(g.jobs) == 0 && float64(spare) > leftBudgets*budget && d.full > 0
	if !recent && !coming {
		return false
	}
	if !d.asked(now) {
		d.firstAsked = now
	}
	d.lastAsked, d.left = now, left
	return recent || !d.tooSlow(now, spare)
}

// BallastWait returns about how much longer the jobs that are kept back for the descent will wait, or 0 if none is.
func (g *Governor) BallastWait(now site.Time) time.Duration {
	d := &g.descent
	if !d.asked(now) {
		return 0
	}
	spare := g.spareBallast() - d.left
	if d.rate > 0 || len(g.jobs) == 0 && spare > 0 && !d.tooSlow(now, spare) {
		return max(d.due.Sub(now), 0) + d.takes(max(spare, 0)) + afterWindow
	}
	return max(d.clearAt.Sub(now), 0)
}

// LastBudget returns the last full budget, or 0 under an operator's budget, without ballast, and if no job has lately swung.
func (g *Governor) LastBudget() site.Watts { return g.descent.full }
