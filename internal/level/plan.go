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
	steering, last := &f.steering, &f.offer
	hold, draw := s.local.hold.plus(1, &s.wide.hold), s.local.draw.plus(1, &s.wide.draw)
	writing := max(s.mean(s.writing).Seconds()-freeWriting, 0)
	targetLag, riseLag := min(targetSmoothing*writing, mostSmoothingS), min(riseSmoothing*writing, mostSmoothingS)

	if f.band.starting() { // a job rises within the minute that its start is in
		targetLag, riseLag = min(targetLag, 0.1), 0
	}

	// The gauge leaves out the forecast's bias and the ballast.
	f.forecast.compare(f.age, elapsed, s)
	f.wobble.add(elapsed, s)
	burn := s.resting.watts(f.ballast.least)
	beside := f.forecast.bias + burn

	// The first bound: what the grants cover.
	granted := share - reserveUse*f.meanReserve
	covered, afforded := hold.fill(granted), hold.fill(granted+s.relief)

	// The second: the draw target. Limits that the grants cover outright cannot pass the cap.
	part := cmp.Or(steering.Part, 1)
	underCap := max(underCap(limit, part, &f.wobble, s), draw.watts(covered)+beside)
	unshaved := min(draw.watts(afforded)+f.forecast.bias, underCap-burn)
	// Shaving a striped job would cost it the deepest of all its feeders' cuts.
	agility := max(1-targetSmoothing*writing/0.3, 0) * s.localSquares / max(s.squares, 1)
	if steering.Free {
		agility = 0
	}
	budget := max(Budget(steering.Limit, s.squares+steering.Squares), float64(steering.Steepest))
	// Nothing but the cap and the top may hold the draw under the middle of the band.
	middle := f.band.bottom + riseUse*part*budget/2
	target := underCap
	if !last.Stalled {
		if shaved := f.target.shave(elapsed, unshaved, agility, s); agility > 0 {
			target = min(max(shaved+burn, middle), underCap)
		}
	}
	was := draw.watts(min(f.aimed, float64(last.Level)+0.1))
	aim := mix(was, target-beside, weight(elapsed, targetLag))
	f.aimed = max(draw.fill(aim), min(covered, draw.fill(target-beside)))

	// The third: the top of the band. Only a job that rests can draw more than expected, and ballast narrows that.
	if !f.band.begun {
		f.beginBand(s)
	}
	over := max(min(f.forecast.over, s.unspent), f.forecast.surprise, 0)
	over = f.wobble.shared(max(over-burn*min(over/max(s.unspent, 1), 1), 0), part, s.localSquares/max(s.squares, 1))
	f.band.move(elapsed, s, steering, budget, part, draw.base+beside+over, limit+over)
	// Jobs in step are held to what they will draw once they are scattered, or ballast would have to keep the draw up there.
	ceiling := min(f.band.top, max(s.fixed+s.natural+s.chance()+max(f.forecast.bias, 0), middle))
	top := ceiling - over - beside
	// However wrong the forecast is, the jobs draw no more than if all computed.
	resume := s.full.fill(ceiling - s.fixed - max(f.forecast.bias, 0))
	banded := max(draw.fill(top), resume)

	if steering.Free && s.recovering == 0 && s.running <= part*Budget(steering.Limit, s.startSquares+steering.Squares) {
		banded = highest // the advice may be older than the latest starts, so the jobs are counted here too
	}

	even := min(afforded, f.aimed, banded)
	rise := weight(elapsed, riseLag)
	even = min(even, mix(f.even, even, rise))
	f.even = even
	level, wide := s.divide(even, steering.Level, hold.watts(even), draw.watts(even))
	expected := s.local.draw.watts(level) + s.wide.draw.watts(wide)
	f.forecast.predict(f.age, expected, s)
	if steering.Ballast && !steering.Free && (s.recovering <= s.running/2 || f.age > recovery.Seconds()/2) {
		f.ballast.set(elapsed, expected+f.forecast.bias, f.band.bottom, riseLag, part, s, &f.forecast, &f.wobble)
	} else {
		f.ballast = ballast{}
	}

	// What is left is lent: first to resting jobs, and then in place of the nodes' relief.
	held := s.local.hold.watts(level) + s.wide.hold.watts(wide)
	left := share*(1-lendMargin) + s.relief - held
	rest := min(s.rest.fill(left), level)
	rest = min(rest, mix(float64(last.Rest), rest, rise))
	spare := min(max(left-s.rest.watts(rest), 0)/max(s.relief, 1), 1)

	slow := weight(elapsed, min(f.age, meanMemoryS))
	drawBound := 0.0
	if f.aimed < afforded {
		drawBound = 1
	}
	f.market.drawBound += (drawBound - f.market.drawBound) * slow
	line := min(target, top+beside, draw.watts(highest)+beside+math.Sqrt(s.squares))
	missing := s.paused + max(-f.forecast.smoothed-s.chance()/2, 0)
	if last.Stalled {
		missing = 2 * (missing + min(s.paused, s.burn))
	}
	stalled := missing > stalledPart*part*budget
	*last = Offer{
		Level: float32(level), Wide: float32(wide), Rest: float32(rest), Line: float32(max(f.target.height, 0.01)),
		WideFrom: steering.WideFrom, Steepest: steering.Steepest, Free: steering.Free,
		Spare: float32(spare), Step: float32(min(finestStep+stepGrowth*writing, coarsestStep)),
		Mean:   float32(mix(float64(last.Mean), min(even, 1+MostShift), slow)),
		Static: float32((s.lowestLimits + (limit-s.floors)*s.installed/(s.installed+s.overshoot)) / s.installed),
		Resume: float32(resume), Price: float32(f.market.price),
		Least: float32(f.ballast.least), StandIn: f.ballast.standInFor > 0, Stalled: stalled && !steering.Free,
	}
	if steering.Ballast && !steering.Free {
		last.Deepest = site.Watts(deepestFall * float64(steering.Limit))
	}
	want := max(hold.watts(highest)-s.relief, draw.watts(highest)+beside-s.floors)
	f.summarize(elapsed, s, want, line, expected+beside)
}

// beginBand starts the band from the last allocator's, unless the feeder's power is only now returning.
func (f *Feeder) beginBand(s *survey) {
	low, high := s.measured, s.measured
	if f.steering.Highest > 0 && s.recovering <= s.running/2 {
		low, high = min(low, float64(f.steering.Lowest)), max(high, float64(f.steering.Highest))
	}
	f.band.begin(low, high, s.running)
	f.even = f.aimed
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
