package scatter

import (
	"cmp"
	"math"
	"math/cmplx"
	"slices"
	"time"

	"gonum.org/v1/gonum/dsp/fourier"
	"gonum.org/v1/gonum/dsp/window"
	"gonum.org/v1/gonum/floats"
	"gonum.org/v1/gonum/stat"

	"splay/internal/base/site"
)

const (
	sampleInterval = 100 * time.Millisecond
	samples        = 600
	leastSamples   = 100
)

// trace is the site's draw over the last minute, on an even grid.
type trace struct {
	watts []float64
	last  int64 // the place on the grid of the last
}

// add takes a sample. A gap is bridged by a line, and a late sample is dropped.
func (t *trace) add(at site.Time, watts float64) {
	place := int64(math.Round(float64(at) / float64(sampleInterval)))
	gap := place - t.last
	if len(t.watts) == 0 || gap > leastSamples || gap < -samples {
		t.watts, t.last = append(t.watts[:0], watts), place
		return
	}
	from := t.watts[len(t.watts)-1]
	for i := range gap {
		t.watts = append(t.watts, from+(watts-from)*float64(i+1)/float64(gap))
	}
	t.watts, t.last = t.watts[max(len(t.watts)-samples, 0):], max(place, t.last)
}

// swing returns the highest draw less the lowest, over so long.
func (t *trace) swing(over time.Duration) float64 {
	if len(t.watts) == 0 {
		return 0
	}
	watts := t.watts[max(len(t.watts)-int(over/sampleInterval), 0):]
	return slices.Max(watts) - slices.Min(watts)
}

// quickLine returns the strongest line of a short period in the last few seconds; the zero Line if there is none.
func (t *trace) quickLine() Line {
	for _, line := range t.spectrum(nil, leastSamples).Lines {
		if line.Period <= longestBlind {
			return line
		}
	}
	return Line{}
}

// spectrum returns the amplitude at each frequency in at most so many samples,
// beside what the cohorts would put there by chance.
func (t *trace) spectrum(cohorts []*cohort, most int) Spectrum {
	n := min(len(t.watts), most) / leastSamples * leastSamples
	if n == 0 {
		return Spectrum{}
	}
	signal := slices.Clone(t.watts[len(t.watts)-n:])
	floats.AddConst(-stat.Mean(signal, nil), signal)
	terms := fourier.NewFFT(n).Coefficients(nil, window.Hann(signal))[1:]

	s := Spectrum{Step: 1 / (float64(n) * sampleInterval.Seconds()), Amplitude: make([]float64, len(terms))}
	for i, term := range terms {
		s.Amplitude[i] = cmplx.Abs(term) * 4 / float64(n) // the window halves each of two sides
	}
	s.Chance = chanceSpectrum(cohorts, s.Step, len(terms))
	for i := 1; i < len(terms)-1; i++ {
		before, peak, after := s.Amplitude[i-1], s.Amplitude[i], s.Amplitude[i+1]
		if peak > before && peak >= after {
			place := float64(i+1) + 2*(after-before)/(before+2*peak+after)
			s.Lines = append(s.Lines, Line{seconds(1 / (place * s.Step)), site.Watts(peak), site.Watts(s.Chance[i])})
		}
	}
	slices.SortStableFunc(s.Lines, func(a, b Line) int { return cmp.Compare(b.Amplitude, a.Amplitude) })
	s.Lines = s.Lines[:min(len(s.Lines), MaxLines)]
	return s
}

// chanceSpectrum adds up the power of every cohort's harmonics at random phases,
// spread over the cohort's width and the window's.
func chanceSpectrum(cohorts []*cohort, step float64, size int) []float64 {
	power := make([]float64, size)
	for _, c := range cohorts {
		w := c.waves[0]
		for m := 1.0; m/c.period < step*float64(size) && m <= float64(4*Harmonics); m++ {
			var pulses complex128
			for i := range w.pulses {
				pulses += cmplx.Rect(1, 2*math.Pi*m*float64(i)*w.cycle/w.period)
			}
			amplitude := 2 * cmplx.Abs(pulses) * math.Sin(math.Pi*m*c.duty/float64(w.pulses)) / (math.Pi * m)
			// A Hann window's response to a line is near a bell of this variance, in bins.
			const own = 0.36
			place := m / c.period / step
			variance := own + c.spread*place*place
			reach := 3 * math.Sqrt(variance)
			for i := max(int(place-reach), 1); i <= min(int(place+reach)+1, size); i++ {
				off := float64(i) - place
				power[i-1] += c.square * amplitude * amplitude * math.Sqrt(own/variance) * math.Exp(-off*off/(2*variance))
			}
		}
	}
	for i := range power {
		power[i] = math.Sqrt(power[i])
	}
	return power
}
