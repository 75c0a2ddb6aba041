package analyze

import (
	"iter"
	"math"
	"slices"

	"splay/internal/cli/smilog"
)

// Two loggers that are slower than a card's sensor never read the same value, so readsSensorOf cannot tell that they
// are on one node. What is left to go by is that each GPU keeps time with its namesake, and draws just as much.
// Two nodes of one job keep time too, and their cards agree as closely if they are held at one limit. Among many
// nodes some two always do. So where other logs have the same rhythm, the two must agree far better than with those,
// or else so well that only their noise parts them. Nothing tells two such logs from one node's, so the user must.

const (
	// sameLevel is how closely two loggers' typical readings of one card agree, as a part of the higher.
	sameLevel = 0.015
	// finestLevel is the least difference between such readings that means anything. Some logs have only whole watts.
	finestLevel = 0.001
	// rareChance is how unlikely it must be that two of a job's nodes agree as well as two sources do.
	rareChance = 0.001
	// noiseErrors is how many standard errors two loggers' typical readings of one card may be apart.
	noiseErrors = 4
	// wholeWatt is how far they may be apart with no noise at all, since some logs are rounded.
	wholeWatt = 1.0
)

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
	if f.difference(i, j) > sameLevel || sharesRounds(one, other) {
		return false
	}
	return (f.differOnlyByNoise(i, j) || f.standOut(i, j)) && f.keepTime(i, j)
}

// differOnlyByNoise reports whether no GPU's typical draws can be told from its namesake's.
func (f *twinFinder) differOnlyByNoise(i, j int) bool {
	for t, namesake := range f.namesakes(i, j) {
		if !t.sharesLevel(namesake, t.high, namesake.high) || !t.sharesLevel(namesake, t.low, namesake.low) {
			return false
		}
	}
	return true
}

// sharesLevel reports whether a typical draw of the track and one of another may be readings of the same draw.
func (t *track) sharesLevel(other *track, own, others float64) bool {
	noise := math.Hypot(t.standardError(own), other.standardError(others))
	return math.Abs(own-others) <= max(noiseErrors*noise, wholeWatt)
}

// standardError returns that of the track's high or low, which is a median of the readings that are nearer to it.
func (t *track) standardError(level float64) float64 {
	// For normal noise, the median deviation is 0.67 of the standard one, and a median is 1.25 times as unsure as a mean.
	const perMedianDeviation = 1.25 / 0.67
	var deviations []float64
	for _, sample := range t.busy {
		deviation := math.Abs(sample.Watts - level)
		if t.high == t.low || deviation <= (t.high-t.low)/2 {
			deviations = append(deviations, deviation)
		}
	}
	if len(deviations) == 0 {
		return 0
	}
	slices.Sort(deviations)
	return perMedianDeviation * median(deviations) / math.Sqrt(float64(len(deviations)))
}

// difference returns the most by which a GPU's typical draws differ from its namesake's, as a part of the higher draw.
func (f *twinFinder) difference(i, j int) (most float64) {
	for t, namesake := range f.namesakes(i, j) {
		most = max(most, math.Abs(t.high-namesake.high)/t.high, math.Abs(t.low-namesake.low)/t.high)
	}
	return most
}

// keepTime reports whether some of a source's GPUs swing, and each of those moves with its namesake.
func (f *twinFinder) keepTime(i, j int) (swings bool) {
	for t, namesake := range f.namesakes(i, j) {
		if t.high > t.low && !t.movesWith(namesake) {
			return false
		}
		swings = swings || t.high > t.low
	}
	return swings
}

// standOut reports whether two sources agree far better than the first does with any other that has its rhythm.
// If their difference is a part p of that other's, each card of a third node had a chance of about p to come as close.
func (f *twinFinder) standOut(i, j int) bool {
	one := f.sources[i]
	difference := max(f.difference(i, j), finestLevel)
	for k, third := range f.sources {
		if k == i || k == j || !one.hasGPUsOf(third) || !f.sharePeriod(i, k) {
			continue
		}
		chance := float64(len(f.sources)) * math.Pow(difference/f.difference(i, k), float64(len(one.GPUs)))
		if chance > rareChance {
			return false
		}
	}
	return true
}

// sharePeriod reports whether two sources may be of one job. Slow readings often hide that its nodes keep time exactly.
func (f *twinFinder) sharePeriod(i, j int) bool {
	for t, namesake := range f.namesakes(i, j) {
		if t.beat != nil && namesake.beat != nil && t.beat.near(t.beat.period, namesake.beat.period) || t.movesWith(namesake) {
			return true
		}
	}
	return false
}

// namesakes yields the track of each GPU of one source, with that of the GPU which has its name in another.
func (f *twinFinder) namesakes(i, j int) iter.Seq2[*track, *track] {
	return func(yield func(own, namesake *track) bool) {
		others := f.tracksOf(j)
		for k, t := range f.tracksOf(i) {
			if !yield(t, others[f.sources[j].find(f.sources[i].GPUs[k])]) {
				return
			}
		}
	}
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
