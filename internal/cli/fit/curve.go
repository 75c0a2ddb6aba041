package fit

import (
	"context"
	"fmt"

	"splay/internal/lab/scenario"
)

// The speed curves of jobs that memory bounds, and that compute does. The simulator's default lies between.
var (
	memoryBound  = scenario.Curve{{0, 0}, {0.3, 0.6}, {0.5, 0.92}, {0.6, 0.97}, {0.7, 0.99}, {1, 1}}
	computeBound = scenario.Curve{{0, 0}, {0.3, 0.25}, {0.5, 0.58}, {0.6, 0.69}, {0.7, 0.78}, {0.8, 0.86}, {1, 1}}
)

// At steepest, a job's speed is nearly in proportion to its watts.
const flattest, steepest = -1.2, 1.6

// curveAt returns the default curve at a steepness of 0, memoryBound at −1, computeBound at 1, and blends in between.
func curveAt(steepness float64) scenario.Curve {
	curve, toward := scenario.Defaults().Accelerator.SpeedCurve, computeBound
	if steepness < 0 {
		toward, steepness = memoryBound, -steepness
	}
	for i, point := range curve {
		curve[i][1] = min(point[1]+steepness*(toward.Speed(point[0])-point[1]), 1)
	}
	return curve
}

// setCurves gives each case its speed curve, and returns what that assumes.
func (s *Site) setCurves(ctx context.Context, facts *Facts) (string, error) {
	if facts.Trial != nil {
		return s.matchTrial(ctx, facts)
	}
	low, high := curveAt(cautious.steepness), curveAt(hopeful.steepness)
	s.Cautious.Accelerator.SpeedCurve, s.Hopeful.Accelerator.SpeedCurve = low, high
	worst, best := *s.Cautious, *s.Hopeful
	worst.About, worst.Accelerator.SpeedCurve = "Outside the range: if every job were compute-bound", computeBound
	best.About, best.Accelerator.SpeedCurve = "Outside the range: if every job were memory-bound", memoryBound
	s.Extremes = []*scenario.Scenario{&worst, &best}
	limit, err := trialLimit(ctx, s.Cautious)
	return fmt.Sprintf("The draw does not show speed curves. The range is for a mix of jobs that compute at %.0f%% to %.0f%% of their speed on 80%% of their watts. "+
		"To measure yours, log some nodes with and without a limit of about %v, and give --trial; or time the jobs under it, and give --measured.",
		100*low.Speed(0.8), 100*high.Speed(0.8), limit), err
}
