package analyze

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"splay/internal/base/site"
	"splay/internal/lab/scenario"
)

// Plan is what a scenario needs and logs do not show. A figure that is 0 is guessed from the logs.
type Plan struct {
	CapW, BaseW    float64
	Surge          site.Surge
	Nodes, PerNode int
	PeakW, FloorW  float64
}

// realCards describes cards that are as slow to obey and as roughly measured as real ones, as in scenarios/rough.json.
// The rest only makes it a whole scenario, whose defaults are then filled in.
const realCards = `{
	"name": "site", "duration_s": 300, "settle_s": 120, "site": {"cap_w": 1e6, "nodes": 1, "accelerators_per_node": 1}, "jobs": [],
	"accelerator": {"actuation_ms": 230, "overshoot": 0.05, "sensor_lag_ms": 100, "sensor_noise": 0.02},
	"actual": {
		"overshoot": 0.02, "sensor_lag_ms": 50, "sensor_hold_ms": 100, "sensor_bias": 0.03, "flag_late_ms": 100, "flag_missed": 0.2, "flag_false": 0.01,
		"write_ms": [2, 10], "actuation_ms": [20, 90], "settle_ms": 60, "raise_extra_ms": 100, "card_spread": 0.05
	}
}`

const (
	// These are parts of the peak.
	usualFloor = 0.3
	usualIdle  = 0.1
	idleBelow  = 0.25 // a GPU with no rhythm that stays under this has no job

	// periodSpread keeps the copies of a job from being twins, which a site's jobs seldom are.
	periodSpread = 0.1
	// unsteadyJitter keeps a job with no rhythm from showing one.
	unsteadyJitter = 0.5
	feederNodes    = 1000
)

// Scenario returns a site that is full of jobs like those in the logs, and what had to be assumed.
func (r *Result) Scenario(plan Plan) (s *scenario.Scenario, assumed []string, err error) {
	assume := func(format string, args ...any) { assumed = append(assumed, fmt.Sprintf(format, args...)) }
	gpus, logged, highest := map[string]int{}, 0, 0.0
	for _, row := range r.Jobs {
		gpus[row.Source] += len(row.GPUs)
		logged += len(row.GPUs)
		highest = max(highest, row.High/float64(len(row.GPUs)))
	}
	if plan.PerNode == 0 {
		plan.PerNode = slices.Max(slices.Collect(maps.Values(gpus)))
		assume("a node has as many GPUs as the largest log, %d (--gpus-per-node)", plan.PerNode)
	}
	if plan.Nodes == 0 {
		plan.Nodes = (logged + plan.PerNode - 1) / plan.PerNode
		assume("the site has only the nodes that were logged, %d (--nodes)", plan.Nodes)
	}
	if plan.PeakW == 0 {
		plan.PeakW = math.Ceil(highest)
		assume("a GPU's highest limit is the most that a job drew, %v (--peak)", watts(plan.PeakW))
	} else if highest > 1.1*plan.PeakW {
		return nil, nil, fmt.Errorf("--peak: a job in the logs draws %v on each GPU, which is over %v", watts(highest), watts(plan.PeakW))
	}
	if plan.FloorW == 0 {
		plan.FloorW = math.Ceil(usualFloor * plan.PeakW)
		assume("its lowest limit is %v (--floor)", watts(plan.FloorW))
	}
	if plan.BaseW == 0 {
		assume("the cap is for the GPUs alone (--base)")
	}
	if s, err = scenario.Parse([]byte(realCards)); err != nil {
		return nil, nil, err
	}
	s.Site.CapW, s.Site.Nodes, s.Site.AcceleratorsPerNode, s.Site.NodeBaseW = plan.CapW, plan.Nodes, plan.PerNode, plan.BaseW
	s.Site.Feeders = 1 + plan.Nodes/feederNodes
	if plan.Surge != (site.Surge{}) {
		s.Site.Surge = &scenario.Surge{Ratio: plan.Surge.Ratio, Seconds: plan.Surge.Duration.Seconds()}
	}
	s.Accelerator.PeakW, s.Accelerator.FloorW, s.Accelerator.IdleW = plan.PeakW, plan.FloorW, math.Ceil(usualIdle*plan.PeakW)
	if err := s.Check(); err != nil {
		return nil, nil, err
	}
	if err := fill(s, r.whole, assume); err != nil {
		return nil, nil, err
	}
	assume("the jobs were not held down by a power limit while they were logged")
	assume("a lower limit slows every job by the default speed_curve, an H100's, which logs cannot show and the gain depends on")
	s.About = fmt.Sprintf("Written by splay analyze from %.0f s of logs. It assumes that %s.", r.Seconds, strings.Join(assumed, "; that "))
	return s, assumed, s.Check()
}

