package calibrate

import (
	"math"
	"slices"
	"time"

	"splay/internal/base/device"
)

// dipPart is the part of its level under which a settled reading shows that the load paused.
const dipPart = 0.7

type sample struct {
	device.Reading
	at time.Duration
	// fresh says that it differs from the one before, so that the sensor has just been refreshed.
	fresh bool
}

// response is one card's readings through one step.
type response struct {
	// The write blocked for so long, and returned then.
	blocked, returned time.Duration
	samples           []sample
	settled           []sample // the last of them
}

func (r *response) add(at time.Duration, reading device.Reading) {
	if !math.IsNaN(reading.Watts) {
		r.samples = append(r.samples, sample{reading, at, len(r.samples) > 0 && r.samples[len(r.samples)-1].Watts != reading.Watts})
	}
}

func (r *response) settle(from time.Duration) {
	if i := slices.IndexFunc(r.samples, func(s sample) bool { return s.at >= from }); i >= 0 {
		r.settled = r.samples[i:]
	}
}

// level returns the median of the settled watts.
func (r *response) level() float64 {
	watts := make([]float64, len(r.settled))
	for i, s := range r.settled {
		watts[i] = s.Watts
	}
	return median(watts)
}

func (r *response) steady() bool {
	lowest := dipPart * r.level()
	return !slices.ContainsFunc(r.settled, func(s sample) bool { return s.Watts < lowest })
}

// crossing finds when the readings had come a part of the way from one level to
// the settled one. That was after the refresh at before, and by the one at by,
// both counted from the return of the write.
func (r *response) crossing(from, part float64) (before, by time.Duration) {
	level := r.level()
	for _, s := range r.samples {
		if by = s.at - r.returned; by < 0 {
			continue
		}
		if (s.Watts-from)/(level-from) >= part {
			break
		}
		if s.fresh {
			before = by
		}
	}
	return before, by
}

// short reports whether a reading taken later than within, counted from the return
// of the write, has not come most of the way from one level to another.
func (r *response) short(from, to float64, within time.Duration) bool {
	const most = 0.75
	return slices.ContainsFunc(r.samples, func(s sample) bool { return s.at-r.returned > within && (s.Watts-from)/(to-from) < most })
}

func median[T float64 | time.Duration](values []T) T {
	if len(values) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(values))[len(values)/2]
}

func near(a, b, within float64) bool { return math.Abs(a-b) <= within }
