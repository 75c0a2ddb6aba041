package rhythm

import "math"

// guess is a predicted instant and its variance.
type guess struct{ at, variance float64 }

// remaining returns the mean and deviation of what is left of something that
// was expected to have left more to go, give or take deviation, and is not over.
// Near zero it follows a truncated normal; well overdue, it expects half as long again.
func remaining(left, deviation float64) (float64, float64) {
	switch z := left / deviation; {
	case z >= 2:
		return left, deviation
	case z >= -1:
		return deviation * (0.8 + z*(0.383+z*0.108)), deviation * (0.62 + 0.19*z)
	case z >= -2.5:
		return deviation * 0.525, deviation * 0.43
	default:
		more := 0.525*deviation + (-left-2.5*deviation)/2
		return more, more * 0.82
	}
}

// predictEnd predicts the end of a compute phase that had not ended by denied. Its
// limit is to be limit from horizon on, or once all that have been set have acted.
func (c *cycle) predictEnd(denied, horizon, limit float64) guess {
	w, x := &c.work, c.task.pace(limit)
	rate, left := w.rate.at(x), 1-c.done.dot(&w.rate)
	whole := c.done
	whole.add(x, max(left, 1e-6)/rate)
	deviation := math.Sqrt(w.error(whole.meanLimit(), whole.dot(&w.doubt)) + w.jitter.variance + c.blur*rate*rate)

	if denied > c.sure {
		_, spent := c.spend(c.sure, denied, math.Inf(1))
		left -= spent
	}
	left, deviation = remaining(left, deviation)
	at, spent := c.spend(denied, max(horizon, c.task.limits.last().from), left)
	return guess{at + (left-spent)/rate, deviation * deviation / (rate * rate)}
}

// spend runs through the recorded limits from one instant to another, or until
// that part of a phase is done. It returns when it stopped and the part done by then.
func (c *cycle) spend(from, to, part float64) (at, spent float64) {
	limits := &c.task.limits
	for i := range limits.size {
		begin, end := limits.span(i, from, to)
		if end <= begin {
			continue
		}
		rate := c.work.rate.at(c.task.pace(float64(limits.at(i).watts)))
		if spent+rate*(end-begin) >= part {
			return begin + (part-spent)/rate, part
		}
		spent += rate * (end - begin)
	}
	return to, spent
}

// predictCompute predicts the end of a compute phase that has yet to start.
func (c *cycle) predictCompute(start guess, limit float64) guess {
	w, x := &c.work, c.task.pace(limit)
	length := 1 / w.rate.at(x)
	variance := w.error(x, w.doubt.at(x)*length) + w.jitter.variance
	return guess{start.at + length, start.variance + variance*length*length}
}

// predictStart predicts, at t, the end of a quiet phase that had not ended by denied.
// If it has outlasted every known length, it is adrift: the start is kept out of
// reach, so that no watts wait for it, and only a reading can find it.
func (c *cycle) predictStart(t, denied float64) (start guess, adrift bool) {
	for _, l := range [...]*length{c.rests.expected(0), &c.rests.long} {
		deviation := math.Sqrt(c.rests.variance(l) + c.blur)
		if left := c.since + c.waited + l.mean - denied; l.samples > 0 && left > -4*deviation-0.02 {
			left, deviation = remaining(left, deviation)
			return guess{denied + left, deviation * deviation}, false
		}
	}
	const reach = 1.5 // seconds
	return guess{t + reach, reach * reach / 36}, true
}

// nextEdge predicts the end of the phase, whichever it is.
func (c *cycle) nextEdge(t float64) (edge guess, adrift bool) {
	if c.phase == quiet {
		return c.predictStart(t, c.sure)
	}
	return c.predictEnd(c.sure, t, float64(c.task.limits.last().watts)), false
}
