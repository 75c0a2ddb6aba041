package policy

import (
	"context"
	"slices"

	"splay/internal/base/site"
	"splay/internal/lab/record"
	"splay/internal/lab/rig"
	"splay/internal/lab/scenario"
)

// runFixed runs a scenario under the best fixed limit, chosen with hindsight: the
// highest under which the draw keeps to the caps, or to their rating. It finds
// that by bisection, and so takes the draw to rise with the limit.
func runFixed(ctx context.Context, s *scenario.Scenario, options rig.Options) (*record.Run, error) {
	fleet := newFleet(s, 0, s.Site.Nodes)
	safe, unsafe := fleet.floor, fleet.peak+1
	for unsafe-safe > 1 {
		limit := (safe + unsafe) / 2
		run, err := RunAt(ctx, s, limit, rig.Options{})
		if err != nil {
			return nil, err
		}
		if broken := run.Judge().Broken(); slices.Contains(broken, "cap") || slices.Contains(broken, "lease") {
			unsafe = limit
		} else {
			safe = limit
		}
	}
	return RunAt(ctx, s, safe, options)
}

// RunAt runs a scenario with one limit throughout. The cap itself is recorded as
// the grants, so that the judge holds the draw to it.
func RunAt(ctx context.Context, s *scenario.Scenario, limit site.Watts, options rig.Options) (*record.Run, error) {
	d := newDriver(s, func() rule { return func(*view) float64 { return float64(limit) } }, options)
	d.grantsCap = true
	run, err := d.run(ctx, "fixed")
	if err != nil {
		return nil, err
	}
	run.FixedLimit = limit
	return run, nil
}
