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
}

// set takes the draw that is expected with no ballast.
func (b *ballast) set(elapsed, expected, bottom, smoothing, part float64, s *survey, e *forecastError) {
	// The fall to be ready for is that of all jobs stopping at their next exchange,
	// on top of the present surprise, or a repeat of the worst recent one, or a foreseen one that comes early.
	// A stall of jobs whose edges are known shows in the forecast, and not only as a surprise.
	surprise, under := s.shared(max(-e.surprise, 0), part, s.foreseenSquares), s.shared(e.under, part, s.localSquares)
	ending := s.shared(max(s.ending, 0), part, s.localSquares)
	fall := func(stall float64) float64 { return min(max(stallMargin*stall+surprise, under, ending), s.exposed) }
	if b.standInFor -= elapsed; expected-fall(s.fall) < bottom {
		b.standInFor = standInMemoryS
	}
	least, ahead := 0.0, fall(s.standIn)
	if short := bottom - (expected - ahead); short > 0 {
		burnt := s.resting.plus(ahead/max(s.exposed, 1), &s.computing)
		least = min(burnt.fill(min(short, 0.999*burnt.watts(1))), 1)
	}
	b.least = max(least, b.least+(least-b.least)*weight(elapsed, releaseS+smoothing))
	if s.resting.watts(b.least) == 0 && least == 0 {
		b.least = 0
	}
}
