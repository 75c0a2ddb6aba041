package analyze

import (
	"math"
	"math/bits"
	"time"

	"gonum.org/v1/gonum/dsp/fourier"
	"gonum.org/v1/gonum/floats"
	"gonum.org/v1/gonum/stat"

	"splay/internal/cli/smilog"
)

// A line is the strongest frequency of a draw, with all that is within lineWidth of it, or within lineBins if that is more.
// It takes leastLineCycles of leastLineReadings each, leastLineShare of the whole variance,
// and leastProminence of the variance within lineSurround of it. Noise gives the last a quarter at most, on average.
const (
	lineWidth, lineBins                = 0.02, 2
	leastLineCycles, leastLineReadings = 40, 4
	leastLineShare                     = 0.15
	lineSurround, leastProminence      = 0.2, 0.8
)

// timedPeriod returns the period by which a trial times the job, or 0. Where an exchange is shorter than
// the time between readings, only every second or third may be seen, and the beat is then a multiple of the line.
func (j *Job) timedPeriod() float64 {
	const shortReadings, slack = 20, 0.05
	if j.beat != nil && j.beat.period > shortReadings*j.beat.gap {
		return j.Period
	}
	line := j.tracks[0].linePeriod()
	multiple := math.Round(j.Period / line)
	if j.beat == nil || multiple >= 2 && math.Abs(multiple*line-j.Period) < slack*j.Period {
		return line
	}
	return j.Period
}

// linePeriod returns the period in seconds of the line in the spectrum of a GPU's draw, or 0 if there is none.
// That times a job whose cycles are too short, or too rippled, for each one to be told from the next.
func (t *track) linePeriod() float64 {
	gap := smilog.Gap(t.busy)
	if t.high == t.low || gap > quickGap || len(unbroken(t.busy)) > 1 {
		return 0
	}
	step := max(gap, sensorRefresh)
	count := int(t.worked / step)
	if count < leastLineCycles*leastLineReadings {
		return 0
	}
	draws := make([]float64, 1<<bits.Len(uint(count)))
	for i := range count {
		draws[i] = t.busy[firstFrom(t.busy, t.busy[0].At+time.Duration(i)*step-step/2)].Watts
	}
	floats.AddConst(-stat.Mean(draws[:count], nil), draws[:count])
	var power, hertz []float64
	for i, c := range fourier.NewFFT(len(draws)).Coefficients(nil, draws) {
		power = append(power, real(c)*real(c)+imag(c)*imag(c))
		hertz = append(hertz, float64(i)/float64(len(draws))/step.Seconds())
	}
	peak := floats.MaxIdx(power)
	if hertz[peak]*t.worked.Seconds() < leastLineCycles || hertz[peak]*step.Seconds()*leastLineReadings > 1 {
		return 0
	}
	around := func(values []float64, widthHz float64) []float64 {
		bins := int(widthHz / hertz[1])
		return values[peak-bins : peak+bins+1]
	}
	widthHz := max(lineWidth*hertz[peak], lineBins/t.worked.Seconds())
	line := floats.Sum(around(power, widthHz))
	if line < leastLineShare*floats.Sum(power) || line < leastProminence*floats.Sum(around(power, lineSurround*hertz[peak])) {
		return 0
	}
	return 1 / stat.Mean(around(hertz, widthHz), around(power, widthHz))
}
