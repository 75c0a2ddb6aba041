package level

// ModestRatio is that of the rating whose gain an unrated site is told. UPS manuals allow it for minutes.
const ModestRatio = 1.1

// Forgone is the work that a feeder's jobs do, and how much more they would do if a rule were lifted. Each figure is in
// accelerators at full speed. They are estimates from the jobs' learnt speed curves, and steer nothing.
type Forgone struct {
	Work float32
	// Rating is what a rating of ModestRatio would add. Swing is what the band takes.
	Rating, Swing float32
}

// yield sums the claims' Worth over their accelerators.
type yield struct {
	accelerators, work float64
	gain, watts        float64 // for a unit of level, in work and in mean draw
}

func (y *yield) add(b *bid) {
	n, w := float64(b.Accelerators), &b.Worth
	if w.Draw == 0 {
		return
	}
	y.accelerators += n
	y.work += n * float64(w.Speed)
	if b.limit < b.Need {
		y.gain += n * float64(w.Gain)
		y.watts += n * float64(w.Draw) * float64(b.hw.Peak)
	}
}

// of returns the work that a higher level adds. Speed is taken to be a parabola that has
// the present slope, and levels out at full speed.
func (y *yield) of(rise float64) float64 {
	lacking := y.accelerators - y.work
	if lacking <= 0 {
		return 0
	}
	left := 1 - clamp(y.gain*rise/(2*lacking), 0, 1)
	return lacking * (1 - left*left)
}

// forgoneMemoryS is the time over which the rises are averaged, which is several of any job's cycles.
const forgoneMemoryS = 20

// forgone follows how much higher the level could be.
type forgone struct {
	// These are the mean rises that the grants would allow if there were no band, and that a modest
	// rating would then add. spare is the mean of the watts that the cap leaves undrawn.
	unbanded, rated, spare float64
	Forgone
}

// follow takes a round's level and its bound, and the levels that the grants allow as they are and under a modest rating.
func (f *forgone) follow(r *round, level float64, bound Bound, afforded, rated float64) {
	const top = 1 + MostShift
	w, unbanded := weight(r.elapsed, min(r.age/2, forgoneMemoryS)), 0.0
	if bound == ByBand {
		unbanded = max(min(afforded, top)-level, 0)
	}
	f.unbanded = mix(f.unbanded, unbanded, w)
	f.rated = mix(f.rated, max(min(rated, top)-afforded, 0), w)
	f.spare = mix(f.spare, r.limit-r.unleased-r.unsure-r.measured+r.ballast, w)

	y := &r.yield
	drawn := f.spare / max(y.watts, 1)
	swing := y.of(min(f.unbanded, drawn))
	f.Forgone = Forgone{float32(y.work), float32(y.of(min(f.unbanded+f.rated, drawn)) - swing), float32(swing)}
}
