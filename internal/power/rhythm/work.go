package rhythm

import (
	"cmp"
	"math"
)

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
// A scalar Kalman filter follows each work_k. The job's jitter is not known at first, so
// with S_k the sum of that filter's squared errors over n phases, as far as jitter makes them,
//
//	weight_k ∝ prior_k × (priorPhases × priorJitter² + S_k)^(−(priorPhases + n) / 2)
//
// A steady job thus shows its curve in a few phases, and misread ones weaken all the evidence.
// Predictions use the weighted mean, which is concave because every candidate is.
type workload struct {
	// rate is the part of a phase that is done in a second. doubt is its deviation
	// over the candidates, negative under level: a curve that is steeper than
	// thought is slower below and faster above.
	rate, doubt curve
	level       float64 // the x at which the work was measured
	view        view
	slope       slope // in that view

	logWork, squares [candidateCount]float32
	phases           float64 // n
	variance         float64 // of each log work
	jitter           jitter
	samples          int
	strayed          bool // the last phase did not fit
}

// slope is the part of its speed that a job gains for a unit of x, over the candidates.
type slope struct{ mean, variance float64 }

func newWorkload() workload {
	w := workload{jitter: newJitter(), level: 1}
	w.average(view{})
	return w
}

// aim returns the x at which the slope is taken.
func (w *workload) aim() float64 { return cmp.Or(w.view.aim, w.level) }

// error returns the relative variance, jitter aside, of the work in a phase that
// runs at a mean x, and in which doubt adds up to so much.
func (w *workload) error(x, doubt float64) float64 {
	return w.variance + doubt*doubt + w.novelty(x)
}

func (w *workload) novelty(x float64) float64 { return misfit * misfit * (x - w.level) * (x - w.level) }

// learn takes the effort of a whole phase, whose length has that relative variance,
// and reports whether it fitted. One stray phase is ignored; a second starts afresh.
// A phase whose edges were faint says nothing of the curve.
func (w *workload) learn(e *effort, variance float64, faint bool, a appetite) bool {
	x := e.meanLimit()
	miss, explained := math.Log(e.dot(&w.rate)), w.error(x, e.dot(&w.doubt))+variance
	fits := w.samples > 0 && math.Abs(miss) <= tolerance(math.Sqrt(explained+w.jitter.variance), 1, w.samples)
	if !fits && w.samples > 1 && !w.strayed {
		w.strayed = true
		return false
	}
	gain, weight, total := 1.0, 0.0, 1.0
	if fits {
		// The work was measured through the same jitter, so its variance follows.
		before := w.jitter.variance + variance
		w.jitter.learn(miss, explained)
		w.variance *= (w.jitter.variance + variance) / before
		prior := w.variance + w.novelty(x) + wander*wander*w.jitter.variance
		total = prior + w.jitter.variance + variance
		// A change of x that is within its own error would only make the curve look flat.
		moved := (x - w.level) * (x - w.level)
		gain, weight = prior/total, moved/(moved+limitError*limitError)
		w.samples++
	} else {
		w.samples = 1
	}
	keep := 1 - weight/curveMemory
	tells, usual := fits && !faint, miss*miss
	for k := range candidates {
		miss := math.Log(e.dot(&candidates[k].speed)) - float64(w.logWork[k])
		if w.logWork[k] += float32(gain * miss); tells {
			w.squares[k] = float32(keep*float64(w.squares[k]) + w.jitter.variance*min((usual+weight*(miss*miss-usual))/total, mostSquare))
		}
	}
	if tells {
		w.phases = keep*w.phases + 1
	}
	w.variance, w.level, w.strayed = gain*(w.jitter.variance+variance), w.level+gain*(x-w.level), false
	w.average(view{a, w.view.aim})
	return fits
}

// average works out what the candidates say together.
func (w *workload) average(v view) {
	w.view = v
	var logWeight [candidateCount]float64
	best := math.Inf(-1)
	for k, squares := range w.squares {
		logWeight[k] = -(priorPhases+w.phases)/2*math.Log(priorPhases*priorJitter*priorJitter+float64(squares)) - v.appetite.doubt(candidates[k].natural)
		best = max(best, logWeight[k])
	}
	var rates, squares curve
	var total, slopes, slopeSquares float64
	at := min(w.aim(), 1-probeSize)
	above, below := basisAt(at+probeSize), basisAt(at-probeSize)
	for k := range candidates {
		if logWeight[k] <= best-ruledOut {
			continue
		}
		speed, weight, perWork := &candidates[k].speed, math.Exp(logWeight[k]-best), math.Exp(-float64(w.logWork[k]))
		for i, s := range speed {
			rates[i] += weight * s * perWork
			squares[i] += weight * s * s * perWork * perWork
		}
		high, low := speed.on(above), speed.on(below)
		slope := (high - low) / (high + low) / probeSize
		total, slopes, slopeSquares = total+weight, slopes+weight*slope, slopeSquares+weight*slope*slope
	}
	deviation := func(sum, squares float64) float64 { return math.Sqrt(max(squares/total-sum*sum/(total*total), 0)) }
	for i := range rates {
		w.rate[i] = rates[i] / total
		w.doubt[i] = math.Copysign(deviation(rates[i], squares[i]), (float64(i)-0.5)*knotGap-w.level)
	}
	w.slope = slope{slopes / total, slopeSquares/total - slopes*slopes/(total*total)}
}