// fill gives the site as many copies of the jobs as it has room for.
func fill(s *scenario.Scenario, jobs []Job, assume func(string, ...any)) error {
	idle, unsteady := 0, 0
	for i := range jobs {
		switch job := &jobs[i]; {
		case job.beat == nil && job.High < idleBelow*s.Accelerator.PeakW*float64(len(job.GPUs)):
			idle += len(job.GPUs)
		case job.beat == nil:
			unsteady++
			fallthrough
		default:
			s.Groups = append(s.Groups, job.group(i+1, s.Accelerator.PeakW))
		}
	}
	switch busy := s.Busy(); {
	case busy == 0:
		return errors.New("no GPU in the logs is at work; record busy nodes")
	case busy > s.Accelerators():
		return fmt.Errorf("--nodes: the logs show %d GPUs at work, and %d nodes have only %d", busy, s.Site.Nodes, s.Accelerators())
	case idle > 0:
		assume("the %d idle GPUs in the logs would have jobs like the others'", idle)
	}
	if unsteady > 0 {
		assume("the jobs with no rhythm, which are %d of %d, have none in longer logs either", unsteady, len(s.Groups))
	}
	s.Fill(s.Accelerators())
	for i := range s.Groups {
		g := &s.Groups[i]
		if g.Count > 1 {
			g.PeriodS = scenario.Range{Low: round(g.PeriodS.Low * (1 - periodSpread)), High: round(g.PeriodS.High * (1 + periodSpread))}
		}
	}
	return nil
}

// group describes one job. One with no rhythm keeps its two levels and its mean draw.
func (j *Job) group(number int, peakW float64) scenario.Group {
	g, gpus := scenario.DefaultGroup(peakW), float64(len(j.GPUs))
	g.Name, g.Count, g.Accelerators = fmt.Sprint("job-", number), 1, len(j.GPUs)
	g.ComputeW, g.ExchangeW = math.Round(min(j.High/gpus, peakW)), math.Round(min(j.Low/gpus, peakW))
	duty := j.Duty
	if j.beat != nil {
		g.PeriodS = scenario.Range{Low: round(j.Period), High: round(j.Period)}
	} else if g.Jitter, duty = unsteadyJitter, 1; j.Swing() > 0 {
		duty = (j.busyMean() - j.Low) / j.Swing()
	}
	duty = round(min(max(duty, 0.01), 1))
	g.Duty = scenario.Range{Low: duty, High: duty}
	if j.Every > 0 {
		g.LongPause = &scenario.LongPause{Every: j.Every, Seconds: round(j.Pause)}
	}
	return g
}

// busyMean returns the job's mean draw while it was at work.
func (j *Job) busyMean() (watts float64) {
	for _, t := range j.tracks {
		for i := 1; i < len(t.busy); i++ {
			watts += t.busy[i-1].Watts * float64(t.busy[i].At-t.busy[i-1].At) / float64(span(t.busy))
		}
	}
	return watts
}

func round(x float64) float64 { return math.Round(x*1000) / 1000 }
