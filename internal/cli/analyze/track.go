package analyze

import (
	"math"
	"slices"
	"sort"
	"time"

	"gonum.org/v1/gonum/stat"

	"splay/internal/cli/smilog"
)

// track is one GPU's readings while it was at work, and what they show.
type track struct {
	name, node string
	identity   string          // only in a workload
	all, busy  []smilog.Sample // busy leaves out the idle time at both ends
	high, low  float64         // the typical draw in each phase
	worked     time.Duration   // the span of busy
	beat       *beat           // nil if there is no steady rhythm
}

func newTrack(gpu smilog.GPU) *track {
	t := &track{name: gpu.Name, node: gpu.Node, all: updates(gpu.Samples)}
	t.busy = trimIdle(t.all)
	t.worked = span(t.busy)
	watts := sortedWatts(t.busy)
	t.high, t.low = median(watts), median(watts)
	bottom, top, wide := extent(watts)
	if !wide {
		return t
	}
	// The search begins a little early, so that it sees the first rise.
	searched := t.all[firstFrom(t.all, t.busy[0].At-slowestRise) : firstFrom(t.all, t.busy[len(t.busy)-1].At)+1]
	if t.beat = findBeat(searched, bottom, top); t.beat != nil {
		t.high, t.low = t.beat.levels(searched)
	} else {
		split, _ := slices.BinarySearch(watts, (bottom+top)/2)
		t.high, t.low = median(watts[split:]), median(watts[:split])
	}
	return t
}

// updates drops the readings that only repeat a sensor which has not been
// refreshed: it changes about ten times a second, however often it is asked.
func updates(samples []smilog.Sample) []smilog.Sample {
	kept := samples[:1:1]
	for _, s := range samples[1:] {
		if last := kept[len(kept)-1]; s.Watts != last.Watts || s.At-last.At > sensorRefresh {
			kept = append(kept, s)
		}
	}
	return kept
}

// trimIdle cuts the samples to the time from the first to the last that is in the
// upper half of their range. A job starts and stops in steps, so this is done
// again on what is left, unless that would cut most of it.
func trimIdle(samples []smilog.Sample) []smilog.Sample {
	for step := range idleSteps {
		bottom, top, ok := extent(sortedWatts(samples))
		if !ok {
			break
		}
		from, to := 0, len(samples)
		for samples[from].Watts < (bottom+top)/2 {
			from++
		}
		for samples[to-1].Watts < (bottom+top)/2 {
			to--
		}
		if step > 0 && 2*(to-from) < len(samples) {
			break
		}
		samples = samples[from:to]
	}
	return samples
}

func sortedWatts(samples []smilog.Sample) []float64 {
	watts := make([]float64, len(samples))
	for i, s := range samples {
		watts[i] = s.Watts
	}
	slices.Sort(watts)
	return watts
}

// extent returns the range of sorted watts without its outliers, and whether it is wide enough to be a swing.
func extent(sorted []float64) (bottom, top float64, wide bool) {
	outliers := int(math.Ceil(outlierShare * float64(len(sorted)-1)))
	bottom, top = sorted[outliers], sorted[len(sorted)-1-outliers]
	return bottom, top, top-bottom >= leastSwing*top
}

func median[T any](sorted []T) T { return sorted[len(sorted)/2] }

// unbroken divides samples where the logging stopped for a while.
func unbroken(samples []smilog.Sample) (runs [][]smilog.Sample) {
	longest, from := max(leastBreak, breakReadings*smilog.Gap(samples)), 0
	for i := 1; i <= len(samples); i++ {
		if i == len(samples) || samples[i].At-samples[i-1].At > longest {
			runs, from = append(runs, samples[from:i]), i
		}
	}
	return runs
}

// span is how long the samples last, without the breaks in them.
func span(samples []smilog.Sample) (total time.Duration) {
	for _, run := range unbroken(samples) {
		total += run[len(run)-1].At - run[0].At
	}
	return total
}

// movesWith reports whether two GPUs rise and fall together, as those of one job do.
func (t *track) movesWith(other *track) bool {
	if t.beat != nil && other.beat != nil {
		return t.beat.startsWith(other.beat)
	}
	from, until := max(t.busy[0].At, other.busy[0].At), min(t.busy[len(t.busy)-1].At, other.busy[len(other.busy)-1].At)
	if until <= from || t.high == t.low || other.high == other.low || 2*(until-from) < max(t.worked, other.worked) {
		return false
	}
	var own, others [mostLooks]float64
	for i := range own {
		at := from + (until-from)/mostLooks*time.Duration(i)
		own[i], others[i] = t.busy[firstFrom(t.busy, at)].Watts, other.busy[firstFrom(other.busy, at)].Watts
	}
	return stat.Correlation(own[:], others[:], nil) >= leastCorrelation
}

// firstFrom returns the index of the first sample from at on.
func firstFrom(samples []smilog.Sample, at time.Duration) int {
	return sort.Search(len(samples), func(i int) bool { return samples[i].At >= at })
}
