package plan

import (
	"context"
	"sort"

	"gonum.org/v1/gonum/stat"

	"splay/internal/base/site"
	"splay/internal/lab/policy"
	"splay/internal/lab/record"
	"splay/internal/lab/scenario"
)

func (t task) nameplate(ctx context.Context) (Outcome, error) {
	nodes := t.nameplateNodes()
	drawn, err := t.run(ctx, roomy(t.whole(nodes)), setting{policy: "uncapped"})
	if err != nil {
		return Outcome{}, err
	}
	o := t.outcomeAt(nodes, &result{speeds: t.free}, drawn)
	o.Guaranteed = nodes <= t.nodesAt((*site.Hardware).NodePeak)
	return o, nil
}

func (t task) tuned(ctx context.Context) (Outcome, error) {
	limit, err := t.lowestLimit(ctx)
	if err != nil {
		return Outcome{}, err
	}
	return t.fixed(ctx, limit)
}

// lowestLimit finds the lowest limit that keeps the speed. A job's speed under a fixed limit does not depend on the site's size.
func (t task) lowestLimit(ctx context.Context) (site.Watts, error) {
	hardware := t.site.Hardware()
	slow, fast := hardware.Floor-1, hardware.Peak
	for fast-slow > 1 {
		limit := (slow + fast) / 2
		r, err := t.run(ctx, roomy(t.sample), setting{limit: limit})
		if err != nil {
			return 0, err
		}
		speed, _ := t.speed(r)
		if speed >= 1-t.Slowdown {
			fast = limit
		} else {
			slow = limit
		}
	}
	return fast, nil
}

// fixed finds how many nodes keep the cap under one limit. The sample gives a first figure, which is
// too low. A site of that size gives the highest draw of a node, which a few more nodes hardly change.
func (t task) fixed(ctx context.Context, limit site.Watts) (Outcome, error) {
	sampled, err := t.run(ctx, roomy(t.sample), setting{limit: limit})
	if err != nil {
		return Outcome{}, err
	}
	drawn, err := t.run(ctx, roomy(t.whole(t.fitting(sampled))), setting{limit: limit})
	if err != nil {
		return Outcome{}, err
	}
	perNode := t.site.Site.AcceleratorsPerNode
	o := t.outcomeAt(t.fitting(drawn), sampled, drawn)
	o.Limit = limit
	o.SafeUpTo = perNode * int(t.site.Site.CapW*float64(t.site.Site.Nodes)/float64(policy.Cost(t.site, limit)))
	o.Guaranteed = o.Accelerators <= o.SafeUpTo
	rated := perNode * t.nameplateNodes()
	if t.kind == Own && rated < o.Accelerators {
		o.Curve = o.Curve.with(Point{rated, o.Speed})
	}
	return o, nil
}

// fitting returns how many nodes that draw as in a run keep the cap. With a rating the peaks may pass the cap
// by its ratio and for its duration, but the mean may not, since any lasting excess uses up the rating in the end.
func (t task) fitting(r *result) int {
	capW := t.site.Site.CapW
	if t.kind != TunedRated {
		return int(capW / max(r.peakW, 1))
	}
	most := int(capW / max(r.peakW/t.Rating.Ratio, stat.Mean(r.drawW, nil), 1))
	allowedJ := (t.Rating.Ratio - 1) * capW * t.Rating.Duration.Seconds()
	return sort.Search(most, func(nodes int) bool { return r.deepestDebt(nodes+1, capW) > allowedJ })
}

// deepestDebt returns the most joules that so many nodes would have drawn over a cap, and not yet made up for beneath it.
func (r *result) deepestDebt(nodes int, capW float64) (deepest float64) {
	debt := 0.0
	for _, watts := range r.drawW {
		debt = max(debt+(float64(nodes)*watts-capW)*record.Interval.Seconds(), 0)
		deepest = max(deepest, debt)
	}
	return deepest
}

// SpeedUnder returns the mean speed of a site's jobs under a fixed limit, as a plan would give it.
func SpeedUnder(ctx context.Context, s *scenario.Scenario, limit site.Watts) (float64, error) {
	st, err := newStudy(ctx, &Question{Sample: DefaultSample}, s)
	if err != nil {
		return 0, err
	}
	r, err := simulate(ctx, roomy(st.sample), setting{limit: limit}, nil)
	if err != nil {
		return 0, err
	}
	speed, _ := st.speed(r)
	return speed, nil
}

// LimitFor returns the lowest fixed limit under which a site's jobs lose no more than slowdown.
func LimitFor(ctx context.Context, s *scenario.Scenario, slowdown float64) (site.Watts, error) {
	q := &Question{Sample: DefaultSample, Slowdown: slowdown, Workers: 1}
	st, err := newStudy(ctx, q, s)
	if err != nil {
		return 0, err
	}
	return task{study: st, account: newPool(q).open(Tuned)}.lowestLimit(ctx)
}
