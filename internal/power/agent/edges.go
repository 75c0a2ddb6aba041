package agent

import (
	"cmp"
	"math"
	"math/bits"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/lease"
	"splay/internal/power/level"
	"splay/internal/power/rhythm"
)

func scaled(d time.Duration, by float64) time.Duration { return time.Duration(float64(d) * by) }

// predict plans for a task whose edges are known: it asks just ahead of each
// compute phase, and has its limit down just after.
func (a *Agent) predict(now mono.Time, t *task, claim *level.Claim, f *rhythm.Forecast, notice time.Duration) {
	claim.Rest, claim.RestDraw, claim.Busy = f.Rest, f.RestDraw, 1
	if t.Nodes > 1 {
		claim.Rest = min(max(f.Rest, site.Watts(float64(f.RestDraw)*gangGap)), claim.Need)
	}
	// Each step of an edge is a write, up and down, and the node can afford only so many.
	steps := level.MostExtra + 1
	if writing := a.writing(); writing > 0 {
		steps = min(steps, int(writeShare*float64(f.Next-f.Start)/float64(2*writing)))
	}
	steep := a.steep(claim, f)
	claim.Stairs = a.stairs(t, claim, f, steep)
	claim.Stairs.Extra = max(min(claim.Stairs.Extra, steps-1), 0)
	earlyBy := t.margins.lower
	if claim.Stairs.Extra == 0 {
		earlyBy = t.margins.whole
	}
	lateBy := earlyBy + laterBy

	doublings := float64(bits.Len32(t.Nodes - 1))
	margin := scaled(gangMargin+a.holder.RoundTrip()/10, doublings)
	t.compute, t.again = stretch{f.Start, f.End}, f.Next
	t.hold = stretch{f.Start.Add(-scaled(f.StartError, earlyBy) - margin - notice), f.End.Add(scaled(f.EndError, lateBy) + margin)}
	next := stretch{f.Next.Add(-scaled(f.NextError, earlyBy) - margin - notice), mono.Never}
	if steep {
		t.hold.until = t.hold.until.Add(lastTread)
	}
	// Where a wrong guess would cost more than the sensors' lag does, the limit
	// stays up until the end has been seen.
	if unseen := a.hw.SensorLag + a.hw.SensorAverage/2 + a.usual.Down; f.EndError > unseen {
		t.hold.until, claim.Stairs.Down = max(f.End.Add(unseen), now.Add(a.usual.Down+lease.Renewal)), 0
	}
	if f.Started {
		t.hold.from = min(t.hold.from, now)
	}
	// A rest must be long enough to pay for what wrong guesses at its edges cost,
	// unless the job is so large that staying up through it would make a deep dip.
	risk := shortestRest
	if !steep {
		risk += scaled(f.EndError, 1+doublings/2) + 12*margin
		// Sensors that hold their readings hide how wrong the guesses are.
		risk += heldRisk * max(a.sensors.cards.Refresh()-harmlessHold, 0)
	}
	switch freed := next.from.Sub(t.hold.until) - a.demand.Linger; {
	case !steep && claim.Raised && a.worthless(freed, risk):
		t.hold, claim.Stairs = stretch{min(t.hold.from, now), mono.Never}, level.Stairs{}
	case freed < risk || steps == 0:
		t.hold.until, claim.Stairs = mono.Never, level.Stairs{}
	case now >= t.hold.until:
		t.hold = next
	}
	if now >= f.End {
		t.compute, t.again = stretch{f.Next, f.Next.Add(f.End.Sub(f.Start))}, 0
	}
	// A raise stands even if the start is then thought to be a little later.
	if claim.Raised && t.hold.from > now && t.hold.from.Sub(now) < notice+shortestRest {
		t.hold.from = now
	}
	t.climb(now, claim, a.usual.Down)
}

// worthless reports whether watts are so cheap that a limit is to stay up through a whole rest, which would free them
// for some time. A wrong guess at an edge costs the job the same at any price, but the others' gain falls with the price:
//
//	freed × price < risk × lowPrice
//
// It matters most to jobs whose cycle is a few times their sensors' refresh, since their edges are now and then far out.
func (a *Agent) worthless(freed, risk time.Duration) bool {
	price := max(cmp.Or(float64(a.offer.Price), usualPrice), lowestPrice)
	return price < lowPrice && scaled(freed, price) < scaled(risk, lowPrice)
}

// swing returns how far the whole job's limits move at an edge.
func swing(claim *level.Claim) site.Watts { return site.Watts(claim.Size) * (claim.Need - claim.Rest) }

// steep reports whether that is more than the site wants in one step. A rest
// that is shorter than the stairs would be is over before they could help.
func (a *Agent) steep(claim *level.Claim, f *rhythm.Forecast) bool {
	return a.offer.Steepest > 0 && swing(claim) > a.offer.Steepest && f.Next.Sub(f.End) > (level.MostExtra+1)*tread
}

// stairs returns the steps in which the job takes its edges.
func (a *Agent) stairs(t *task, claim *level.Claim, f *rhythm.Forecast, steep bool) level.Stairs {
	if !steep {
		inside := t.margins.lower - t.margins.upper
		return level.Stairs{Extra: 1, Up: scaled(f.StartError, inside), Down: scaled(f.EndError, inside)}
	}
	extra := min(int(swing(claim)/a.offer.Steepest), level.MostExtra)
	apart := min(tread, f.End.Sub(f.Start)/time.Duration(8*extra))
	return level.Stairs{Extra: extra, Up: apart, Down: apart}
}

// climb puts the claim on the step that is due, and has the plan made again at the next.
func (t *task) climb(now mono.Time, claim *level.Claim, actuation time.Duration) {
	wake := func(at mono.Time) {
		if at > now {
			t.due = min(t.due, at)
		}
	}
	step := stretch{t.hold.from, t.hold.until.Add(-actuation)}
	claim.Raised = step.has(now)
	for range claim.Stairs.Extra + 1 {
		if claim.Raised && !step.has(now) {
			claim.Short++
		}
		wake(step.from)
		wake(step.until)
		step = stretch{step.from.Add(claim.Stairs.Up), step.until.Add(-claim.Stairs.Down)}
	}
	wake(t.hold.until)
}

// margins are those of the lower and the upper half of a job's raise, and of all of it at once.
type margins struct{ lower, upper, whole float64 }

// price works out by how many standard deviations each step of the job's limit is to
// be there before an edge. A step from a to b is worth holding while
//
//	P(computing) × (speed(b) − speed(a)) ≥ price × (b − a)
func (a *Agent) price(t *task, claim *level.Claim, limit site.Watts) {
	rest := min(max(claim.Rest, a.hw.Floor), limit-1)
	middle := (rest + limit) / 2
	price := cmp.Or(float64(a.offer.Price), usualPrice)
	margin := func(from, to site.Watts) float64 {
		gain := (t.rhythm.Speed(to) - t.rhythm.Speed(from)) * float64(a.hw.Peak) / float64(max(to-from, 1))
		chance := min(max(price/max(gain, 1e-3), 0.02), 0.9)
		return math.Sqrt2 * math.Erfinv(1-2*chance)
	}
	lower := margin(rest, middle)
	t.margins = margins{lower, min(margin(middle, limit), lower), margin(rest, limit)}
}
