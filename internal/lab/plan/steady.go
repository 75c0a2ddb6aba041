package plan

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"splay/internal/lab/policy"
	"splay/internal/lab/record"
	"splay/internal/lab/scenario"
	"splay/internal/lab/sim"
)

// A run settles, and is then measured, for between these many seconds each. From its floors, splay comes
// within 0.2% of its goodput in 70 s, and the swing needs a whole minute.
const shortestS, longestS = 70, 120

// steady returns the site with its busiest mix of jobs running for ever. It leaves out the events, and
// every limit but the cap and those on the swing, since a scenario does not say how its wiring or its store would grow.
func steady(ctx context.Context, from *scenario.Scenario) (*scenario.Scenario, error) {
	s := *from
	s.Events = nil
	s.Site.FeederCapW, s.Site.Wiring, s.Site.Sources, s.Site.Surge = 0, nil, nil, nil
	s.Site.Feeders, s.Site.Controllers, s.Site.Store = 1, 1, nil
	counts, err := busiest(ctx, &s)
	if err != nil {
		return nil, err
	}
	s.Groups = nil
	var periodS, cycleS float64
	for _, g := range from.Groups {
		g.Count, g.WorkS, g.SubmitS = counts[g.Name], nil, nil
		g.Even = false // a sample of another size may have no room for equal parts
		if g.Count == 0 {
			continue
		}
		s.Groups = append(s.Groups, g)
		periodS = max(periodS, g.PeriodS.High)
		cycleS = max(cycleS, longestCycleS(&g))
	}
	if len(s.Groups) == 0 {
		return nil, fmt.Errorf("%w: no job runs, so there is no load to plan for", ErrUnplannable)
	}
	// An agent needs about seven cycles to learn a rhythm.
	s.SettleS = math.Ceil(min(max(7*periodS, shortestS), longestS))
	if limitsSwing(&s) {
		s.SettleS = longestS
	}
	s.DurationS = s.SettleS + math.Ceil(min(max(3*periodS, cycleS, shortestS), longestS))
	return &s, nil
}

// longestCycleS returns the most seconds after which a group's draw repeats.
func longestCycleS(g *scenario.Group) float64 {
	if g.LongPause == nil {
		return g.PeriodS.High
	}
	return float64(g.LongPause.Every)*g.PeriodS.High + g.LongPause.Seconds
}

// quickCycleS is the longest cycle of jobs that splay has pulled out of step by the time a run has settled.
const quickCycleS = 10

// pulledApart returns a site as it is once splay has scattered its slow jobs.
//
// splay does that by holding each job back once, for up to a cycle. A sweep that checkpoints together every 48 s
// is learnt after 110 s, and then loses 19 s a job over two minutes. A short run would take that for a lasting loss.
func pulledApart(from *scenario.Scenario) *scenario.Scenario {
	s := *from
	s.Groups = slices.Clone(s.Groups)
	for i := range s.Groups {
		if longestCycleS(&s.Groups[i]) > quickCycleS {
			s.Groups[i].Start = 0
		}
	}
	return &s
}

func limitsSwing(s *scenario.Scenario) bool { return s.Site.SwingW > 0 || len(s.Site.Grid) > 0 }

func churns(s *scenario.Scenario) bool {
	return slices.ContainsFunc(s.Groups, func(g scenario.Group) bool { return g.WorkS != nil || g.SubmitS != nil })
}

// busiest returns how many jobs of each group run, with no limits, at the instant when they can draw most.
func busiest(ctx context.Context, s *scenario.Scenario) (map[string]int, error) {
	counts := map[string]int{}
	if !churns(s) {
		for _, g := range s.Groups {
			counts[g.Name] = g.Count
		}
		return counts, nil
	}
	run, err := policy.Run(ctx, "uncapped", s, sim.Options{})
	if err != nil {
		return nil, err
	}
	type change struct {
		at    time.Duration
		group *scenario.Group
		jobs  int
	}
	var changes []change
	for _, job := range run.Jobs {
		if job.Started == record.Never {
			continue
		}
		changes = append(changes, change{job.Started, job.Group, 1})
		if job.Ended != record.Never {
			changes = append(changes, change{job.Ended, job.Group, -1})
		}
	}
	slices.SortStableFunc(changes, func(a, b change) int { return cmp.Or(cmp.Compare(a.at, b.at), a.jobs-b.jobs) })
	var watts, most float64
	var until int
	for i, c := range changes {
		watts += float64(c.jobs*c.group.Accelerators) * c.group.ComputeW
		if watts > most {
			most, until = watts, i+1
		}
	}
	for _, c := range changes[:until] {
		counts[c.group.Name] += c.jobs
	}
	return counts, nil
}
