package fit

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"splay/internal/base/site"
	"splay/internal/cli/analyze"
	"splay/internal/lab/scenario"
)

// usualPeaks are common default limits of accelerators.
var usualPeaks = []float64{70, 150, 250, 300, 350, 400, 450, 500, 600, 700, 1000, 1200, 1400, 2000}

// overRead is how far above its limit a card may be seen, by its sensor's error and its overshoot together.
const overRead = 1.1

// mostClipped is the part of all the energy that may be seen above a limit that is in force, since those errors mostly average out.
const mostClipped = 0.03

// complete fills in the facts that the user left out, and returns a sentence on each.
func (f *Facts) complete(w *analyze.Workload) (assumed []string, err error) {
	say := func(format string, args ...any) { assumed = append(assumed, fmt.Sprintf(format, args...)) }
	f.PerNode = cmp.Or(f.PerNode, min(w.PerNode, site.MaxAccelerators))
	top := topLevel(w)
	guessed := f.PeakW == 0
	switch {
	case guessed:
		f.PeakW, err = guessPeak(w)
		if err != nil {
			return nil, err
		}
		say("The accelerators are rated %v, going by their highest readings, and had no lower limit when they were logged. Give --peak if that is wrong.", site.Watts(f.PeakW))
	case top > overRead*f.PeakW:
		say("Warning: the accelerators were seen at %v, well over the peak of %v that you gave. All above that is left out, so the plan is too hopeful.", site.Watts(top), site.Watts(f.PeakW))
	case top*overRead < f.PeakW:
		say("No job wants more than %v. If a limit held them there when they were logged, the plan is too hopeful.", site.Watts(top))
	}
	if f.BaseW == nil {
		f.BaseW = new(math.Round(float64(f.PerNode) * f.PeakW / 2))
		say("A node draws up to %v beside its %d accelerators. That is only a guess, and can move the answer by more than the range: give --base.", site.Watts(*f.BaseW), f.PerNode)
	} else {
		say("A node draws up to %v beside its %d accelerators.", site.Watts(*f.BaseW), f.PerNode)
	}
	if f.UsualBaseW == nil && *f.BaseW > 0 {
		say("It may really draw only half of that, which leaves room for more nodes under a limit with no guarantee. Give --usual-base if you have measured it.")
	} else if f.UsualBaseW != nil && *f.UsualBaseW > *f.BaseW {
		return nil, fmt.Errorf("--usual-base: %v is more than the base of %v; give --base too", site.Watts(*f.UsualBaseW), site.Watts(*f.BaseW))
	}
	f.FloorW = cmp.Or(f.FloorW, math.Ceil(f.PeakW/3))
	f.Overshoot, f.ActuationMS = cmp.Or(f.Overshoot, new(0.05)), cmp.Or(f.ActuationMS, 150)
	say("A card takes limits down to %v within %g ms, and may pass one by %.4g%%. `splay calibrate` measures --floor, --actuation and --overshoot.",
		site.Watts(f.FloorW), f.ActuationMS, *f.Overshoot*100)
	switch {
	case guessed:
		f.LowerPeaksW = usualPeaks[:slices.Index(usualPeaks, f.PeakW)]
		say("An accelerator that draws less may have a lighter job or be of a smaller kind, and the ranges for fixed limits span both. Give --peak for each kind to narrow them.")
	case len(f.LowerPeaksW) == 0:
		say("All nodes have one kind of accelerator, so one that draws less has a lighter job. If yours differ, an equal cap fits more than is shown: give --peak for each kind.")
	default:
		say("At best, an equal cap or a tuned limit gives each kind of accelerator the same part of its peak. In all else, the nameplate included, they count as the largest kind.")
	}
	return assumed, nil
}

// guessPeak returns the lowest common rating that accounts for the readings.
func guessPeak(w *analyze.Workload) (float64, error) {
	top := topLevel(w)
	at := slices.IndexFunc(usualPeaks, func(peak float64) bool { return top <= overRead*peak && clipped(w, peak) <= mostClipped })
	switch {
	case at < 0:
		return 0, fmt.Errorf("readings of %v are more than a common accelerator draws; give each GPU's own series and not a sum, or else give --peak", site.Watts(top))
	case !slices.ContainsFunc(w.Jobs, swings):
		return 0, fmt.Errorf("every accelerator's draw is steady, at up to %v, so they may all be idle; record at a busy time and with no averaging, or else give --peak", site.Watts(top))
	}
	return usualPeaks[at], nil
}

// clipped returns the part of a workload's energy that was read above a limit.
func clipped(w *analyze.Workload, limit float64) float64 {
	above := 0.0
	for _, job := range w.Jobs {
		for _, watts := range job.Levels {
			above += float64(job.GPUs) * max(watts-limit, 0) / float64(len(job.Levels))
		}
	}
	return above / wattsOf(w.Jobs)
}

// topLevel returns the highest level of any job, but for those of the top hundredth of the GPUs.
func topLevel(w *analyze.Workload) float64 {
	var tops []float64
	for _, job := range w.Jobs {
		tops = append(tops, slices.Repeat([]float64{slices.Max(job.Levels)}, job.GPUs)...)
	}
	slices.Sort(tops)
	return tops[len(tops)*99/100]
}

// scenario returns a site with no jobs, whose accelerators are a whole multiple of gpus.
func (f *Facts) scenario(e end, gpus int) *scenario.Scenario {
	s := scenario.Defaults()
	s.Name, s.About, s.DurationS, s.SettleS = e.name, "Fitted to logs by splay plan.", 240, 120
	s.Site.CapW, s.Site.Nodes, s.Site.AcceleratorsPerNode, s.Site.NodeBaseW = f.CapW, gpus, f.PerNode, *f.BaseW
	if gpus%f.PerNode == 0 {
		s.Site.Nodes /= f.PerNode
	}
	a := &s.Accelerator
	a.PeakW, a.FloorW, a.IdleW = f.PeakW, f.FloorW, min(cmp.Or(math.Round(f.idleW), f.PeakW*idleShare*2/3), f.FloorW)
	a.Overshoot, a.ActuationMS = *f.Overshoot, f.ActuationMS
	s.Actual.Overshoot = f.Overshoot
	if e.rough {
		// These are much like the cards of scenarios/rough.json. They use less than half of the overshoot that is reserved for them.
		a.SensorLagMS, a.SensorAverageMS, a.SensorNoise = 100, 100, 0.02
		s.Actual = scenario.Actual{
			Overshoot: new(0.4 * a.Overshoot), SensorHoldMS: 100, SensorBias: 0.03,
			FlagLateMS: 100, FlagMissed: 0.2, FlagFalse: 0.01, RaiseExtraMS: 100,
		}
	}
	drawnW := *cmp.Or(f.UsualBaseW, new((1-e.unusedBase)*s.Site.NodeBaseW))
	if drawnW < s.Site.NodeBaseW {
		s.Actual.BaseW = &scenario.Range{Low: drawnW, High: drawnW}
	}
	s.Actual.CardSpread = e.spread
	if len(f.Trials) > 0 {
		s.Actual.CardSpread = e.triedSpread
	}
	return s
}
