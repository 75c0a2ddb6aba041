// Package fit makes scenarios of a site from what its logs show, for a plan.
//
// Logs show how much each job draws and when, but not how much speed it loses under a limit,
// nor how the cards take one. So a site is fitted twice, as a cautious and a hopeful case,
// and a plan gives the range between them.
package fit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"gonum.org/v1/gonum/stat"

	"splay/internal/base/site"
	"splay/internal/cli/analyze"
	"splay/internal/lab/scenario"
)

// Facts are what the user says of the site. Watts and counts that are 0 are assumed.
type Facts struct {
	CapW, PeakW, FloorW float64
	// LowerPeaksW are the ratings of any other kinds of accelerator in the logs.
	LowerPeaksW []float64
	// BaseW is the most that a node draws beside its accelerators, or nil.
	BaseW *float64
	// UsualBaseW is what a busy node really draws beside them, or nil.
	UsualBaseW *float64
	PerNode    int
	// Overshoot and ActuationMS are as an agent would be told them. By default they are the agent's defaults.
	Overshoot   *float64
	ActuationMS float64
	// Trials narrow the speed curves. The next one is suggested for the Slowdown that the plan allows.
	Trials   []*Trial
	Slowdown float64

	idleW float64 // what the accelerators with no job were seen to draw, or 0
}

// Site is the scenarios that the logs allow.
type Site struct {
	Cautious, Hopeful *scenario.Scenario
	// Rivals may suit a fixed limit better than Hopeful does.
	Rivals []*scenario.Scenario
	// Guess lies between them, and has usual jobs. It is nil after a trial.
	Guess *scenario.Scenario
	// NoSwing says that most of the swing comes from stand-ins for rhythms that were not seen.
	NoSwing bool
	// Assumed are sentences.
	Assumed []string
}

// idleShare of its peak is more than an accelerator draws with no job. One that draws less has a job only if it shows a rhythm.
const idleShare = 0.2

// Fit makes the scenarios from the workloads of quick logs, of slow ones, or of both. With both, the
// levels are those of the slow logs, which usually cover more, and the quick ones only lend their periods.
// A logged trial times the jobs of the quick logs, so it cannot be combined with slow ones.
func Fit(ctx context.Context, quick, slow *analyze.Workload, facts Facts) (*Site, error) {
	if slow != nil && slices.ContainsFunc(facts.Trials, func(t *Trial) bool { return t.Logged != nil }) {
		return nil, errors.New("a trial cannot time the jobs of slow logs; plan from the quick logs alone, and then give the speed that it prints with --measured")
	}
	w := cmp.Or(slow, quick)
	fitted := &Site{}
	ofHardware, err := facts.complete(w)
	if err != nil {
		return nil, err
	}
	jobs, gpus := working(w, facts.PeakW), gpusOf(w.Jobs)
	if len(jobs) == 0 {
		return nil, fmt.Errorf("no accelerator draws over %.0f%% of its peak of %v, so there is no load to plan for", 100*idleShare, site.Watts(facts.PeakW))
	}
	facts.idleW = (wattsOf(w.Jobs) - wattsOf(jobs)) / float64(max(gpus-gpusOf(jobs), 1))
	var periods []float64
	if slow != nil && quick != nil {
		periods = periodsOf(quick)
	}
	fitted.Cautious, fitted.Hopeful = facts.build(cautious, jobs, gpus, periods), facts.build(hopeful, jobs, gpus, periods)
	if err := errors.Join(check(fitted.Cautious), check(fitted.Hopeful)); err != nil {
		return nil, err
	}
	for _, trial := range facts.Trials {
		ofTrial, err := trial.describe(fitted.Hopeful, jobs)
		if err != nil {
			return nil, err
		}
		fitted.Assumed = append(fitted.Assumed, ofTrial)
	}
	fitted.Rivals = facts.rivals(jobs, gpus, periods)
	guess := facts.build(usual, jobs, gpus, periods)
	if len(facts.Trials) == 0 {
		guess.About = fmt.Sprintf("If the jobs are usual ones, which compute at %.0f%% of their speed on 80%% of their watts", 100*guess.Accelerator.SpeedCurve.Speed(0.8))
		fitted.Guess = guess
	}
	next, err := facts.nextTrial(ctx, guess)
	if err != nil {
		return nil, err
	}
	ofJobs := fitted.describeJobs(w, jobs, gpus, len(periods) > 0)
	splitTwins(fitted.Hopeful, jobs)
	fitted.Assumed = slices.Concat(fitted.Assumed, []string{describeCurves(facts.Trials, next)}, ofHardware, ofJobs)
	return fitted, nil
}

