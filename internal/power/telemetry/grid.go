package telemetry

import (
	"math"
	"slices"
	"time"

	"splay/internal/base/site"
)

// This file has what a grid operator asks of a load besides its swing.

// The frequencies that a minute of samples, one every Interval, can show.
const (
	LowestHz  = 0.02
	HighestHz = 5
)

// lastMinute returns the samples of the last SwingWindow.
func (p *Picture) lastMinute() []Sample {
	first := slices.IndexFunc(p.History, func(s Sample) bool { return p.History[len(p.History)-1].At.Sub(s.At) <= SwingWindow })
	return p.History[max(first, 0):]
}

// SteepestSecond returns the greatest change of the draw, up or down, within any one second of the
// last minute. Unlike the swing it makes no exception while power returns, since the grid makes none.
func (p *Picture) SteepestSecond() (steepest site.Watts) {
	samples := p.lastMinute()
	for i := range samples {
		to := &samples[i]
		for j := i - 1; j >= 0 && to.At.Sub(samples[j].At) <= time.Second+Interval/2; j-- {
			if from := &samples[j]; alike(from.Nodes, to.Nodes) {
				steepest = max(steepest, to.Draw-from.Draw, from.Draw-to.Draw)
			}
		}
	}
	return steepest
}

// PeakDraw returns the highest draw of the last minute.
func (p *Picture) PeakDraw() (peak site.Watts) {
	for _, s := range p.lastMinute() {
		peak = max(peak, s.Draw)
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
	for _, s := range p.lastMinute() {
		if s.Cap != 0 {
			used = max(used, max(float64(s.Draw-s.Cap), s.joules/rating.Duration.Seconds())/((rating.Ratio-1)*float64(s.Cap)))
		}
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
