package fit

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sort"

	"gonum.org/v1/gonum/stat"

	"splay/internal/base/site"
	"splay/internal/cli/analyze"
	"splay/internal/lab/plan"
	"splay/internal/lab/scenario"
)

// Trial is how fast the jobs ran under a fixed limit.
type Trial struct {
	Limit site.Watts
	// Logged returns a job's speed, or 0 if the logs do not show it. If it is nil, Speed is the mean of all, as the user measured it.
	Logged func(*analyze.Profile) float64
	Speed  float64
}

// A speed is taken to be wrong by up to loggedDoubt if it is one job's, from its logs. That is for errors which
// all jobs share, since each job's own average out. A mean hides how the jobs differ, so it has meanDoubt.
const loggedDoubt, meanDoubt = 0.003, 0.012

// A trial should cost trialDepth times the slowdown that is planned for. splay's limits vary, and most is lost under the lower ones.
const trialDepth = 1.2

// nextTrial returns the limit to suggest for a site as it is guessed to be. A limit under what a job draws in
// its exchanges flattens its rhythm, so the first trial stays above that for nine accelerators in ten.
func (f *Facts) nextTrial(ctx context.Context, guess *scenario.Scenario) (site.Watts, error) {
	limit, err := plan.LimitFor(ctx, guess, trialDepth*f.Slowdown)
	if err != nil || len(f.Trials) > 0 {
		return limit, err
	}
	var lowest []float64
	for _, g := range guess.Groups {
		lowest = append(lowest, slices.Repeat([]float64{min(1.1*g.ExchangeW, 0.9*g.ComputeW)}, g.Accelerators)...)
	}
	slices.Sort(lowest)
	return max(limit, site.Watts(lowest[len(lowest)*9/10])), nil
}

// A new job that is taken for the old one seems to lose about a fifth of its speed, so mostReplaced of them cost the mean 0.6 points.
const mostReplaced = 0.03

// NewTrial times the jobs of a workload by a recording of the same GPUs under a limit.
func NewTrial(limit site.Watts, free, limited *analyze.Workload) (*Trial, error) {
	if free == nil || limited == nil {
		return nil, errors.New("both recordings must be quick enough to show the jobs' rhythms; log with nvidia-smi at -lms 100")
	}
	// Jobs that were never limited would seem to lose nothing by a limit.
	if top := topLevel(limited); top > overRead*overRead*float64(limit) || clipped(limited, float64(limit)) > mostClipped {
		return nil, fmt.Errorf("the accelerators were seen at %v, so the limit of %v was not in force on all of them throughout", site.Watts(top), limit)
	}
	if replaced := limited.Replaced(free); replaced > mostReplaced {
		return nil, fmt.Errorf("about %.0f%% of the accelerators changed jobs between the recordings, which would pass for a loss of speed; "+
			"record for less time and with no wait between, or on nodes whose jobs last, or else give --measured", 100*replaced)
	}
	return &Trial{Limit: limit, Logged: limited.Speeds()}, nil
}

// setCurves gives the groups of one end, which are those of the jobs, the curves that the trials leave it.
// unseen is the part of the site that was not logged.
func (e end) setCurves(s *scenario.Scenario, jobs []analyze.Profile, trials []*Trial, unseen float64) {
	timings := make([][]timing, len(jobs))
	for _, t := range trials {
		doubt := t.doubt(jobs, unseen)
		var common timing
		if t.Logged == nil {
			common = t.match(s, s.Groups, t.Speed, doubt)
		}
		for i := range jobs {
			speed, found := t.speedOf(&jobs[i]), common
			if speed == 0 {
				continue
			}
			if t.Logged != nil {
				found = t.match(s, s.Groups[i:i+1], speed, doubt)
			}
			found.ratio = float64(t.Limit) / s.Groups[i].ComputeW
			if found.ratio < 1 { // a job that the limit never reached has shown nothing
				timings[i] = append(timings[i], found)
			}
		}
	}
	s.Accelerator.SpeedCurve = e.curve(nil)
	for i := range timings {
		if len(timings[i]) > 0 {
			s.Groups[i].SpeedCurve = e.curve(timings[i])
		}
	}
}

func (t *Trial) speedOf(job *analyze.Profile) float64 {
	if t.Logged == nil {
		return t.Speed
	}
	return min(t.Logged(job), 1)
}

// doubt returns by how much the site's speeds may differ from the trial's. The logged jobs are only a sample of the
// site's, so it grows by the standard error of their mean, √(unseen × Σ(GPUs × (speed − mean))²) ÷ ΣGPUs.
func (t *Trial) doubt(jobs []analyze.Profile, unseen float64) float64 {
	if t.Logged == nil {
		return meanDoubt
	}
	var speeds, gpus []float64
	for i := range jobs {
		speed := t.speedOf(&jobs[i])
		if speed > 0 {
			speeds, gpus = append(speeds, speed), append(gpus, float64(jobs[i].GPUs))
		}
	}
	var squares, all float64
	mean := stat.Mean(speeds, gpus)
	for i, speed := range speeds {
		deviation := gpus[i] * (speed - mean)
		squares += deviation * deviation
		all += gpus[i]
	}
	return loggedDoubt + math.Sqrt(unseen*squares)/max(all, 1)
}

