package ramp

import (
	"testing"

	"splay/internal/base/site"
)

func TestASuggestedBudgetCoversAFullSiteAndATenthOfTheCap(t *testing.T) {
	for _, c := range []struct{ siteCap, unit, want site.Watts }{
		{6e6, 0, 1.1e6},
		{60e6, 0, 6e6},
		{60e6, 3.14e6, 9.5e6},
		{20e3, 0, 20e3},
		{0, 0, 1},
	} {
		if got := SuggestedBudget(c.siteCap, c.unit); got != c.want {
			t.Errorf("a cap of %v and a U of %v give %v, not %v", c.siteCap, c.unit, got, c.want)
		}
	}
}
