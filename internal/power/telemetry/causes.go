package telemetry

import (
	"math"
	"slices"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/lease"
	"splay/internal/power/level"
)

// This file says what holds the power down, and why ballast burns. A feeder's word on either
// changes from one report to the next, so each is the one that has counted most of late.

const (
	// causeMemory is the time constant with which a feeder's words are forgotten.
	causeMemory = 4 * time.Second
	// unreadyMemory is longer, since readiness wavers with the trend of the draw and an operator is to act on it.
	unreadyMemory = 20 * time.Second
	// A bound holds a feeder if bounds have done so for mostly of the time. It explains a job's
	// low limit if they have for atTimes.
	mostly, atTimes = 0.5, 0.05
	// bandPart is about the part of the swing budget that the feeders' bands take.
	bandPart = 0.85
)

// causes are a feeder's means over the last seconds.
type causes struct {
	at      site.Time
	seconds float64                         // for which the feeder has been heard
	idle    bool                            // it had no job at its last word
	busy    float64                         // the seconds that bounds is a mean of
	bounds  [level.ByBand + 1]float64       // the part of the time for which each has held
	burnt   [level.ForEndedJobs + 1]float64 // the watts of ballast for each reason
	unready float64                         // as in level.Summary
}

func (c *causes) add(at site.Time, s *level.Summary) {
	elapsed := min(max(at.Sub(c.at), time.Millisecond), longestBridge).Seconds()
	c.at, c.seconds = at, c.seconds+elapsed
	gain := elapsed / min(c.seconds, causeMemory.Seconds())
	// Nothing holds an idle feeder down, and that says nothing of the jobs that then start on it.
	if c.idle && s.Running > 0 {
		c.busy = 0
	}
	c.idle = s.Running == 0
	c.busy += elapsed
	tally(c.bounds[:], int(s.Bound), 1, elapsed/min(c.busy, causeMemory.Seconds()))
	tally(c.burnt[:], int(s.Burning), float64(s.Ballast), gain)
	// A large burn that is over must not lend its reason to the small one that follows.
	for i := range c.burnt {
		if s.Ballast > 0 {
			c.burnt[i] = min(c.burnt[i], float64(s.Ballast))
		}
	}
	c.unready += (float64(s.Unready) - c.unready) * elapsed / min(c.seconds, unreadyMemory.Seconds())
}

// tally moves one of the means toward a value, and the others toward 0.
func tally(means []float64, which int, value, gain float64) {
	for i := range means {
		if means[i] *= 1 - gain; i == which {
			means[i] += gain * value
		}
	}
}

// largest returns the index of the largest value but the first, which stands for none.
func largest(values []float64) int { return 1 + slices.Index(values[1:], slices.Max(values[1:])) }

// Bound is what holds the jobs' limits down, as an operator tells the cases apart.
type Bound uint8

// The bounds.
const (
	Unbound     Bound = iota
	ByCap             // the site's
	ByFeederCap       // the feeder's own
	ByPeaks           // the draw's peaks are being shaved, well under any cap
	BySwing           // the swing budget

	// No feeder reports these. The leader knows them to be what lies behind one of the above.
	ByCurtailment // of the site or of the feeder
	ByRestore     // which holds every node at its floor
)

// Purpose says what limits are for under the bound. It is "" for Unbound.
func (b Bound) Purpose() string {
	return [...]string{
		ByCap:       "to keep the site under its cap",
		ByFeederCap: "to keep a feeder under its own cap",
		ByPeaks:     "to trim the peaks of the site's draw, which steadies it at little cost in speed",
		BySwing:     "because the site's draw may rise only by the swing budget in a minute",

		ByCurtailment: "to meet a curtailment",
		ByRestore:     "until an operator runs `splay cap confirm`, since the cluster was restored",
	}[b]
}

// Bound returns what has held the feeder's limits down for most of the last seconds.
func (f *Feeder) Bound(page *lease.Feeder) Bound { return f.bound(page, mostly) }

// bound returns the bound that has held longest, if all together have held for a part of the time.
func (f *Feeder) bound(page *lease.Feeder, part float64) Bound {
	held, share := f.causes.bounds[:], float64(page.Reserved+page.Charge)
	// A feeder with no watts above its floors has no level to set, so its reports name no bound.
	floored := f.load.peak > 0 && page.Floors > 0 && page.Share == 0
	switch longest := level.Bound(largest(held)); {
	case floored:
		return capThatBinds(page)
	case f.causes.at == 0 || 1-held[level.Unbound] < part:
		return Unbound
	case longest == level.ByBand && held[longest] > held[level.ByGrants]+held[level.ByTarget]:
		return BySwing
	case held[level.ByTarget] > held[level.ByGrants] && float64(f.Line) < bindingShare*share:
		return ByPeaks
	}
	return capThatBinds(page)
}

// capThatBinds tells whether a feeder that has used its share is held by its own cap or by the site's.
func capThatBinds(page *lease.Feeder) Bound {
	if atOwnCap(page) {
		return ByFeederCap
	}
	return ByCap
}

// atOwnCap reports whether a feeder's own cap is what limits its share of the site's.
func atOwnCap(page *lease.Feeder) bool {
	return page.Cap > 0 && float64(page.Reserved+page.Charge) >= bindingShare*float64(page.Cap)
}

// Bound returns the bound that holds down the most accelerators, by their peak, and on how many
// of the feeders that have jobs it does. One feeder is enough, since its jobs are slow.
func (p *Picture) Bound(pages []lease.Feeder) (bound Bound, on, of int) {
	var peaks [BySwing + 1]float64
	var feeders [BySwing + 1]int
	for id := range min(len(p.Feeders), len(pages)) {
		if f := &p.Feeders[id]; f.load.peak > 0 {
			b := f.Bound(&pages[id])
			peaks[b], feeders[b], of = peaks[b]+float64(f.load.peak), feeders[b]+1, of+1
		}
	}
	if feeders[Unbound] < of {
		bound = Bound(largest(peaks[:]))
	}
	return bound, feeders[bound], of
}

// Burning returns the reason for most of the ballast that burns now. It is NotBurning exactly if none does.
func (p *Picture) Burning() level.Burning {
	var burnt [level.ForEndedJobs + 1]float64
	for i := range p.Feeders {
		f := &p.Feeders[i]
		burnt[largest(f.causes.burnt[:])] += float64(f.Ballast)
	}
	if slices.Max(burnt[:]) == 0 {
		return level.NotBurning
	}
	return level.Burning(largest(burnt[:]))
}

// StallSwing returns about how far the draw would swing if every job stalled now:
//
//	bandPart × budget + Σ unready
//
// It returns 0 if that is within the budget, as it also is when the feeders may burn no ballast and so do not say.
func (p *Picture) StallSwing() site.Watts {
	budget := float64(p.SwingBudget)
	swing := bandPart * budget
	for i := range p.Feeders {
		swing += p.Feeders[i].causes.unready
	}
	if budget == 0 || swing <= budget {
		return 0
	}
	return site.Watts(math.Round(swing))
}
