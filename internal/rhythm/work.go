package rhythm

import "math"

// jitter learns the relative variance of a phase's length.
type jitter struct {
	variance float64
	samples  float64
}

func newJitter() jitter { return jitter{variance: firstJitter * firstJitter, samples: 1} }

// learn takes one relative error, and the relative variance that it would have
// had if the job did not jitter at all.
func (j *jitter) learn(miss, explained float64) {
	const least = 0.002 * 0.002
	j.samples = min(j.samples+1, jitterMemory)
	// An error that was bound to be large says little about the jitter.
	share := j.variance / (j.variance + explained)
	j.variance += share * share * (miss*miss - explained - j.variance) / j.samples
	j.variance = max(j.variance, least)
}

// tolerance is the largest error that still counts as the same rhythm, for a
// phase of that length whose mean rests on so many samples.
func tolerance(deviation, length float64, samples int) float64 {
	return 4*deviation + length*(0.02+0.1/float64(samples))
}

// workload learns the work in a compute phase together with the speed curve.
// Under candidate curve k, each phase says
//
//	log(effort · speed_k) = log work_k + noise
//
// A scalar Kalman filter follows each work_k, and its errors weigh the candidate.
// Predictions use the weighted mean, which is concave because every candidate is.
type workload struct {
	// rate is the part of a phase that is done in a second. doubt is its deviation
	// over the candidates, negative under level: a curve that is steeper than
	// thought is slower below and faster above.
	rate, doubt curve
	level       float64 // the x at which the work was measured
	slopeDoubt  float64 // the deviation of the relative slope there

	logWork, logWeight [candidateCount]float32
	variance           float64 // of each log work
	jitter             jitter
	samples            int
	strayed            bool // the last phase did not fit
}

func newWorkload() workload {
	w := workload{jitter: newJitter(), level: 1}
	w.average(1)
	return w
}

// error returns the relative variance, jitter aside, of the work in a phase that
// runs at a mean x, and in which doubt adds up to so much.
func (w *workload) error(x, doubt float64) float64 {
	return w.variance + doubt*doubt + w.novelty(x)
}

func (w *workload) novelty(x float64) float64 { return misfit * misfit * (x - w.level) * (x - w.level) }

// learn takes the effort of a whole phase, whose length has that relative variance,
// and reports whether it fitted. One stray phase is ignored; a second starts afresh.
// The job has no use for an x over need.
func (w *workload) learn(e *effort, variance, need float64) bool {
	x := e.meanLimit()
	miss, explained := math.Log(e.dot(&w.rate)), w.error(x, e.dot(&w.doubt))+variance
	fits := w.samples > 0 && math.Abs(miss) <= tolerance(math.Sqrt(explained+w.jitter.variance), 1, w.samples)
	if !fits && w.samples > 1 && !w.strayed {
		w.strayed = true
		return false
	}
	gain, weight := 1.0, 0.0
	if fits {
		// The work was measured through the same jitter, so its variance follows.
		before := w.jitter.variance + variance
		w.jitter.learn(miss, explained)
		w.variance *= (w.jitter.variance + variance) / before
		prior := w.variance + w.novelty(x) + wander*wander*w.jitter.variance
		total := prior + w.jitter.variance + variance
		// A change of x that is within its own error would only make the curve look flat.
		moved := (x - w.level) * (x - w.level)
		gain, weight = prior/total, moved/(moved+limitError*limitError)/(2*total)
		w.samples++
	} else {
		w.samples = 1
	}
	var losses [candidateCount]float64
	least := math.Inf(1)
	for k := range candidates {
		miss := math.Log(e.dot(&candidates[k].speed)) - float64(w.logWork[k])
		w.logWork[k] += float32(gain * miss)
		losses[k] = weight * miss * miss
		least = min(least, losses[k])
	}
	// Any one phase may have been misread, and no candidate is ruled out for good.
	best := float32(math.Inf(-1))
	for k, loss := range losses {
		w.logWeight[k] -= float32(mostEvidence * math.Log1p((loss-least)/mostEvidence))
		best = max(best, w.logWeight[k])
	}
	for k := range w.logWeight {
		w.logWeight[k] = max(w.logWeight[k]-best, -ruledOut)
	}
	w.variance, w.level, w.strayed = gain*(w.jitter.variance+variance), w.level+gain*(x-w.level), false
	w.average(need)
	return fits
}

// average works out what the candidates say together.
func (w *workload) average(need float64) {
	// A candidate that still gains well past the job's need is this much less likely.
	const unlikely = 3
	logWeight := w.logWeight
	best := float32(math.Inf(-1))
	for k := range logWeight {
		if candidates[k].natural > 1.15*need {
			logWeight[k] -= unlikely
		}
		best = max(best, logWeight[k])
	}
	var rates, squares curve
	var total, slopes, slopeSquares float64
	at := min(w.level, 1-probeSize)
	for k := range candidates {
		if logWeight[k] <= best-ruledOut {
			continue
		}
		speed, weight, perWork := &candidates[k].speed, math.Exp(float64(logWeight[k]-best)), math.Exp(-float64(w.logWork[k]))
		for i, s := range speed {
			rates[i] += weight * s * perWork
			squares[i] += weight * s * s * perWork * perWork
		}
		high, low := speed.at(at+probeSize), speed.at(at-probeSize)
		slope := (high - low) / (high + low) / probeSize
		total, slopes, slopeSquares = total+weight, slopes+weight*slope, slopeSquares+weight*slope*slope
	}
	deviation := func(sum, squares float64) float64 { return math.Sqrt(max(squares/total-sum*sum/(total*total), 0)) }
	for i := range rates {
		w.rate[i] = rates[i] / total
		w.doubt[i] = math.Copysign(deviation(rates[i], squares[i]), (float64(i)-0.5)*knotGap-w.level)
	}
	w.slopeDoubt = deviation(slopes, slopeSquares)
}
