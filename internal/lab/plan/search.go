package plan

import (
	"context"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"

	"splay/internal/base/site"
	"splay/internal/lab/scenario"
)

const (
	// gridPoints sizes are tried at once, and then for splay up to refinements more, one after another.
	gridPoints, refinements = 6, 3
	// The search ends when the best size that was run is within closeEnough of where the curve crosses.
	closeEnough = 0.004
)

// search finds the most nodes at which a policy that follows the cap keeps the speed. The answer is always a size that was run.
func (t task) search(ctx context.Context) (Outcome, error) {
	perNode, wanted := t.site.Site.AcceleratorsPerNode, 1-t.Slowdown
	var curve Curve
	results := map[int]*result{}
	sizes := t.grid()
	for refined := 0; ; refined++ {
		ran, err := t.tryAll(ctx, sizes)
		if err != nil {
			return Outcome{}, err
		}
		for i, nodes := range sizes {
			speed, _ := t.speed(ran[i])
			results[nodes], curve = ran[i], curve.with(Point{nodes * perNode, speed})
		}
		next := t.nextSize(curve, refined) / perNode
		if next == 0 || results[next] != nil {
			break
		}
		sizes = []int{next}
	}
	fits, _ := curve.crossing(wanted)
	if fits == 0 {
		return Outcome{Curve: curve}, nil
	}
	o, err := t.describe(ctx, fits/perNode, results[fits/perNode])
	o.Curve, o.MostWorkAt = curve, curve.mostWork()/perNode*perNode
	return o, err
}

// nextSize returns the accelerators to try after so many refinements, or 0.
//
// The curve between its points is only an estimate, which can end the search early. That is the price of splay's slow runs.
// An equal cap is quick to run, and must not be understated, so its search goes on until a size just above the answer has failed.
func (t task) nextSize(curve Curve, refined int) int {
	fits, crossing := curve.crossing(1 - t.Slowdown)
	if t.kind == Equal {
		failed := slices.IndexFunc(curve, func(p Point) bool { return p.Accelerators > fits })
		if failed <= 0 || float64(fits) >= float64(curve[failed].Accelerators)*(1-closeEnough/4) {
			return 0
		}
		return (fits + curve[failed].Accelerators) / 2
	}
	if refined == refinements || float64(fits) >= crossing*(1-closeEnough) {
		return 0
	}
	// It aims a little short, since a size that is just too slow is no answer.
	return int(crossing * (1 - closeEnough/2))
}

// grid returns numbers of nodes from the most that need no limits to the most whose floors fit. They
// are closer at the low end, where the answer usually is.
func (t task) grid() []int {
	low := max(t.nodesAt((*site.Hardware).NodePeak), 1)
	high := max(min(t.nodesAt((*site.Hardware).NodeFloor), mostOversubscribed*low), low)
	var sizes []int
	for i := range gridPoints {
		sizes = append(sizes, low+round(float64(high-low)*math.Pow(float64(i)/(gridPoints-1), 1.25)))
	}
	return slices.Compact(sizes)
}

// tryAll runs the sample as a stand-in for each number of nodes.
func (t task) tryAll(ctx context.Context, sizes []int) ([]*result, error) {
	results := make([]*result, len(sizes))
	group, ctx := errgroup.WithContext(ctx)
	for i, nodes := range sizes {
		s, set := t.standIn(t.sample, nodes), setting{policy: "splay"}
		if t.kind == Equal {
			set.policy = "static"
		} else {
			s = pulledApart(s)
		}
		if t.kind == SplayRated {
			s.Site.Surge = &scenario.Surge{Ratio: t.Rating.Ratio, Seconds: t.Rating.Duration.Seconds()}
		}
		group.Go(func() (err error) {
			results[i], err = t.run(ctx, s, set)
			return err
		})
	}
	return results, group.Wait()
}

// describe returns the outcome at the size that the search found.
func (t task) describe(ctx context.Context, nodes int, sampled *result) (Outcome, error) {
	if t.kind != Equal {
		o := t.outcomeAt(nodes, sampled, sampled)
		o.Broken = sampled.summary.Broken()
		o.Guaranteed = !slices.Contains(o.Broken, "cap")
		return o, nil
	}
	drawn, err := t.run(ctx, t.standIn(t.whole(nodes), nodes), setting{policy: "static"})
	if err != nil {
		return Outcome{}, err
	}
	o := t.outcomeAt(nodes, sampled, drawn)
	o.Guaranteed = true
	return o, nil
}
