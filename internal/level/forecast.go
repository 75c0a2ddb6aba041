package level

import (
	"math"

	"splay/internal/lease"
)

// forecastError compares what the claims predicted with what the nodes then
// measured, ballast aside:
//
//	measured(t) = predicted(t − delay) + bias + surprise(t)
type forecastError struct {
	past    [200]prediction // a ring that covers the slowest sensors
	count   int
	seconds float64 // for which it has compared

	bias, surprise, smoothed float64
	// over and under are the largest recent surprises each way. Both are positive.
	over, under float64
}

// prediction is the draw beside the fixed one, and the summed peak of the accelerators that it is of.
type prediction struct{ age, watts, running float64 }

// predict records the draw that is predicted for the offer made at an age of the feeder.
func (e *forecastError) predict(age, watts float64, s *survey) {
	e.past[e.count%len(e.past)] = prediction{age, watts - s.fixed, s.running}
	e.count++
}

// compare takes the survey's measurement. The mean reading in it is a renewal old,
// and the mean prediction was for half a renewal after the offer's lead.
func (e *forecastError) compare(age, elapsed float64, s *survey) {
	if e.count == 0 {
		return
	}
	then := age - (s.mean(s.lead+s.sensing) + lease.Renewal*3/2).Seconds()
	i := e.count - 1
	for i > max(e.count-len(e.past), 0) && e.past[i%len(e.past)].age > then {
		i--
	}
	// Jobs and nodes that have gone since are no surprise, and nor are those that have come.
	p := &e.past[i%len(e.past)]
	miss := s.measured - s.burn - s.fixed - p.watts*s.running/max(p.running, 1)
	if s.running > p.running { // a job has started, and the readings may or may not show it yet
		return
	}
	e.seconds += elapsed
	e.bias += (miss - e.bias) * weight(elapsed, min(e.seconds/2, biasMemoryS))
	e.surprise = miss - e.bias
	fade := 1 - weight(elapsed, surpriseMemoryS)
	// Only jobs whose edges are not known can surprise again by more than chance.
	again := s.unforeseen + s.chance()
	e.smoothed += (e.surprise - e.smoothed) * weight(elapsed, staggerS)
	e.over, e.under = min(max(e.over*fade, e.smoothed), again), min(max(e.under*fade, -e.smoothed), again)
	// Jobs that began to compute together will end together, and those whose edges are not known will not say when.
	e.under = max(e.under, min(e.over, s.unforeseen)*together)
}

// chance returns three standard deviations of the draw of jobs that are out of step, at the most.
func (s *survey) chance() float64 { return 1.5 * math.Sqrt(s.squares) }
