package level

import (
	"cmp"
	"math"

	"splay/internal/lease"
	"splay/internal/mono"
	"splay/internal/site"
)

// plan sets the offer and the reserve.
func (f *Feeder) plan(now mono.Time, books Books) {
	f.forgetSilent(now)
	elapsed := replan.Seconds()
	if since := now.Sub(f.planned); since <= silence {
		elapsed = since.Seconds()
	}
	f.planned = now

	var s survey
	for i := range f.nodes {
		s.addNode(&f.nodes[i], now, &f.offer)
	}
	if s.nodes == 0 { // the whole feeder is at its floor
		f.loops = loops{offer: Offer{Level: lowest, Wide: lowest, Rest: lowest}}
		f.summarize(elapsed, &s, 0, 0, 0)
		return
	}
	f.age += elapsed
	reserve := s.reserve()
	f.reserve = site.Watts(reserve)
	f.meanReserve += (reserve - f.meanReserve) * elapsed / 2

	share := float64(min(f.held+books.Pool, books.Share))
	if f.arriving() {
		f.offer.Level, f.offer.Wide, f.offer.Rest = f.carried()
		f.offer.Mean, f.aimed = f.offer.Level, float64(f.offer.Level)
		f.summarize(elapsed, &s, 0, 0, 0)
		return
	}
	f.offerFor(elapsed, &s, share-s.excess, s.floors+float64(books.Share))
	f.market.hold(now, f.nodes, &f.offer)
}

// carried returns the levels that the nodes brought from their last allocator.
func (f *Feeder) carried() (level, wide, rest float32) {
	for i := range f.nodes {
		if d := &f.nodes[i].demand; d.Line != 0 {
			f.target.height = float64(d.Line)
			return d.Level, d.Wide, d.Rest
		}
	}
	return lowest, lowest, lowest
}

// offerFor sets the offer of a feeder whose grants may come to share above the
// floors, and that may draw limit in all.
func (f *Feeder) offerFor(elapsed float64, s *survey, share, limit float64) {
	f.forecast.compare(f.age, elapsed, s)
	f.wobble.add(elapsed, s)
	r, steering, last := f.newRound(elapsed, s, limit), &f.steering, &f.offer

	granted := share - reserveUse*f.meanReserve
	covered, afforded := r.hold.fill(granted), r.hold.fill(granted+s.relief)
	target := f.aim(&r, covered, afforded)
	top, banded, resume := f.bound(&r)
	even := min(afforded, f.aimed, banded)
	f.even = min(even, mix(f.even, even, r.rise))
	level, wide := s.divide(f.even, steering.Level, r.hold.watts(f.even), r.draw.watts(f.even))

	expected := s.local.draw.watts(level) + s.wide.draw.watts(wide)
	f.forecast.predict(f.age, expected, s)
	// An operator's budget still bounds the fall after the last jobs have ended.
	burns := steering.Ballast && (!steering.Free || steering.Limit > 0 && f.band.highest-s.fixed > r.part*r.budget)
	// Jobs whose whole swing fits the budget cannot fall through it, except by ending.
	// In the first half of a recovery too few swings have been seen to say what the band is.
	if burns && (steering.Limit > 0 || s.swings > r.part*r.budget) && (!s.returning() || f.age > recovery.Seconds()/2) {
		f.ballast.set(&r, expected+f.forecast.bias, f.band.bottom, &f.forecast, &f.wobble)
	} else {
		f.ballast = ballast{}
	}

	// What is left is lent: first to resting jobs, and then in place of the nodes' relief.
	left := share*(1-lendMargin) + s.relief - s.local.hold.watts(level) - s.wide.hold.watts(wide)
	rest := min(s.rest.fill(left), level)
	rest = min(rest, mix(float64(last.Rest), rest, r.rise))
	spare := min(max(left-s.rest.watts(rest), 0)/max(s.relief, 1), 1)

	slow := weight(elapsed, min(f.age, meanMemoryS))
	f.market.noteBound(f.aimed < afforded, slow)
	*last = Offer{
		Level: float32(level), Wide: float32(wide), Rest: float32(rest), Line: float32(max(f.target.height, 0.01)),
		WideFrom: steering.WideFrom, Steepest: steering.Steepest, Free: steering.Free,
		Spare: float32(spare), Step: float32(min(finestStep+stepGrowth*r.writing, coarsestStep)),
		Mean:   float32(mix(float64(last.Mean), min(f.even, 1+MostShift), slow)),
		Static: float32((s.lowestLimits + (limit-s.floors)*s.installed/(s.installed+s.overshoot)) / s.installed),
		Price:  float32(f.market.price), Least: float32(f.ballast.least), StandIn: f.ballast.standInFor > 0,
		Stalled: f.stalled(&r), Resume: float32(resume),
	}
	if last.Least > 0 { // A node rounds its least draw by up to a step.
		last.Least = min(last.Least, max(float32(affordableLeast(f.nodes, share))-max(last.Step, leastStep), 0))
	}
	if burns {
		last.Deepest = site.Watts(deepestFall * float64(steering.Limit))
	}
	unlimited := r.draw.watts(highest) + r.beside
	want := max(r.hold.watts(highest)-s.relief, unlimited-s.floors)
	f.summarize(elapsed, s, want, min(target, top, unlimited+math.Sqrt(s.squares)), expected+r.beside)
}

func (f *Feeder) summarize(elapsed float64, s *survey, want, line, expected float64) {
	if f.summary.Want > 0 {
		want = mix(float64(f.summary.Want), want, weight(elapsed, min(f.age, 10)))
	}
	f.summary = Summary{
		Level:     s.limits / max(s.running, 1),
		Want:      site.Watts(math.Round(want)),
		Line:      site.Watts(cmp.Or(line, s.measured) + s.unleased),
		Expected:  site.Watts(cmp.Or(expected, s.measured) + s.unleased),
		Returning: site.Watts(s.recovering + f.band.credit),
		Fixed:     site.Watts(s.fixed + s.unleased),
		Running:   site.Watts(s.running),
		Swings:    site.Watts(s.swings),
		Squares:   s.squares, Spans: s.spans, StartSquares: s.startSquares,
		Lag:    s.mean(s.lead) + lease.Renewal/2,
		Lowest: site.Watts(f.band.lowest), Highest: site.Watts(f.band.highest),
		Ballast: site.Watts(s.ballast),
		Offered: float64(f.offer.Mean),
		Relief:  site.Watts(float64(1-f.offer.Spare) * s.relief),
	}
}

// divide returns the levels of the local and the striped jobs, which together
// hold at most held and draw at most drawn; even is the one level that would.
// A striped job moves at the lowest of its feeders' levels, so it gets the
// site's mean in all of them, and the local jobs make up the difference.
func (s *survey) divide(even, mean, held, drawn float64) (local, wide float64) {
	striped := s.wide.hold.watts(highest)
	if mean == 0 || striped == 0 {
		return even, even
	}
	beside := func(g, other *gauges, level float64) float64 {
		return min(g.hold.fill(held-other.hold.watts(level)), g.draw.fill(drawn-other.draw.watts(level)))
	}
	leeway := wideLeeway * max(1-2*striped/(striped+s.local.hold.watts(highest)), 0)
	wide = min(max(mean, min(even, 1)-leeway), even+leeway)
	if local = beside(&s.local, &s.wide, wide); local >= 1 { // they can take no more
		wide = max(wide, beside(&s.wide, &s.local, local))
	}
	return local, wide
}
