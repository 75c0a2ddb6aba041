package level

import "splay/internal/base/site"

// glideUse is the part of the swing budget that goes to putting ballast out in an outage. The jobs' own wobble takes the rest.
const glideUse = 0.5

// publish turns the envelope into the offer, and lends the watts that are left.
func (f *Feeder) publish(r *round, o *outlook, hold *curve, burn *ballast) {
	last := &f.offer
	levels := divide(r, o, hold, f.envelope.level, f.calm())
	// They go first to resting jobs, and then in place of the nodes' relief.
	lent := total(&r.hold.lent)
	left := r.share*(1-lendMargin) + r.hold.relief - levels.held
	rest := min(lent.fill(left), levels.local)
	rest = min(rest, mix(float64(last.Rest), rest, r.rise))
	*last = Offer{
		Level: float32(levels.local), Wide: float32(levels.striped), Rest: float32(rest), Line: float32(max(f.target.height, 0.01)),
		WideFrom: r.WideFrom, Steepest: r.Steepest, Free: r.Free,
		Spare:  float32(clamp((left-lent.watts(rest))/max(r.hold.relief, 1), 0, 1)),
		Step:   float32(min(finestStep+stepGrowth*r.writes, coarsestStep)),
		Mean:   float32(mix(float64(last.Mean), min(f.envelope.level, 1+MostShift), weight(r.elapsed, min(r.age, meanMemoryS)))),
		Static: float32(r.installed.afforded(r.limit - r.floors - r.refunded)),
		Price:  float32(f.trader().price),
		Least:  float32(burn.idle), Deepest: site.Watts(burn.deepest), Readiness: float32(burn.standIn), Cushion: float32(burn.cushion),
		Bridge: burn.bridge, Braced: burn.braced, Held: f.band.fall.held, Ebb: float32(burn.ebb), EbbBeneath: float32(burn.ebbBeneath),
		Unqueued: r.Limit == 0 && r.Waiting == 0, Ladder: f.ladder(r), Strict: burn.deepest > 0 && r.Ramped > 0,
	}
	if r.Ballast && !r.Free {
		last.Glide = float32(glideUse * r.width / max(r.running, 1) / Window.Seconds())
	}
	if f.envelope.fill > 0 {
		last.Fill = float32(f.envelope.fill / o.burnable)
	}
}

// Slack reports whether watts are left over once every job has its limit, even while it rests.
func (o *Offer) Slack() bool { return o.Rest >= min(o.Level, 1)-o.Step }

// levels are those of the local and the striped jobs, and what their limits then cost.
type levels struct{ local, striped, held float64 }

// divide returns levels at which the jobs together hold and draw no more than all would at the
// level even. A striped job moves at the lowest of its feeders' levels, so it gets the site's
// mean in all of them, and the local jobs make up the difference. In a lock or a stall the
// expected draw says too little for that, and calm is 0.
func divide(r *round, o *outlook, hold *curve, even, calm float64) (l levels) {
	type jobs struct{ hold, draw curve }
	striped := jobs{hold: total(&r.hold.striped)}
	if r.Level == 0 || r.Part == 1 || calm == 0 || striped.hold.watts(highest) == 0 {
		return levels{even, even, hold.watts(even)}
	}
	striped.draw = total(&r.draw.striped)
	local := jobs{total(&r.hold.local), total(&r.draw.local)}
	beside := func(these, others *jobs, level float64) float64 {
		busy := max(o.busy.watts(even)-others.draw.watts(level), 0) // Under the jobs' rests, what they hold is what they draw.
		return min(these.hold.fill(hold.watts(even)-others.hold.watts(level)), these.draw.fill(busy))
	}
	leeway := calm * wideLeeway * max(1-2*striped.hold.watts(highest)/hold.watts(highest), 0)
	l.striped = clamp(r.Level, min(even, 1)-leeway, even+leeway)
	if l.local = beside(&local, &striped, l.striped); l.local >= 1 { // they can take no more
		l.striped = max(l.striped, beside(&striped, &local, l.local))
	}
	l.held = local.hold.watts(l.local) + striped.hold.watts(l.striped)
	return l
}
