package curtail

import (
	"math"
	"testing"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
)

const second = site.Time(time.Second)

func TestACourseFallsHoldsAndRises(t *testing.T) {
	whole := Course{By: 100 * second, Until: 200 * second, Down: 50 * time.Second, Up: 100 * time.Second}
	turned, step, never := whole, Course{By: whole.By, Until: whole.Until}, whole
	turned.Until, never.Until = 75*second, 40*second
	for _, c := range []struct {
		course   Course
		from, to site.Time
		depth    float64
	}{
		{whole, 50, 50, 0}, {whole, 75, 75, 0.5}, {whole, 100, 100, 1}, {whole, 250, 260, 0.5}, {whole, 300, 300, 0}, {whole, 0, 400, 1}, {whole, 40, 60, 0.2},
		{turned, 100, 100, 0.25}, {turned, 0, 400, 0.5}, {never, 0, 400, 0}, {step, 99, 99, 0}, {step, 100, 100, 1}, {step, 200, 200, 0},
	} {
		if got := c.course.Depth(c.from*second, c.to*second); math.Abs(got-c.depth) > 1e-6 {
			t.Errorf("%+v has the depth %v", c, got)
		}
	}
	if whole.Over(0) || whole.Over(299*second) || !whole.Over(300*second) || !never.Over(40*second) {
		t.Error("a course is over at the wrong time")
	}
}

func TestTheSiteClockStaysWithinANodesBounds(t *testing.T) {
	reading := Reading{Site: 1000 * second, Answered: mono.Time(200 * time.Millisecond)}
	for _, rate := range []float64{0.9961, 1, 1.0039} {
		for _, read := range []time.Duration{0, 200 * time.Millisecond} {
			truth := reading.Site.Add(time.Duration(rate * float64(24*time.Hour-read)))
			if earliest, latest := reading.Bounds(mono.Time(24 * time.Hour)); truth < earliest || truth > latest {
				t.Errorf("at a rate of %v it is %v, outside %v to %v", rate, truth, earliest, latest)
			}
		}
	}
}
