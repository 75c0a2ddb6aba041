package analyze

import (
	"math"
	"slices"

	"splay/internal/cli/smilog"
)

// Two loggers that are slower than a card's sensor never read the same value, so readsSensorOf cannot tell that they
// are on one node. What is left to go by is that each GPU keeps time with its namesake, and draws just as much.
// Two nodes of one job keep time too, but their cards seldom all agree so closely.

// sameLevel is how closely two loggers' typical readings of one card agree, as a part of the higher.
const sameLevel = 0.015

// twinFinder finds the sources that may be second loggers of a node. It examines each source at most once.
type twinFinder struct {
	sources []Source
	tracks  map[int][]*track
}

// twins reports whether two sources may be slow loggers of the same cards.
func (f *twinFinder) twins(i, j int) bool {
	one, other := f.sources[i], f.sources[j]
	if min(one.gap(), other.gap()) < 2*sensorRefresh || !one.hasGPUsOf(other) || one.hasOtherCardsThan(other) {
		return false
	}
	own, others := f.tracksOf(i), f.tracksOf(j)
	swings := false
	for k, t := range own {
		namesake := others[other.find(one.GPUs[k])]
		if math.Abs(t.high-namesake.high) > sameLevel*t.high || math.Abs(t.low-namesake.low) > sameLevel*t.high {
			return false
		}
		if t.high > t.low && !t.movesWith(namesake) {
			return false
		}
		swings = swings || t.high > t.low
	}
	return swings && !sharesRounds(one, other)
}

// sharesRounds reports whether two sources were read at the very same instants, as one collector's are and two loggers' are not.
func sharesRounds(one, other Source) bool {
	return slices.EqualFunc(one.GPUs[0].Samples, other.GPUs[0].Samples, func(a, b smilog.Sample) bool { return a.At == b.At })
}

func (f *twinFinder) tracksOf(i int) []*track {
	if f.tracks[i] == nil {
		for _, gpu := range f.sources[i].GPUs {
			f.tracks[i] = append(f.tracks[i], newTrack(gpu))
		}
	}
	return f.tracks[i]
}
