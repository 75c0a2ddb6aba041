package fit

import (
	"math"
	"slices"

	"gonum.org/v1/gonum/stat"

	"splay/internal/cli/analyze"
	"splay/internal/lab/scenario"
)

// end is what one end of the range takes for all that logs do not show.
type end struct {
	name string
	// steepness picks among the speed curves that are possible, from the flattest at 0 to the steepest at 1.
	steepness float64
	// rough cards have poor sensors, and are slow to take a higher limit.
	rough bool
	// Cards differ by spread in the watts that they need, which slows every job. But a trial has fixed the speed under
	// one limit for all. splay then gains by a spread, since it gives each card its own, so triedSpread is the other way round.
	spread, triedSpread float64
	// unusedBase is the part of its stated base that a node does not really draw. Only a limit with no guarantee can use that.
	unusedBase float64
	// giant takes most of a site that moves in step for one job, which splay cannot pull apart.
	giant bool
	// These stand in for a rhythm that was not seen.
	periodS scenario.Range
	jitter  float64
}

// journal/planning.md has the sites that these were chosen on, and those that they were then judged on.
var (
	cautious = end{name: "cautious", steepness: 1, rough: true, spread: 0.05, giant: true, periodS: scenario.Range{Low: 0.5, High: 2}, jitter: 0.3}
	hopeful  = end{name: "hopeful", steepness: 0, triedSpread: 0.03, unusedBase: 0.5, periodS: scenario.Range{Low: 5, High: 10}, jitter: 0.02}
	// usual is no end, but the best guess between them.
	usual = end{name: "usual", steepness: 0.45, spread: 0.03, periodS: scenario.Range{Low: 2, High: 6}, jitter: 0.03}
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

// inStep returns the first of the groups that are in step at one period, and their accelerators, if those are most of the busy ones.
// Logs cannot tell such jobs from the nodes of one.
func inStep(groups []scenario.Group) (first *scenario.Group, accelerators int) {
	busy, byPeriod := 0, map[scenario.Range]int{}
	for _, g := range groups {
		busy += g.Accelerators
		if g.Start == 1 {
			byPeriod[g.PeriodS] += g.Accelerators
		}
	}
	for _, g := range groups {
		if g.Start == 1 && 2*byPeriod[g.PeriodS] > busy {
			return &g, byPeriod[g.PeriodS]
		}
	}
	return nil, 0
}

// joinInStep makes one job of those that [inStep] finds. It is like the middle one of them.
func joinInStep(groups []scenario.Group) []scenario.Group {
	first, accelerators := inStep(groups)
	if first == nil {
		return groups
	}
	var parts, others []scenario.Group
	for _, g := range groups {
		if g.Start == 1 && g.PeriodS == first.PeriodS {
			parts = append(parts, g)
		} else {
			others = append(others, g)
		}
	}
	giant := parts[len(parts)/2]
	giant.Accelerators = accelerators
	return append(others, giant)
}

// splitTwins makes a job of each node of the jobs that have several twins. While a sweep drifts
// out of step, those of its jobs that are still together look like one large job, which is harder to cap.
//
// A sweep that has not drifted at all has no twins. So a job is also split if it is large, and its cycles vary by under mostJitter,
// which is about the least that logs can show. Jobs that vary by more would have parted while they were logged.
func splitTwins(s *scenario.Scenario, jobs []analyze.Profile) {
	const leastTwins, leastNodes, mostJitter = 4, 4, 0.02
	perNode := s.Site.AcceleratorsPerNode
	for i := range s.Groups {
		g := &s.Groups[i]
		if g.Accelerators <= perNode {
			continue
		}
		twins := 0
		for _, other := range s.Groups {
			if math.Abs(other.PeriodS.Low/g.PeriodS.Low-1) < 0.005 && math.Abs(other.Duty.Low-g.Duty.Low) < 0.02 {
				twins++
			}
		}
		r := jobs[i].Rhythm
		steady := r != nil && r.Jitter < mostJitter && g.Accelerators >= leastNodes*perNode
		if twins < leastTwins && !steady {
			continue
		}
		size := perNode
		for g.Accelerators%size != 0 {
			size--
		}
		g.Count, g.Accelerators = g.Count*g.Accelerators/size, size
	}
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
