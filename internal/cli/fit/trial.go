package fit

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"splay/internal/base/site"
	"splay/internal/cli/analyze"
	"splay/internal/lab/plan"
	"splay/internal/lab/scenario"
)

// Trial is how fast the jobs ran under a fixed limit.
type Trial struct {
	Limit site.Watts
	// Logged has the speeds of the jobs whose logs showed them. If it is nil, Speed is the mean of all, as the user measured it.
	Logged *analyze.Workload
	Speed  float64
}

// The loss of speed in a trial is taken to be wrong by up to trialError + trialShare × the loss. The first
// is for the timing. The second is for the jobs that were not timed, and for curves of another shape than [curveAt]'s.
// A steep curve is nearly straight, so its shape matters less, and the doubt ends at mostDoubt.
const trialError, trialShare, mostDoubt = 0.005, 0.2, 0.018

// A trial should cost the cautious case trialLoss of its speed. A smaller loss is hard to time. One over deepLoss may be past a knee
// of the curves, where it says little of the limits that the planned site would run under.
const trialLoss, deepLoss = 0.07, 0.12

// trialLimit returns the limit to suggest for a trial. It stays above what the jobs draw in their exchanges, or it would flatten their rhythms.
func trialLimit(ctx context.Context, s *scenario.Scenario) (site.Watts, error) {
	var watts, gpus float64
	for _, g := range s.Groups {
		watts += float64(g.Accelerators) * min(1.2*g.ExchangeW, 0.9*g.ComputeW)
		gpus += float64(g.Accelerators)
	}
	limit, err := plan.LimitFor(ctx, s, trialLoss)
	return max(limit, site.Watts(watts/gpus)), err
}

// matchTrial gives each case the speed curve that accounts for the trial, and returns a sentence on that.
func (s *Site) matchTrial(ctx context.Context, facts *Facts) (string, error) {
	t, hardware := *facts.Trial, s.Cautious.Hardware()
	if t.Limit < hardware.Floor || t.Limit > hardware.Peak {
		return "", fmt.Errorf("the trial's limit of %v is outside the %v to %v that the accelerators take", t.Limit, hardware.Floor, hardware.Peak)
	}
	low, high, which := *s.Cautious, *s.Hopeful, "the jobs"
	if t.Logged != nil {
		jobs := working(t.Logged, facts.PeakW)
		timed := slices.DeleteFunc(slices.Clone(jobs), func(job analyze.Profile) bool { return job.Speed == 0 })
		if 4*gpusOf(timed) <= gpusOf(jobs) {
			return "", fmt.Errorf("only %d of the %d busy accelerators show one job's rhythm in both recordings, which is too few for a trial; "+
				"log the same nodes twice within minutes, into files of the same names, under a limit that is above what the jobs draw between their compute phases", gpusOf(timed), gpusOf(jobs))
		}
		for _, job := range timed {
			t.Speed += job.Speed * float64(job.GPUs) / float64(gpusOf(timed))
		}
		low, high = *facts.build(cautious, timed, gpusOf(timed), nil), *facts.build(hopeful, timed, gpusOf(timed), nil)
		which = fmt.Sprintf("the jobs of %d of the %d busy accelerators", gpusOf(timed), gpusOf(jobs))
	}
	doubt := min(trialError+trialShare*max(1-t.Speed, 0), mostDoubt)
	if err := t.match(ctx, &low, -doubt); err != nil {
		return "", err
	}
	if err := t.match(ctx, &high, doubt); err != nil {
		return "", err
	}
	s.Cautious.Accelerator.SpeedCurve, s.Hopeful.Accelerator.SpeedCurve = low.Accelerator.SpeedCurve, high.Accelerator.SpeedCurve
	said := fmt.Sprintf("Under %v, %s ran at %.1f%% of their speed. The speed curves are those that give that, to within %.1f points.",
		t.Limit, which, 100*t.Speed, 100*doubt)
	if t.Speed < 1-deepLoss {
		said += " So deep a cut says little of a gentle one: if you plan for a smaller slowdown, repeat the trial under a higher limit."
	}
	return said, nil
}

// match gives a scenario the curve at which its jobs have the trial's speed, plus an error.
func (t *Trial) match(ctx context.Context, s *scenario.Scenario, wrongBy float64) error {
	speedAt := func(steepness float64) (float64, error) {
		s.Accelerator.SpeedCurve = curveAt(steepness)
		return plan.SpeedUnder(ctx, s, t.Limit)
	}
	fastest, err := speedAt(flattest)
	if err != nil {
		return err
	}
	slowest, err := speedAt(steepest)
	if err != nil {
		return err
	}
	if slack := 2 * math.Abs(wrongBy); t.Speed > fastest+slack || t.Speed < slowest-slack {
		return fmt.Errorf("jobs that draw as these do would keep %.1f%% to %.1f%% of their speed under %v, and not %.1f%%; "+
			"check that the trial was of the same jobs, and that its limit was in force", 100*slowest, 100*fastest, t.Limit, 100*t.Speed)
	}
	flat, steep := flattest, steepest
	for steep-flat > 0.005 {
		middle := (flat + steep) / 2
		speed, err := speedAt(middle)
		if err != nil {
			return err
		}
		if speed > t.Speed+wrongBy {
			flat = middle
		} else {
			steep = middle
		}
	}
	return nil
}

// NewTrial times the jobs of a workload by a recording of the same GPUs under a limit.
func NewTrial(limit site.Watts, free, limited *analyze.Workload) (*Trial, error) {
	if free == nil || limited == nil {
		return nil, errors.New("both recordings must be quick enough to show the jobs' rhythms; log with nvidia-smi at -lms 100")
	}
	// Jobs that were never limited would seem to lose nothing by a limit.
	if top := topLevel(limited); top > overRead*overRead*float64(limit) {
		return nil, fmt.Errorf("the accelerators were seen at %v, so the limit of %v was not in force on all of them throughout", site.Watts(top), limit)
	}
	free.MeasureSpeeds(limited)
	return &Trial{Limit: limit, Logged: free}, nil
}
