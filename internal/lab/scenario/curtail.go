package scenario

import (
	"fmt"
	"math"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/power/curtail"
)

const maxRampS = float64(state.MaxRamp / time.Second)

// Course returns the course that a curtail event asks for, on a site clock that reads zero at time 0.
func (e *Event) Course(zero site.Time) curtail.Course {
	course := curtail.Course{Watts: site.Watts(e.CapW), By: zero.Add(Seconds(e.AtS)), Until: curtail.Forever, Down: Seconds(e.RampS), Up: Seconds(e.RampS)}
	if e.ForS > 0 {
		course.Until = course.By.Add(Seconds(e.ForS))
	}
	return course
}

// Order returns the operator's order for the curtail event that has a place in the list.
func (s *Scenario) Order(event int, zero site.Time) *state.Curtail {
	course := s.Events[event].Course(zero)
	interval := state.Interval{Watts: course.Watts, By: course.By, For: Seconds(s.Events[event].ForS)}
	return &state.Curtail{Intervals: []state.Interval{interval}, Ramp: course.Down, Key: fmt.Sprint("event-", event), Operator: true}
}

// Curtailed returns the lowest that the curtailments which have been ordered bring the draw between two instants, or +Inf.
func (s *Scenario) Curtailed(from, to time.Duration) float64 {
	lowest := math.Inf(1)
	for i := range s.Events {
		e := &s.Events[i]
		if e.Do != Curtail || to < e.Ordered() {
			continue
		}
		course := e.Course(0)
		if depth := course.Depth(site.Time(from), site.Time(to)); depth > 0 {
			lowest = min(lowest, float64(course.Line(site.Watts(s.Site.CapW), depth)))
		}
	}
	return lowest
}
