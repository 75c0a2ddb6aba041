// Package otherload turns the readings of a meter on a named limit into the watts to keep for the load that
// is not the nodes'.
//
// It is no throttle. A loop that steers the jobs by a late meter pulls them into step, so this one
// follows only the meter less the nodes' sum, from which the jobs' swing cancels or averages out, and
// it moves only on evidence. Where it has none, it keeps the most that the operator has named.
package otherload

import (
	"slices"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/telemetry"
)

const (
	// spacing is the least time between the readings that count. Closer ones share their errors.
	spacing = 900 * time.Millisecond
	// A reading is not credible under leastOfNodes of the nodes' lowest sum, nor over mostOfCap of the cap.
	// Nor is a meter whose mean is under meanOfNodes of theirs.
	leastOfNodes, mostOfCap, meanOfNodes = 0.9, 2, 0.98

	// The first rollCall of a leader's history may lack some nodes.
	rollCall = 2 * time.Second

	// The figure rises at most once in raiseEvery. It falls at most once in lowerEvery, and not within a window of a leap.
	raiseEvery, lowerEvery = 3 * time.Second, 30 * time.Second
)

// Settings bound the other load, how much older than it says a reading may be, and how long a meter may give no good one.
type Settings struct {
	Most, Least   site.Watts
	Lag, Patience time.Duration
}

// Limit is what a Gauge is told of the limit that its meter is on.
type Limit struct {
	Settings
	// Cap is the standing one, and Kept is what comes off it now.
	Cap, Kept site.Watts
	// History is the nodes' sum, which may read high by the part SensorError.
	History     []telemetry.Sample
	SensorError float64
	// HistoryLag is how old a part of one of its samples may be.
	HistoryLag time.Duration
}

// Standing says whether the meter is trusted, and if not why.
type Standing uint8

// The standings.
const (
	Learning Standing = iota + 1 // there are too few readings yet to lower the figure
	Trusted
	Silent
	Frozen      // every reading is the same
	Late        // the readings are too old when they come
	Implausible // they are under the nodes' sum, or far over the cap
	Unmatched   // the nodes' sum is not known
)

// Status is what a Gauge shows.
type Status struct {
	Standing Standing
	// Reading is the latest, credible or not, and At is when it was taken, or 0 if there is none.
	Reading float64
	At      site.Time
	// Difference is the meter less the nodes' sum over the latest readings, if Compared.
	Difference float64
	Compared   bool
}

type reading struct {
	at    site.Time
	watts float64
}

// Gauge follows one meter. The zero Gauge has heard nothing.
type Gauge struct {
	status  Status
	heard   site.Time // when a reading last came
	taken   site.Time // of the last that counted
	waiting []reading // for the nodes' sum, which is late too
	// pairs allow for every lag up to lag, and fitted are the same at the lags that fit.
	pairs, fitted pairs
	lag           time.Duration

	// starved is for how long it has been asked with no new and credible reading, and flaw is what was wrong with the last.
	starved time.Duration
	flaw    Standing

	asked, moved, leapt site.Time
}

// TakeOver begins a term in the lead. The time for which the meter has been missed carries over from
// this controller's last term, unless that was acted on, so that frequent elections do not hide a silence.
func (g *Gauge) TakeOver() {
	if g.status.Standing >= Silent {
		g.starved = 0
	}
	*g = Gauge{starved: g.starved}
}

// Status returns the Gauge's view as of the last Keep.
func (g *Gauge) Status() Status { return g.status }

// Read takes a reading that is said to be of some age. One that repeats the last is no news, whether
// it is a retry, a poll that is quicker than the meter, or a meter that has frozen.
func (g *Gauge) Read(now site.Time, watts float64, age, patience time.Duration) {
	at, repeated := now.Add(-age), g.status.At != 0 && watts == g.status.Reading
	g.heard, g.status.Reading, g.status.At = now, watts, at
	switch {
	case age >= patience:
		g.flaw = Late
	case repeated:
		g.flaw = Frozen
	case at.Sub(g.taken) >= spacing:
		g.taken, g.waiting = at, append(g.waiting, reading{at, watts})
		if g.flaw != Implausible {
			g.flaw = Unmatched // until it is matched
		}
	}
}

