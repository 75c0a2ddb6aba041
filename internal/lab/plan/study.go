package plan

import (
	"context"
	"fmt"
	"math"
	"time"

	"splay/internal/base/site"
	"splay/internal/lab/plant"
	"splay/internal/lab/policy"
	"splay/internal/lab/record"
	"splay/internal/lab/scenario"
	"splay/internal/lab/sim"
)

const (
	// DefaultSample is enough accelerators for a plan that is within about 1% of one at the true size.
	DefaultSample = 1536
	// mostSimulated bounds the accelerators of a run "at the true size". Beyond it the highest draw is within 1% of the mean.
	mostSimulated = 1 << 17
	// mostOversubscribed bounds the search where the floors are next to nothing.
	mostOversubscribed = 4
)

// study is one case, made ready for simulation.
type study struct {
	*Question
	site, sample *scenario.Scenario
	// free is how fast each of the sample's jobs runs with no limits, which is under 1 on a card that needs more than its peak.
	free []float64
}

func newStudy(ctx context.Context, q *Question, from *scenario.Scenario) (*study, error) {
	s, err := steady(ctx, from)
	if err != nil {
		return nil, err
	}
	st := &study{Question: q, site: s}
	rated := st.nameplateNodes()
	if rated == 0 {
		return nil, fmt.Errorf("%w: the cap of %v is under the nameplate of one node", ErrUnplannable, site.Watts(s.Site.CapW))
	}
	// A node costs about as much to simulate as four of its accelerators.
	most := max(q.Sample/max(s.Site.AcceleratorsPerNode, 4), 1)
	st.sample = resize(s, min(max(s.Site.Nodes, rated), 2*rated, most))
	uncapped, err := simulate(ctx, roomy(st.sample), setting{policy: "uncapped"}, nil)
	if err != nil {
		return nil, err
	}
	st.free = uncapped.speeds
	return st, nil
}

// perNode returns the mean of some watts over a site's nodes.
func perNode(s *scenario.Scenario, watts func(*site.Hardware) site.Watts) float64 {
	sum := 0.0
	for _, kind := range s.AllKinds() {
		hardware := s.HardwareOfKind(&kind)
		sum += float64(kind.Nodes) * float64(watts(&hardware))
	}
	return sum / float64(s.Site.Nodes)
}

// nodesAt returns how many nodes the cap covers, at some watts for each.
func (st *study) nodesAt(watts func(*site.Hardware) site.Watts) int {
	return int(st.site.Site.CapW / perNode(st.site, watts))
}

func (st *study) nameplateNodes() int {
	return st.nodesAt(func(h *site.Hardware) site.Watts { return h.Base + site.Watts(h.Accelerators)*h.Peak })
}

// standIn returns a site under the cap that makes it stand for some number of nodes under the true cap.
func (st *study) standIn(from *scenario.Scenario, nodes int) *scenario.Scenario {
	s := *from
	s.Site.CapW = max(math.Floor(st.site.Site.CapW*float64(s.Site.Nodes)/float64(nodes)), float64(s.Floors()))
	return &s
}

// roomy returns a site under a cap that covers every peak, for the policies that pay it no heed.
func roomy(from *scenario.Scenario) *scenario.Scenario {
	s := *from
	s.Site.CapW = math.Ceil(perNode(from, (*site.Hardware).NodePeak) * float64(s.Site.Nodes))
	return &s
}

// whole returns the site at its true size, or as near to that as is worth simulating.
func (st *study) whole(nodes int) *scenario.Scenario {
	return resize(st.site, min(max(nodes, 1), mostSimulated/st.site.Site.AcceleratorsPerNode))
}

// built returns the site with some number of accelerators, as a scenario that can be run by itself.
func (st *study) built(accelerators int) *scenario.Scenario {
	const feederNodes = 250
	nodes := max(accelerators/st.site.Site.AcceleratorsPerNode, st.nameplateNodes())
	s := st.standIn(st.whole(nodes), nodes)
	s.Site.Controllers, s.Site.Feeders = 3, min(1+s.Site.Nodes/feederNodes, scenario.MaxFeeders)
	return s
}

// setting is a policy, or else a fixed limit.
type setting struct {
	policy string
	limit  site.Watts
}

// result is what one run showed after it had settled.
type result struct {
	scenario *scenario.Scenario
	summary  *record.Summary
	speeds   []float64 // by job
	// These are the site's draw divided by its nodes: at its highest instant, and in each row.
	peakW float64
	drawW []float64
}

func simulate(ctx context.Context, s *scenario.Scenario, set setting, progress func(time.Duration)) (*result, error) {
	var settled map[int]plant.Outcome
	var options sim.Options
	options.Progress = progress
	options.Watch = func(now time.Duration, p *plant.Plant) {
		if now == scenario.Seconds(s.SettleS) {
			settled = p.Outcomes()
		}
	}
	var run *record.Run
	var err error
	if set.limit > 0 {
		run, err = policy.RunAt(ctx, s, set.limit, options.Options)
	} else {
		run, err = policy.Run(ctx, set.policy, s, options)
	}
	if err != nil {
		return nil, err
	}
	r := &result{scenario: s, summary: run.Judge()}
	for i, job := range run.Jobs {
		r.speeds = append(r.speeds, (job.ProgressS-settled[i].WorkS)/(s.DurationS-s.SettleS))
	}
	rows, nodes := run.Settled(), float64(s.Site.Nodes)
	for _, row := range rows {
		r.peakW = max(r.peakW, row.PeakW/nodes)
		r.drawW = append(r.drawW, row.DrawW/nodes)
	}
	return r, nil
}

// run simulates once a worker is free.
func (t task) run(ctx context.Context, s *scenario.Scenario, set setting) (*result, error) {
	select {
	case t.account.slots <- struct{}{}:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	defer func() { <-t.account.slots }()
	if set.policy != "splay" {
		return simulate(ctx, s, set, nil)
	}
	return simulate(ctx, s, set, func(time.Duration) { t.account.spend(1 / s.DurationS) })
}

// speed returns the mean and the lowest speed in a run of the sample, as parts of those with no limits.
func (st *study) speed(r *result) (mean, slowest float64) {
	var work, freeWork float64
	slowest = 1
	job := 0
	for _, g := range st.sample.Groups {
		for range g.Count {
			work += float64(g.Accelerators) * r.speeds[job]
			freeWork += float64(g.Accelerators) * st.free[job]
			if st.free[job] > 0 {
				slowest = min(slowest, r.speeds[job]/st.free[job])
			}
			job++
		}
	}
	if work >= freeWork {
		return 1, slowest
	}
	return work / freeWork, slowest
}

// outcomeAt describes a site of some nodes, by the speeds of a run of the sample and the draw of any run.
// The swing is carried over to that size as so many U.
func (st *study) outcomeAt(nodes int, sampled, drawn *result) Outcome {
	largest := st.whole(nodes)
	growth := unitRatio(largest, drawn.scenario) * math.Sqrt(float64(nodes)/float64(largest.Site.Nodes))
	o := Outcome{
		Accelerators: nodes * st.site.Site.AcceleratorsPerNode,
		HighestDraw:  drawn.peakW * float64(nodes) / st.site.Site.CapW,
		SwingW:       new(math.Round(drawn.summary.SwingW * growth)),
		Ballast:      drawn.summary.BallastShare,
	}
	o.Speed, o.SlowestJob = st.speed(sampled)
	o.Curve = Curve{{o.Accelerators, o.Speed}}
	return o
}
