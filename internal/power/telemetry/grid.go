package telemetry

import (
	"math"

	"splay/internal/base/site"
)

// This file has what a grid operator asks of a load besides its swing.

// The frequencies that a minute of samples, one every Interval, can show.
const (
	LowestHz  = 0.02
	HighestHz = 5
)

// stress is what a sample, or a second of an earlier leader's, asks of the grid.
type stress struct {
	steepest site.Watts // the greatest change of the draw in the second before
	// over is the draw over the cap, and debt is Sample.joules, both as parts of the cap.
	over, debt float64
}

// stressAfter returns the stress of a sample that follows a history.
func stressAfter(history []Sample, to *Sample) stress {
	var steepest site.Watts
	for i := len(history) - 1; i >= 0; i-- {
		from := &history[i]
		// Across a gap in the samples, as while nodes fall silent, one of its seconds had at least its share of the change.
		seconds := max(site.Watts(math.Ceil((to.At.Sub(from.At) - Interval/2).Seconds())), 1)
		if seconds > 1 && i < len(history)-1 {
			break
		}
		if alike(from.Nodes, to.Nodes) {
			steepest = max(steepest, max(to.Draw-from.Draw, from.Draw-to.Draw)/seconds)
		} else if to.nodePeak > 0 {
			rise, fall := to.Draw-peakOf(to.Nodes-from.Nodes, to.nodePeak)-from.Draw, from.Draw-peakOf(from.Nodes-to.Nodes, to.nodePeak)-to.Draw
			steepest = max(steepest, max(rise, fall)/seconds)
		}
	}
	if to.Cap == 0 {
		return stress{steepest: steepest}
	}
	return stress{steepest, max(float64(to.Draw-to.Unused-to.Cap), 0) / float64(to.Cap), to.joules / float64(to.Cap)}
}

// lastMinute yields the samples of the last SwingWindow, an earlier leader's included.
func (p *Picture) lastMinute(yield func(*Sample) bool) {
	if len(p.History) == 0 {
		return
	}
	last := p.History[len(p.History)-1].At
	for _, samples := range [][]Sample{p.History, p.earlier} {
		for i := len(samples) - 1; i >= 0 && last.Sub(samples[i].At) <= SwingWindow; i-- {
			if !yield(&samples[i]) {
				return
			}
		}
	}
}

// SteepestSecond returns the greatest change of the draw, up or down, within any one second of the
// last minute. The oldest of those seconds begin before the minute does, so the swing bounds what lies in it.
func (p *Picture) SteepestSecond() (steepest site.Watts) {
	for s := range p.lastMinute {
		steepest = max(steepest, s.stress.steepest)
	}
	return min(steepest, p.Swing)
}

// PeakDraw returns the highest draw of the last minute.
func (p *Picture) PeakDraw() (peak site.Watts) {
	for s := range p.lastMinute {
		peak = max(peak, s.Draw-s.Unused)
	}
	return peak
}

// SurgeUsed returns the most of a rating that the draw has used in the last minute:
//
//	max(draw − cap, E / duration) / ((ratio − 1) × cap)
//
// E is the energy drawn over the cap, less what has since been left unused under it.
func (p *Picture) SurgeUsed(rating site.Surge) (used float64) {
	if !rating.Rated() {
		return 0
	}
	for s := range p.lastMinute {
		used = max(used, max(s.stress.over, s.stress.debt/rating.Duration.Seconds())/(rating.Ratio-1))
	}
	return used
}

// BandAmplitude returns the amplitude of the strongest oscillation from lowHz to highHz. It takes a
// spectrum made with a Hann window, whose element i is at (i + 1) × stepHz. That window spreads a
// tone's power over neighbouring elements, which add up to 1.5 times it wherever the tone lies.
func BandAmplitude(spectrum []float64, stepHz, lowHz, highHz float64) float64 {
	element := func(hz float64) int { return min(max(int(math.Round(hz/stepHz))-1, 0), len(spectrum)-1) }
	strongest := 0.0
	for i := element(lowHz); i <= element(highHz); i++ {
		power := 0.0
		for _, amplitude := range spectrum[max(i-1, 0):min(i+2, len(spectrum))] {
			power += amplitude * amplitude
		}
		strongest = max(strongest, power)
	}
	return math.Sqrt(strongest / 1.5)
}
