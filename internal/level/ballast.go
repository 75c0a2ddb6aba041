package level

// ballast holds the bottom of the band when moving watts cannot. It sets one least
// draw for all accelerators: the lowest with which the draw stays above the bottom
// through the deepest fall that could come before a later offer acts. A least draw
// costs nothing on an accelerator that draws more, so the part that is set ahead of
// a fall is burnt only by the jobs that are resting.
type ballast struct {
	least float64 // as a part of peak
	// standInFor is for how many more seconds nodes stand in for jobs that are late.
	standInFor float64
	paused     float64 // the mean of survey.paused
}

// set takes the draw that is expected with no ballast.
func (b *ballast) set(r *round, expected, bottom float64, e *forecastError, w *wobble) {
	s, elapsed, part := r.survey, r.elapsed, r.part
	// Where edges are known, a stall shows as paused jobs, so the rest of a dip may be chance.
	local, foreseen := s.localShare(), s.foreseenSquares/max(s.squares, 1)
	if dip := w.trend() - s.burn - expected - min(e.surprise, 0); dip > 0 {
		expected += dip - w.shared(dip, part, foreseen)
	}
	// The fall to be ready for is that of all jobs stopping at their next exchange, on top of
	// the present surprise; or a repeat of the worst recent one; or a foreseen one that comes early.
	repeat := max(w.shared(e.under, part, local)*mix(1, repeatUse, s.foreseen/max(s.squares, 1)), w.shared(max(s.ending, 0), part, local))
	fall := func(stall float64) float64 {
		return max(min(stallMargin*stall, s.exposed)-min(e.surprise, 0), min(repeat, s.exposed))
	}
	if b.standInFor -= elapsed; expected-fall(s.fall) < bottom {
		b.standInFor = standInMemoryS
	}
	// Nodes stand in only for a moment, so once more jobs are late than usual the offer has to take over.
	b.paused += (s.paused - b.paused) * weight(elapsed, wobbleMemoryS)
	ahead := fall(min(s.standIn+w.shared(max(s.paused-b.paused, 0), part, local), s.fall))
	least := 0.0
	if short := bottom - (expected - ahead); short > 0 {
		burnt := s.resting.plus(min(ahead/max(s.exposed, 1), 1), &s.computing)
		least = min(burnt.fill(min(short, 0.999*burnt.watts(1))), 1)
	}
	b.least = max(least, b.least+(least-b.least)*weight(elapsed, releaseS+min(riseSmoothing*r.writing, mostSmoothingS)))
	if s.resting.watts(b.least) == 0 && least == 0 {
		b.least = 0
	}
}

// affordableLeast returns the highest least draw for which watts cover the limits of the idle
// accelerators. No level lowers those, so beyond it they would keep a lower cap from coming into force.
func affordableLeast(nodes []member, watts float64) float64 {
	var hold gauge
	for i := range nodes {
		if m, hw := &nodes[i], &nodes[i].hw; hw.Burns() && m.demand.Leased != 0 {
			idle := float64(hw.Accelerators)*float64(hw.Peak) - m.running
			hold.add(idle*(1+hw.Overshoot), float64(hw.Floor)/float64(hw.Peak), 1)
		}
	}
	return hold.fill(max(watts, 0))
}
