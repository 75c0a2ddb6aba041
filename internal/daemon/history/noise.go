package history

// A draw that is held just under a limit is often read just over it. Such a reading shows neither that the limit was
// passed nor that it was kept. Several in a row do show it, so each series adds up its evidence, in standard
// deviations of its sensors' noise, as a cumulative sum:
//
//	evidence = max(0, evidence + (value - bound) / noise - noiseDrift)
//
// A draw that is 2 deviations over is an excursion after 8 readings, and one of 1 after 40. One of mostNoise is so at once.
const (
	noiseDrift     = 0.75
	enoughEvidence = 10
	mostNoise      = 6
)

// mayBeNoise takes a series' next reading, and reports whether it is over its bound by no more than noise and [series.skew] explain.
func (s *series) mayBeNoise(r reading) bool {
	f := r.figure()
	if r.noise <= 0 || f.bound == 0 {
		s.evidence = 0
		return false
	}
	excess, skew := float64(f.value-f.bound), s.skew(r)
	if excess > 0 {
		excess = max(excess-skew, 0)
	}
	deviations := excess / r.noise
	s.evidence = min(max(s.evidence+deviations-noiseDrift, 0), enoughEvidence)
	return f.over() && deviations < mostNoise && s.evidence < enoughEvidence
}

// stored returns a reading as a page has it. A negative surge marks one that is doubtful,
// and the limit makes up for that, so that 18f9e967 reads the same bound.
func (r reading) stored() reading {
	if r.doubtful {
		r.limit, r.surge = r.limit+2*r.surge+1, -r.surge-1
	}
	return r
}

// loaded undoes stored.
func (r reading) loaded() reading {
	r.doubtful = r.surge < 0
	return r.stored()
}