// match returns the steepnesses at which groups have a speed in the trial, to within a doubt.
func (t *Trial) match(s *scenario.Scenario, groups []scenario.Group, speed, doubt float64) timing {
	const steps = 1000
	steepness := func(step int) float64 { return flattest + (steepest-flattest)*float64(step)/steps }
	firstSlower := func(than float64) float64 {
		return steepness(sort.Search(steps, func(step int) bool { return t.predict(s, groups, steepness(step)) < than }))
	}
	return timing{flat: firstSlower(speed + doubt), steep: firstSlower(speed - doubt)}
}

// predict returns the mean speed that groups of one steepness would have in the trial, on a scenario's cards.
//
// A job waits for its neediest card. Of n cards whose needs are spread evenly over 1 ± spread,
// that one needs 1 + spread × (n − 1) ÷ (n + 1) on average, and may be slowed even by its peak.
// A card that overshoots needs that much less of a limit.
func (t *Trial) predict(s *scenario.Scenario, groups []scenario.Group, steepness float64) float64 {
	var work, gpus float64
	for i := range groups {
		g := &groups[i]
		n := float64(g.Accelerators)
		need := (1 + s.Actual.CardSpread*(n-1)/(n+1)) / (1 + *s.Actual.Overshoot)
		work += n * cycleUnder(g, steepness, s.Accelerator.PeakW/need) / cycleUnder(g, steepness, float64(t.Limit)/need)
		gpus += n
	}
	return work / gpus
}

// cycleUnder returns how long a group's cycle takes under a limit, in periods.
func cycleUnder(g *scenario.Group, steepness, limit float64) float64 {
	length := (1 - g.Duty.Low) / speedAt(steepness, limit/g.ExchangeW)
	for _, part := range g.Shape {
		length += g.Duty.Low * part[0] / speedAt(steepness, limit/(part[1]*g.ComputeW))
	}
	return length
}

// describe refuses a trial that cannot be of a scenario's jobs, and otherwise returns a sentence on it.
func (t *Trial) describe(s *scenario.Scenario, jobs []analyze.Profile) (string, error) {
	hardware := s.Hardware()
	if t.Limit < hardware.Floor || t.Limit > hardware.Peak {
		return "", fmt.Errorf("the trial's limit of %v is outside the %v to %v that the accelerators take", t.Limit, hardware.Floor, hardware.Peak)
	}
	var timed []scenario.Group
	work, gpus := 0.0, 0
	for i := range jobs {
		speed := t.speedOf(&jobs[i])
		if speed > 0 || t.Logged == nil {
			timed = append(timed, s.Groups[i])
			work += speed * float64(jobs[i].GPUs)
			gpus += jobs[i].GPUs
		}
	}
	if gpus == 0 {
		return "", fmt.Errorf("no job shows its rhythm both with and without the limit of %v; log the same nodes twice within minutes, "+
			"into files of the same names, under a limit that is above what the jobs draw between their compute phases", t.Limit)
	}
	speed, slowest, fastest := work/float64(gpus), t.predict(s, timed, steepest), t.predict(s, timed, flattest)
	if speed > fastest+3*meanDoubt || speed < slowest-3*meanDoubt {
		return "", fmt.Errorf("jobs that draw as these do would keep %.1f%% to %.1f%% of their speed under %v, and not %.1f%%; "+
			"check that the trial was of the same jobs, and that its limit was in force", 100*slowest, 100*fastest, t.Limit, 100*speed)
	}
	return fmt.Sprintf("Under %v, the jobs of %d of the %d busy accelerators ran at %.1f%% of their speed.", t.Limit, gpus, gpusOf(jobs), 100*speed), nil
}

// describeCurves says what the range takes for speed curves, and which limit to try next, if it has not been tried.
func describeCurves(trials []*Trial, next site.Watts) string {
	spanned := fmt.Sprintf("from losing speed in proportion to their watts, to computing at %.0f%% of it on half of them", 100*speedAt(flattest, 0.5))
	if len(trials) == 0 {
		return fmt.Sprintf("The draw does not show what a limit costs, so the jobs may do anything %s. That makes the range wide. "+
			"To narrow it, log the same nodes under a limit of about %v and give --trial, or time the jobs under it and give --measured.", spanned, next)
	}
	said := fmt.Sprintf("A job's speed is known best near the limits that were tried. Jobs that were not timed may do anything %s.", spanned)
	if !slices.ContainsFunc(trials, func(t *Trial) bool { return math.Abs(float64(t.Limit)/float64(next)-1) < 0.04 }) {
		said += fmt.Sprintf(" One more trial, under a limit of about %v, would narrow the range.", next)
	}
	return said
}
