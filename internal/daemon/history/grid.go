package history

import (
	"cmp"
	"math"
	"slices"

	"splay/internal/base/site"
	"splay/internal/power/corridor"
	"splay/internal/power/telemetry"
)

// window has the latest samples of the site's draw, from which the grid's measures are taken.
type window struct {
	samples []reading
	// worst has each measure's worst since the last whole second, which is all that is recorded of it.
	worst  map[measure]reading
	second millis
}

// measure is a limit without its watts.
type measure struct {
	corridor.Limit
	prefix string
}

func (w *window) add(sample reading) {
	if n := len(w.samples); n > 0 && sample.at < w.samples[n-1].at { // the clock has been set back
		w.samples = nil
	}
	w.samples = append(w.after(sample.at-millisOf(corridor.LongestWindow)-second), sample)
}

func (w *window) after(at millis) []reading {
	first, _ := slices.BinarySearchFunc(w.samples, at+1, func(r reading, at millis) int { return cmp.Compare(r.at, at) })
	return w.samples[first:]
}

// judgeGrid takes each swing in the window that ends with the latest sample, and once a second each amplitude.
func (r *Recorder) judgeGrid(sample *Sample) {
	w := &r.window
	latest := w.samples[len(w.samples)-1]
	due := latest.at/second != w.second
	w.second = latest.at / second
	if w.worst == nil {
		w.worst = map[measure]reading{}
	}
	judge := func(prefix string, limit corridor.Limit) {
		var least, most site.Watts
		known := !limit.Banded()
		if known {
			least, most = w.swing(limit, sample.NodePeak)
		} else if due {
			least, most, known = w.amplitude(limit, sample.NodePeak)
		}
		if !known {
			return
		}
		key := measure{limit, prefix}
		key.Watts = 0
		worst := w.worst[key]
		most = max(most, worst.value+worst.unheard)
		if worst.at == 0 || (figure{least, limit.Watts}).compare(worst.figure()) > 0 {
			worst.value, worst.limit = least, limit.Watts
		}
		worst.at, worst.unheard, worst.silent = latest.at, max(most-worst.value, 0), max(worst.silent, latest.silent)
		w.worst[key] = worst
	}
	// The swing in a minute is recorded whether or not it has a budget.
	if plain := (corridor.Limit{Window: telemetry.SwingWindow}); !slices.ContainsFunc(sample.Limits, plain.SameMeasure) {
		judge("", plain)
	}
	for _, limit := range sample.Limits {
		judge("", limit)
	}
	for _, limit := range sample.Alerts {
		judge(alertPrefix, limit)
	}
	if due {
		r.writeGrid()
	}
}

func (r *Recorder) writeGrid() {
	for key, worst := range r.window.worst {
		s := r.binder.seriesOf(key.prefix + gridSeries(key.Limit))
		worst.span = s.since(worst.at, slowPatience)
		r.binder.write(s, worst)
	}
	clear(r.window.worst)
}

// swing returns the least and the most that the highest draw less the lowest can have been in the latest window, apart from its gaps.
// The two are the same while every node is heard.
//
// A node that falls silent has not stopped drawing. So for the least, each sample is brought to the nodes that the latest covers: those that
// only one of the two has may have drawn anything up to their peak, and so may accelerators that only one could read.
// For the most, every silent node draws nothing or its peak, whichever is worse.
func (w *window) swing(limit corridor.Limit, nodePeak site.Watts) (least, most site.Watts) {
	latest := &w.samples[len(w.samples)-1]
	var surelyReached, mayReach site.Watts
	surelyFell, mayFall := site.Watts(math.MaxInt64), site.Watts(math.MaxInt64)
	samples := w.after(latest.at - millisOf(limit.Window-corridor.Interval/2))
	for i := range samples {
		s := &samples[i]
		draw, others, unread := s.value+s.unused, site.Watts(s.nodes-latest.nodes)*nodePeak, latest.unheard-s.unheard
		surelyReached, surelyFell = max(surelyReached, draw-max(others, unread, 0)), min(surelyFell, draw+max(-others, -unread, 0))
		mayReach, mayFall = max(mayReach, draw+s.unheard), min(mayFall, draw)
	}
	return surelyReached - surelyFell, mayReach - mayFall
}

// amplitude is swing for a band. It is not known of a window that has a gap. Nodes that came or went can
// account for no more of it than their peaks times the limit's gain, and silent ones can hide no more than that.
func (w *window) amplitude(limit corridor.Limit, nodePeak site.Watts) (least, most site.Watts, known bool) {
	latest := &w.samples[len(w.samples)-1]
	within := w.after(latest.at - millisOf(limit.Window) - samplePatience)
	samples := make([]corridor.Sample, 0, len(within))
	fewest, mostNodes, unheard := latest.nodes, latest.nodes, site.Watts(0)
	leastUnheard := latest.unheard
	for i := range within {
		s := &within[i]
		if s.span == 0 {
			samples = samples[:0]
		}
		samples = append(samples, corridor.Sample{At: s.at.time(), Draw: s.value + s.unused})
		fewest, mostNodes, unheard = min(fewest, s.nodes), max(mostNodes, s.nodes), max(unheard, s.unheard)
		leastUnheard = min(leastUnheard, s.unheard)
	}
	draws := corridor.Resample(samples)
	if len(draws) < limit.Samples() {
		return 0, 0, false
	}
	heard := limit.Measures(draws[len(draws)-limit.Samples():])[0]
	cameOrWent := max(site.Watts(mostNodes-fewest)*nodePeak, unheard-leastUnheard)
	least = site.Watts(max(heard-limit.Gain()*float64(cameOrWent), 0))
	return least, site.Watts(heard + limit.Gain()*float64(unheard)), true
}
