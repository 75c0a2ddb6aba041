package rhythm

import "math"

// limitDepth covers a second of averaging and a second of lag at the usual
// rate of changes. Beyond it the oldest are forgotten.
const limitDepth = 32

// setting is a limit, and when it took effect.
type setting struct {
	from      float64
	watts     float32
	onPurpose bool
}

// limits is the task's recent and coming limits, oldest first. It is never
// empty, and its oldest reaches back for ever.
type limits struct {
	ring        [limitDepth]setting
	first, size uint8
}

func (l *limits) at(i uint8) *setting { return &l.ring[(l.first+i)%limitDepth] }

func (l *limits) last() *setting { return l.at(l.size - 1) }

// add appends s, which replaces any setting that would have followed it.
func (l *limits) add(s setting) {
	for l.size > 0 && l.last().from >= s.from {
		l.size--
	}
	if l.size > 0 && l.last().watts == s.watts && l.last().onPurpose == s.onPurpose {
		return
	}
	if l.size == limitDepth {
		l.first, l.size = (l.first+1)%limitDepth, l.size-1
	}
	l.size++
	*l.last() = s
}

// forget drops the settings that were over by t.
func (l *limits) forget(t float64) {
	for l.size > 1 && l.at(1).from <= t {
		l.first, l.size = (l.first+1)%limitDepth, l.size-1
	}
}

// inForce returns the setting in force at t.
func (l *limits) inForce(t float64) *setting {
	i := l.size - 1
	for i > 0 && l.at(i).from > t {
		i--
	}
	return l.at(i)
}

// bounds returns the lowest and the highest limit in force between two instants.
func (l *limits) bounds(from, to float64) (lowest, highest float64) {
	lowest = math.Inf(1)
	for i := range l.size {
		if begin, end := l.span(i, from, to); end >= begin {
			watts := float64(l.at(i).watts)
			lowest, highest = min(lowest, watts), max(highest, watts)
		}
	}
	return lowest, highest
}

// span returns the part of [from, to] in which the i-th setting is in force.
// It is empty if end ≤ begin.
func (l *limits) span(i uint8, from, to float64) (begin, end float64) {
	begin, end = from, to
	if i > 0 && l.at(i).from > begin {
		begin = l.at(i).from
	}
	if i+1 < l.size && l.at(i+1).from < end {
		end = l.at(i + 1).from
	}
	return begin, end
}
