package agent

import (
	"splay/internal/base/device"
	"splay/internal/base/mono"
	"splay/internal/base/site"
)

// A sensor with no noise reads the same when it is frozen as when its job hangs. The accelerator's count of its energy tells the two
// apart: it rises as that reading says only if the sensor is sound. A count that stands still, or that there is none of, proves nothing.

const (
	// leastCounted is the shortest time over which a count is compared with a reading.
	leastCounted = 8 * device.CounterAge
	// countSlack is the part by which the two may differ, beside the sensor's stated error and the count's age.
	countSlack = 0.05
)

// steadyCount compares an accelerator's count with a reading that does not change.
type steadyCount struct {
	// The count was millijoules at since, when the reading had last changed at changed.
	since, changed mono.Time
	millijoules    int64
	// agrees says that the count has risen since, and by no more than the reading explains.
	agrees bool
}

// checkSteadyReading follows the first accelerator of a task that makes its job's last check, on a node whose sensors have no noise.
func (a *Agent) checkSteadyReading(now mono.Time, t *task) {
	if a.hw.SensorNoise != 0 || a.counters == nil || !t.checks() {
		return
	}
	for slot := range (t.Slots & -t.Slots).All {
		t.lull.count.take(now, t.lull.moved, a.counters.Millijoules(slot), a.sensors.cards.Watts(slot), &a.hw)
	}
}

// take takes a count, or 0, beside a reading that last changed at some instant.
func (c *steadyCount) take(now, changed mono.Time, millijoules int64, watts float64, hw *site.Hardware) {
	if changed != c.changed || c.millijoules == 0 {
		*c = steadyCount{since: now, changed: changed, millijoules: millijoules}
	}
	elapsed := now.Sub(c.since)
	joules := float64(millijoules-c.millijoules) / 1000
	most := watts * (1 + countSlack + hw.SensorError) * (elapsed + device.CounterAge).Seconds()
	c.agrees = elapsed >= leastCounted && joules > 0 && joules <= most
}
