package nvml

import (
	"testing"

	"splay/internal/base/site"
)

// limitedTo is a node whose cards all have one limit.
type limitedTo struct {
	Node
	watts site.Watts
}

func (n limitedTo) Limit(int) (site.Watts, error) { return n.watts, nil }

func TestALimitOverSplaysFloorIsTheSitesOnceSplayNoLongerGoverns(t *testing.T) {
	for _, c := range []struct {
		governed     bool
		present, own site.Watts
	}{{true, 500, 700}, {false, 300, 700}, {false, 500, 500}} {
		dir := t.TempDir()
		if err := OpenOwnLimits(dir, true).Take(300); err != nil {
			t.Fatal(err)
		}
		own, err := OpenOwnLimits(dir, c.governed).of(limitedTo{watts: c.present}, 0, Card{UUID: "a", Lowest: 200, Standard: 700})
		if own != c.own || err != nil {
			t.Errorf("with %+v, the site's limit is %v: %v", c, own, err)
		}
	}
}
