package rhythm

import "math"

// length is the running mean of a duration.
type length struct {
	mean     float64
	variance float64 // of the mean
	samples  int
}

func (l *length) learn(sample, variance float64) {
	l.samples = min(l.samples+1, lengthMemory)
	gain := 1 / float64(l.samples)
	l.mean += gain * (sample - l.mean)
	l.variance = (1-gain)*(1-gain)*l.variance + gain*gain*variance
}

func (l *length) restart(sample, variance float64) { *l = length{sample, variance, 1} }

// rests learns the quiet between compute phases: the ordinary exchange, and a
// longer one that may come every n-th time.
type rests struct {
	exchange, long length
	jitter         jitter

	every    int // 0 while long pauses keep no count
	step     int // quiet phases since the last long one
	interval int // how far apart the last two long ones were
	before   int // quiet phases before the first long one

	resumed float64 // when the last long one ended

	missed   int     // quiet phases since the last that fitted the exchange,
	shortest float64 // and the shortest of them

	odd    float64 // the last length that fitted neither
	oddAge int     // quiet phases since, counting from 1; 0 if none
}

// pauseDue reports whether the quiet that follows so many more is to be a long one.
func (r *rests) pauseDue(after int) bool {
	return r.every > 0 && r.step < r.every && (r.step+after+1)%r.every == 0
}

// recurs reports whether long pauses are to be expected on their count. A short pattern that has been
// seen three times survives a pause that was misread. Any other ends when a pause fails to come.
func (r *rests) recurs() bool {
	return r.every > 0 && (r.step < r.every || r.every < rarePause && r.long.samples > 2)
}

// pausedOnce reports whether there has lately been one pause, which may well be
// the first of a rare kind. A jolt can lengthen an exchange, but hardly double it.
func (r *rests) pausedOnce() bool {
	return r.long.samples == 1 && r.interval == 0 && r.before >= 5 && r.step < 4*r.before &&
		r.long.mean > 2.2*r.exchange.mean+0.3
}

// expected returns the length of the quiet that follows so many more.
func (r *rests) expected(after int) *length {
	if r.pauseDue(after) {
		return &r.long
	}
	return &r.exchange
}

// mean is the mean length of a quiet phase, long pauses included.
func (r *rests) mean() float64 {
	if r.every == 0 {
		return r.exchange.mean
	}
	return r.exchange.mean + (r.long.mean-r.exchange.mean)/float64(r.every)
}

// variance is that of the next sample of l.
func (r *rests) variance(l *length) float64 { return l.variance + r.jitter.variance*l.mean*l.mean }

func (r *rests) fits(l *length, sample, variance float64) bool {
	return l.samples > 0 && math.Abs(sample-l.mean) <= tolerance(math.Sqrt(r.variance(l)+variance), l.mean, l.samples)
}

// learn takes one quiet phase, measured with that variance, and reports whether
// it fitted.
func (r *rests) learn(sample, variance float64) bool {
	own := variance + r.jitter.variance*sample*sample
	r.step++
	if r.oddAge > 0 {
		r.oddAge++
	}
	switch {
	case r.exchange.samples == 0:
		r.exchange.restart(sample, own)
	case r.fits(&r.exchange, sample, variance) && !r.nearerLong(sample):
		mean := r.exchange.mean
		r.jitter.learn((sample-mean)/mean, (variance+r.exchange.variance)/(mean*mean))
		r.exchange.learn(sample, own)
		r.missed = 0
		if r.every > 0 && r.step > 3*r.every {
			r.every, r.interval = 0, 0
		}
		return true
	case r.miss(sample): // whatever the exchange was learned from, it is gone
		shortest := r.shortest
		*r = rests{jitter: r.jitter}
		r.exchange.restart(shortest, own)
	case r.fits(&r.long, sample, variance):
		return r.paused(sample, own)
	default:
		r.strayed(sample, own)
	}
	return false
}

// date takes the ends of the quiet phase that has just been learnt, and of the one before it.
func (r *rests) date(ended, earlier float64) {
	switch {
	case r.step == 0:
		r.resumed = ended
	case r.step == 1 && r.resumed == 0: // only this one showed that the first was long
		r.resumed = earlier
	}
}

// miss counts a quiet phase that is not the exchange, and reports whether there
// have been more in a row than pauses and a jolt can explain.
func (r *rests) miss(sample float64) bool {
	if r.missed++; r.missed == 1 || sample < r.shortest {
		r.shortest = sample
	}
	return r.missed == 3
}

// nearerLong settles a sample that the exchange and the long pause could both claim.
func (r *rests) nearerLong(sample float64) bool {
	return r.every > 0 && sample > (r.exchange.mean+r.long.mean)/2
}

// paused takes a long pause like the last one.
func (r *rests) paused(sample, variance float64) bool {
	r.long.learn(sample, variance)
	interval, onTime := r.step, r.step == r.every
	switch {
	case interval == 1 && (r.every == 0 || r.interval == 1): // the long one has become the rule
		*r = rests{exchange: r.long, jitter: r.jitter}
		return false
	case interval > 1 && (r.interval == 0 || r.interval == interval):
		r.every = interval
	case !onTime && r.interval != r.every: // twice off the count, and differently
		r.every = 0
	}
	r.step, r.interval = 0, interval
	return onTime
}

// strayed takes a quiet phase like none that is known.
func (r *rests) strayed(sample, variance float64) {
	repeated := r.oddAge > 0 && math.Abs(sample-r.odd) <= tolerance(math.Sqrt(2*variance), sample, 2)
	switch shorter := sample < r.exchange.mean; {
	case shorter && r.exchange.samples == 1: // the only one seen was a long one
		r.long, r.step, r.every, r.interval, r.resumed = r.exchange, 1, 0, 0, 0
		r.exchange.restart(sample, variance)
	case repeated && (r.oddAge == 2 || shorter && r.oddAge <= 4):
		*r = rests{jitter: r.jitter}
		r.exchange.restart(sample, variance)
	case !shorter && (r.every == 0 || repeated && r.step >= r.every):
		r.long.restart(sample, variance)
		r.before, r.step, r.every, r.interval = r.step, 0, 0, 0
	case !shorter && r.step == r.every: // on the count, if not at its length
		r.step = 0
	}
	r.odd, r.oddAge = sample, 1
}
