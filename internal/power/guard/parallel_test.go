package guard_test

import (
	"slices"
	"testing"

	"splay/internal/base/site"
)

// Eight writes of 45 ms would take 360 ms in turn, where the operator's bound is 100.
func TestSlowWritesSideBySideFloorTheNodeInsideItsLease(t *testing.T) {
	hw := hardware(8)
	hw.Actuation = 100 * ms
	r := floored(hw, sideBySide(45*ms))
	limits := slices.Repeat([]site.Watts{2000}, 8)
	r.order(r.cost(8*2000), 500*ms, limits...)
	r.run(hw.Actuation)
	r.expect(t, r.cost(8*2000), limits...)
	r.run(370*ms - hw.Actuation)
	r.expect(t, r.cost(8*2000), limits...)
	r.run(130 * ms)
	if r.exposure() != 0 || 8*r.status.WriteTime > hw.Actuation {
		t.Errorf("the limits are %d at the end of the lease, and a card's part of the writing is %v", r.inForce(), r.status.WriteTime)
	}
}