// build returns one end's scenario of jobs that were seen on so many GPUs. If there are periods, the jobs take them in turn.
func (f *Facts) build(e end, jobs []analyze.Profile, gpus int, periods []float64) *scenario.Scenario {
	s := f.scenario(e, gpus)
	for i, job := range jobs {
		g := e.group(&job, f.PeakW)
		if len(periods) > 0 && periods[i%len(periods)] > 0 {
			g.PeriodS, g.Jitter = about(periods[i%len(periods)]), hopeful.jitter
		}
		g.Name, g.Count = fmt.Sprint("job-", i+1), s.Accelerators()/gpus
		s.Groups = append(s.Groups, g)
	}
	loggedW := float64(gpus) * (f.PeakW + *f.BaseW/float64(f.PerNode)) // by nameplate
	e.setCurves(s, jobs, f.Trials, max(1-loggedW/f.CapW, 0))
	if e.giant {
		s.Groups = joinInStep(s.Groups)
	}
	return s
}

// check checks all of a scenario but its cap, which is the site's and may be under the logged nodes' floors.
func check(from *scenario.Scenario) error {
	s := *from
	s.Site.CapW = max(s.Site.CapW, float64(s.Floors()))
	return s.Check()
}

// working returns the jobs that are not idle. They are in order of their draw, so that an evenly spread few are a fair sample.
func working(w *analyze.Workload, peakW float64) (jobs []analyze.Profile) {
	for _, job := range w.Jobs {
		if slices.Max(job.Levels) > idleShare*peakW || job.Rhythm != nil && swings(job) {
			jobs = append(jobs, job)
		}
	}
	slices.SortStableFunc(jobs, func(a, b analyze.Profile) int {
		return cmp.Compare(stat.Mean(a.Levels, nil), stat.Mean(b.Levels, nil))
	})
	return jobs
}

func gpusOf(jobs []analyze.Profile) (gpus int) {
	for _, job := range jobs {
		gpus += job.GPUs
	}
	return gpus
}

// wattsOf returns the jobs' mean draw in all.
func wattsOf(jobs []analyze.Profile) (watts float64) {
	for _, job := range jobs {
		watts += float64(job.GPUs) * stat.Mean(job.Levels, nil)
	}
	return watts
}

// swings reports whether a job's levels differ by more than noise.
func swings(job analyze.Profile) bool { return job.Levels[0] < (1-2*alike)*slices.Max(job.Levels) }

// periodsOf returns the period of each job that swings, or 0 for one that has none.
func periodsOf(w *analyze.Workload) (periods []float64) {
	for _, job := range w.Jobs {
		if job.Rhythm != nil {
			periods = append(periods, job.Rhythm.Period)
		} else if swings(job) {
			periods = append(periods, 0)
		}
	}
	return periods
}

// describeJobs says what was taken from the logs and what they lack, and sets NoSwing.
func (s *Site) describeJobs(w *analyze.Workload, jobs []analyze.Profile, gpus int, borrowed bool) []string {
	var swing, unseen float64
	largest := 0
	for _, job := range jobs {
		watts := float64(job.GPUs) * (slices.Max(job.Levels) - job.Levels[0])
		swing, largest = swing+watts, max(largest, job.GPUs)
		if job.Rhythm == nil {
			unseen += watts
		}
	}
	s.NoSwing = unseen >= swing/2
	said := []string{fmt.Sprintf("The accelerators that were seen (%d) stand for the site at its busiest, and no job has more than %d. Larger jobs would swing more, and suit a fixed limit less.",
		gpus, largest)}
	if first, together := inStep(s.Hopeful.Groups); first != nil {
		said[0] = fmt.Sprintf("Warning: %d of the %d accelerators that were seen move in step. The range runs from their being one job to their being many, which splay would pull apart. "+
			"If that job reaches beyond the logged nodes, the site swings more than is shown, and a fixed limit fits fewer.", together, gpus)
	}
	const spanned = "The range runs from jobs whose changes splay cannot foresee to jobs with a slow and steady rhythm."
	switch {
	case borrowed:
		said = append(said, "The levels are from the slow logs, and the periods from the quick ones.")
	case w.Gap > analyze.SlowGap:
		said = append(said, fmt.Sprintf("Readings %v apart show levels, but no rhythm and no swing. %s To narrow it, add two minutes of nvidia-smi at -lms 100 from a spread of nodes.", w.Gap, spanned))
	case unseen > swing/10:
		said = append(said, fmt.Sprintf("Jobs with %.0f%% of the swing showed no steady rhythm. %s", 100*unseen/swing, spanned))
	}
	for _, note := range w.Notes {
		said = append(said, note+".")
	}
	return said
}
