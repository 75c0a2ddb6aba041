package rhythm

import (
	"math"
	"time"

	"splay/internal/base/site"
)

// Computed is the time that a task has spent computing under each limit.
// It says nothing of speed, so it can be costed again as the speed curve is learnt.
type Computed struct {
	effort  effort
	Seconds float64
}

// Record adds a time for which the task has computed under a limit.
func (e *Estimator) Record(c *Computed, limit site.Watts, seconds float64) {
	c.effort.add(min(float64(limit)/float64(e.hw.Peak), e.need()), seconds)
	c.Seconds += seconds
}

// Cost returns how much sooner the task would have done that work with no limit.
func (e *Estimator) Cost(c *Computed) time.Duration {
	rate := &e.witness().work.rate
	return duration(max(c.Seconds-c.effort.dot(rate)/rate.at(e.need()), 0))
}

// CostDoubt returns the standard deviation of Cost over the curves that the task's phases still allow. Most of it is in
// the speed with no limit, which a task that has always been held down has never shown.
func (e *Estimator) CostDoubt(c *Computed) time.Duration {
	w := &e.witness().work
	full := w.rate.at(e.need())
	work := c.effort.dot(&w.rate)
	// A steeper curve is slower under the limits that it has had and faster above them, and doubt has those signs.
	return duration(math.Abs(c.effort.dot(&w.doubt)/full - work*w.doubt.at(e.need())/(full*full)))
}
