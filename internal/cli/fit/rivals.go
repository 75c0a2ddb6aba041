package fit

import (
	"math"
	"slices"

	"splay/internal/cli/analyze"
	"splay/internal/lab/scenario"
)

// rivals returns the sites that the logs allow, and that may suit a fixed limit better than the hopeful one. That
// is hopeful for splay, so by itself it would understate the rival.
//
// A trial shows a loss of speed, and not how much of it is the cards' doing. Even cards that use all of their overshoot leave
// the most to the curve, which favours limits above the trial's, and the untimed jobs. Needy ones favour limits beneath it.
func (f *Facts) rivals(jobs []analyze.Profile, gpus int, periods []float64) (sites []*scenario.Scenario) {
	ends := []end{hopeful}
	if len(f.Trials) > 0 {
		even, needy := hopeful, hopeful
		even.triedSpread = 0
		needy.triedSpread, needy.rough = cautious.spread, true
		ends = []end{even, needy}
		sites = append(sites, f.build(even, jobs, gpus, periods), f.build(needy, jobs, gpus, periods))
	}
	if len(f.LowerPeaksW) > 0 {
		for _, e := range ends {
			sites = append(sites, f.byRating(f.build(e, jobs, gpus, periods)))
		}
	}
	return sites
}

// byRating changes a site so that one limit on it does what the same part of each card's own peak would.
//
// Each job is taken to be on the smallest kind of card that could draw its watts. All cards then become
// one of their mean peak, of which each job draws the part that it drew of its own.
func (f *Facts) byRating(s *scenario.Scenario) *scenario.Scenario {
	peaks := slices.Sorted(slices.Values(f.LowerPeaksW))
	peakOf := func(g *scenario.Group) float64 {
		at, _ := slices.BinarySearch(peaks, g.ComputeW/overRead)
		if at == len(peaks) {
			return f.PeakW
		}
		return peaks[at]
	}
	var ratedW, gpus float64
	for _, g := range s.Groups {
		ratedW += float64(g.Accelerators) * peakOf(&g)
		gpus += float64(g.Accelerators)
	}
	meanW := math.Round(ratedW / gpus)
	for i := range s.Groups {
		g := &s.Groups[i]
		scale := meanW / peakOf(g)
		g.ComputeW, g.ExchangeW = min(scale*g.ComputeW, meanW), min(scale*g.ExchangeW, meanW)
	}
	a := &s.Accelerator
	a.PeakW, a.FloorW = meanW, math.Ceil(a.FloorW*meanW/f.PeakW)
	a.IdleW = min(a.IdleW, a.FloorW)
	return s
}
