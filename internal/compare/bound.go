package compare

import (
	"cmp"
	"slices"

	"splay/internal/scenario"
)

// Bounds are goodputs that no scheduler beats by giving each job a limit, with the
// mean draw within the cap.
type Bounds struct {
	// Physical has the phases interleave perfectly, so that only the mean draw
	// need fit the cap. Granted also keeps every accelerator's floor reserved, as
	// any scheme of grants must.
	Physical, Granted float64
}

// Bound returns the bounds of a scenario with one kind of accelerator, whose jobs
// and cap never change, and false for another. It takes every card to be average.
func Bound(s *scenario.Scenario) (Bounds, bool) {
	changes := func(e scenario.Event) bool {
		return e.Do == scenario.SetCap || e.Do == scenario.Cancel || e.Do == scenario.PowerOff || e.Do == scenario.Stall
	}
	churns := func(g scenario.Group) bool { return g.SubmitS != nil || g.WorkS != nil }
	if len(s.Kinds) > 0 || slices.ContainsFunc(s.Events, changes) || slices.ContainsFunc(s.Groups, churns) {
		return Bounds{}, false
	}
	return Bounds{bound(s, 0), bound(s, s.Accelerator.FloorW*(1+s.Accelerator.Overshoot))}, true
}

// choice is a job's rate of work and mean cost in watts, under one limit.
type choice struct{ work, watts float64 }

// bound puts a price on watts. At any price, the sum of each job's best work less
// its cost, plus the worth of the budget, is at least the best goodput; that sum
// is convex in the price, and its least is the bound.
func bound(s *scenario.Scenario, reserved float64) float64 {
	budget, idle := s.Site.CapW, s.Accelerators()
	if s.Site.FeederCapW > 0 {
		budget = min(budget, s.Site.FeederCapW*float64(s.Site.Feeders))
	}
	var jobs [][]choice
	for _, job := range s.Jobs() {
		jobs, idle = append(jobs, choices(s, &job, reserved)), idle-job.Group.Accelerators
	}
	budget -= float64(s.Site.Nodes)*s.Site.NodeBaseW + float64(idle)*max(s.Accelerator.IdleW, reserved)

	low, high, work := 0.0, 100/s.Accelerator.FloorW, 0.0
	for range 60 {
		price, total := (low+high)/2, choice{}
		for _, options := range jobs {
			best := options[0]
			for _, c := range options {
				if c.work-price*c.watts > best.work-price*best.watts {
					best = c
				}
			}
			total = choice{total.work + best.work, total.watts + best.watts}
		}
		work = total.work + price*(budget-total.watts)
		if total.watts > budget {
			low = price
		} else {
			high = price
		}
	}
	return work / float64(s.Accelerators())
}

// choices returns what a job does under each limit at which its speed has a corner.
func choices(s *scenario.Scenario, job *scenario.Job, reserved float64) []choice {
	a, group, curve := &s.Accelerator, job.Group, s.CurveOf(job.Group)
	type phase struct{ seconds, natural float64 }
	phases, shape := []phase{{job.PeriodS * (1 - job.Duty), group.ExchangeW}}, group.Shape
	if shape == nil {
		shape = scenario.Shape{{1, 1}}
	}
	for _, part := range shape {
		phases = append(phases, phase{part[0] * job.PeriodS * job.Duty, part[1] * group.ComputeW})
	}
	if pause := group.LongPause; pause != nil {
		phases = append(phases, phase{pause.Seconds / float64(pause.Every), group.PauseW()})
	}
	obeys := 1 + *cmp.Or(s.Actual.Overshoot, &a.Overshoot)
	floor, peak := a.FloorW*obeys, a.PeakW*obeys
	limits := []float64{floor, peak}
	for _, p := range phases {
		limits = append(limits, p.natural)
		for _, point := range curve {
			limits = append(limits, point[0]*p.natural)
		}
	}
	var options []choice
	slices.Sort(limits)
	for _, limit := range slices.Compact(limits) {
		if limit < floor || limit > peak {
			continue
		}
		var work, seconds, joules float64
		for _, p := range phases {
			took := p.seconds / max(curve.Speed(limit/p.natural), 1e-9)
			work, seconds, joules = work+p.seconds, seconds+took, joules+took*max(min(limit, p.natural), reserved)
		}
		size := float64(group.Accelerators)
		options = append(options, choice{size * work / seconds, size * joules / seconds})
	}
	return options
}
