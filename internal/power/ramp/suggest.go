package ramp

import (
	"math"

	"splay/internal/base/site"
)

const (
	// suggestedShare is the least part of the cap that a suggested budget is. A site then fills or drains in ten to fifteen minutes.
	suggestedShare = 0.1
	// usualJobSwing is the swing of a job of 16 accelerators, which is also about what such a job draws.
	usualJobSwing = 20e3
)

// SuggestedBudget returns a swing budget for a site whose grid operator names none, to two digits. unit is the U of the
// full site, or 0 if its jobs are not known yet. The budget is at least 3 U, since a full site burns ballast to keep less.
func SuggestedBudget(siteCap, unit site.Watts) site.Watts {
	full := float64(unit)
	if unit == 0 {
		full = math.Sqrt(float64(siteCap) * usualJobSwing)
	}
	budget := max(min(site.SwingUnits*full, float64(siteCap)), suggestedShare*float64(siteCap), 1)
	step := max(math.Pow(10, math.Floor(math.Log10(budget))-1), 1)
	return site.Watts(math.Ceil(budget/step) * step)
}
