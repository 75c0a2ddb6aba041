package fit

import (
	"slices"

	"gonum.org/v1/gonum/stat"

	"splay/internal/cli/analyze"
	"splay/internal/lab/scenario"
)

// end is what one end of the range takes for all that logs do not show.
type end struct {
	name string
	// steepness picks the speed curve: see [curveAt].
	steepness float64
	// rough cards differ from each other, and have poor sensors.
	rough bool
	// These stand in for a rhythm that was not seen.
	periodS scenario.Range
	jitter  float64
}

// journal/planning.md has the sites that these were chosen on, and those that they were then judged on.
var (
	cautious = end{name: "cautious", steepness: 0.35, rough: true, periodS: scenario.Range{Low: 0.5, High: 2}, jitter: 0.3}
	hopeful  = end{name: "hopeful", steepness: -0.05, periodS: scenario.Range{Low: 5, High: 10}, jitter: 0.02}
)

// alike is how close two levels must be to count as one. It is three times a sensor's noise.
const alike = 0.06

// group returns a job as a scenario has it, but for its name and count.
func (e end) group(job *analyze.Profile, peakW float64) scenario.Group {
	g := scenario.DefaultGroup(peakW)
	g.Accelerators = job.GPUs
	r := job.Rhythm
	if r == nil {
		r = twoPhases(job.Levels)
		g.PeriodS, g.Jitter = e.periodS, e.jitter
	} else {
		g.PeriodS, g.Jitter = about(r.Period), min(max(r.Jitter, g.Jitter), 1)
	}
	if r.Locked {
		// Whatever held the jobs in step in the logs is taken to go on doing so.
		g.PeriodS, g.Jitter, g.Start = scenario.Range{Low: r.Period, High: r.Period}, 0, 1
	}
	if r.Every > 0 && r.Pause > 0.001 {
		g.LongPause = &scenario.LongPause{Every: r.Every, Seconds: r.Pause}
	}
	g.Duty, g.ExchangeW = scenario.Range{Low: r.Duty, High: r.Duty}, min(r.Exchange, peakW)
	g.ComputeW, g.Shape = shapeOf(r.Compute, peakW)
	return g
}

// about returns a range round a period, so that the many jobs which one stands for are not twins.
func about(period float64) scenario.Range {
	return scenario.Range{Low: 0.95 * period, High: 1.05 * period}
}

// twoPhases divides rising levels at the middle of their range. The rhythm has no period.
func twoPhases(levels []float64) *analyze.Rhythm {
	low, _ := slices.BinarySearch(levels, (levels[0]+levels[len(levels)-1])/2)
	low = min(max(low, 1), len(levels)-1)
	return &analyze.Rhythm{Duty: 1 - float64(low)/float64(len(levels)), Compute: levels[low:], Exchange: stat.Mean(levels[:low], nil)}
}

// shapeOf joins the neighbours among equal parts of a compute phase that differ only by noise.
// A reading over the peak is the sensor's error, or the card's overshoot.
func shapeOf(parts []float64, peakW float64) (computeW float64, shape scenario.Shape) {
	for from := 0; from < len(parts); {
		to := from + 1
		for to < len(parts) && slices.Min(parts[from:to+1]) >= (1-alike)*slices.Max(parts[from:to+1]) {
			to++
		}
		watts := min(stat.Mean(parts[from:to], nil), peakW)
		shape = append(shape, [2]float64{float64(to-from) / float64(len(parts)), watts})
		computeW, from = max(computeW, watts), to
	}
	for i := range shape {
		shape[i][1] /= computeW
	}
	return computeW, shape
}