// Keep returns the watts to keep for the other load. It is to be called several times a second.
func (g *Gauge) Keep(now site.Time, s *Limit) site.Watts {
	if g.asked != 0 {
		g.starved += now.Sub(g.asked).Abs()
	}
	if now < g.asked { // the clock was set back
		*g = Gauge{starved: g.starved}
	}
	if g.asked = now; g.lag != s.Lag {
		g.lag, g.pairs, g.fitted = s.Lag, nil, nil
	}
	g.match(now, s)

	switch {
	case g.starved >= s.Patience:
		if g.status.Standing, g.pairs, g.fitted = g.flaw, nil, nil; g.heard == 0 || now.Sub(g.heard) >= s.Patience {
			g.status.Standing, g.status.Compared = Silent, false
		}
		return max(s.Kept, s.Most)
	case g.pairs.enough() && g.pairs.underNodes():
		g.status.Standing = Implausible
		return max(s.Kept, s.Most)
	case g.pairs.enough():
		g.status.Standing = Trusted
	case g.status.Standing < Silent || len(g.pairs) > 0:
		g.status.Standing = Learning
	}
	return g.follow(now, s)
}

// match pairs the waiting readings with the nodes' sum, as far as that is known.
func (g *Gauge) match(now site.Time, s *Limit) {
	for ; len(g.waiting) > 0; g.waiting = g.waiting[1:] {
		r := g.waiting[0]
		if now.Sub(r.at) >= s.Patience {
			continue
		}
		if n := len(s.History); n == 0 || s.History[n-1].At < r.at.Add(s.ahead()) {
			return
		}
		switch all := sumsBefore(r.at, s); {
		case all == nil:
		case r.watts < leastOfNodes*slices.Min(all) || r.watts > mostOfCap*float64(s.Cap):
			g.flaw, g.status.Difference, g.status.Compared = Implausible, r.watts-all[0], true
		default:
			// If the meter is missed while its readings still come, they are too far apart.
			if g.starved, g.flaw = now.Sub(r.at), Late; r.at.Sub(s.History[0].At) >= s.Lag+rollCall {
				g.pairs = g.pairs.with(pair{r, all, all[0], all[0], all[len(all)-1]}, g.fitted)
				g.fitted = g.pairs.fitted()
				g.status.Difference, g.status.Compared = g.fitted.latest(someReadings).median(), true
			}
		}
	}
}

// follow moves the figure if the readings show that it is wrong, whatever their lag.
func (g *Gauge) follow(now site.Time, s *Limit) site.Watts {
	if len(g.pairs) < fewReadings || now.Sub(g.moved) < raiseEvery {
		return s.Kept
	}
	// The fitted lag may be out of date, so it can raise the figure but never lower it.
	e := g.fitted.estimate(s, g.leapt)
	if e.fallTo < s.Kept {
		_, high := g.pairs.bounds(g.pairs.deviation())
		e.fallTo = max(e.fallTo, site.Watts(high))
	}
	switch {
	case e.leapTo > s.Kept:
		g.moved, g.leapt = now, now
		return max(e.leapTo, e.riseTo)
	case e.riseTo > s.Kept:
		g.moved = now
		return e.riseTo
	case g.pairs.latest(fewReadings).underNodes(): // what looks like a fall may be the meter failing
	case float64(s.Kept-e.fallTo) > leastMargin*g.pairs[0].watts && g.pairs.enough() && now.Sub(g.leapt) >= window && now.Sub(g.moved) >= lowerEvery:
		g.moved = now
		return e.fallTo
	}
	return s.Kept
}
