package level

// ModestRatio is that of the rating whose gain an unrated site is told. UPS manuals allow it for minutes.
const ModestRatio = 1.1

// Forgone is the work that a feeder's jobs do, and how much more they would do if a rule were lifted. Each figure is in
// accelerators at full speed. They are estimates from the jobs' learnt speed curves, and steer nothing.
type Forgone struct {
	Work float32 `wire:"1"`
	// Rating is what a rating of ModestRatio would add. Swing is what the band and the jobs' delays take.
	Rating float32 `wire:"2"`
	Swing  float32 `wire:"3"`
}

// yield sums the claims' Worth over their accelerators.
type yield struct {
	accelerators, work float64
	gain, watts        float64 // for a unit of level, in work and in mean draw
	// withheld is the work that the present limits cost, by that gain. It shows dips that are too brief for Worth.Speed to.
	withheld float64
	// delayed is the work that is given up just now to keep jobs out of step.
	delayed float64
}

func (y *yield) add(b *bid) {
	n, w := float64(b.Accelerators), &b.Worth
	if w.Draw == 0 {
		return
	}
	y.accelerators += n
	y.work += n * float64(w.Speed)
	if b.Ceiling != 0 {
		y.delayed += n * max(1-float64(b.Ceiling)/float64(max(b.Need, 1)), 0)
	} else if b.limit < b.Need {
		y.gain += n * float64(w.Gain)
		y.withheld += n * float64(w.Gain) * float64(b.Need-b.limit) / float64(b.hw.Peak)
		y.watts += n * float64(w.Draw) * float64(b.hw.Peak)
	}
}

// of returns the work that a higher level adds. Speed is taken to be a parabola that has
// the present slope, and levels out at full speed.
func (y *yield) of(rise float64) float64 {
	lacking := max(y.accelerators-y.work, y.withheld/2)
	if lacking <= 0 {
		return 0
	}
	left := 1 - clamp(y.gain*rise/(2*lacking), 0, 1)
	return lacking * (1 - left*left)
}

// forgoneMemoryS is the time over which the figures are averaged, which is several of any job's cycles.
const forgoneMemoryS = 20

// ratingUse is the part of the worked-out gain that a modest rating brings in simulation, since the
// nodes run short of credit at times. See journal/what-status-says-is-forgone.md.
const ratingUse = 0.75

// forgone has the means of each round's Forgone, and of the watts that the cap leaves undrawn.
type forgone struct {
	Forgone
	spare float64
}

// follow takes a round's level and its bound, and the levels that the grants allow as they are and under a modest rating.
// Either rise is of use only as far as the cap has watts to spare in the mean.
func (f *forgone) follow(r *round, level float64, bound Bound, afforded, rated float64) {
	w, y := weight(r.elapsed, min(r.age/4, forgoneMemoryS)), &r.yield
	f.spare = mix(f.spare, r.limit-r.unleased-r.unsure-r.measured+r.ballast, w)
	drawn, unbanded := f.spare/max(y.watts, 1), 0.0
	if bound == ByBand {
		unbanded = afforded - level
	}
	swing := y.of(min(unbanded, drawn))
	rating := ratingUse * (y.of(min(unbanded+max(rated-afforded, 0), drawn)) - swing)
	toward := func(mean float32, now float64) float32 { return float32(mix(float64(mean), now, w)) }
	f.Forgone = Forgone{toward(f.Work, y.work), toward(f.Rating, rating), toward(f.Swing, swing+y.delayed)}
}
