package history

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"splay/internal/power/curtail"
)

func TestAKilledLeaderLosesOnlyItsLastSecondOfManySeries(t *testing.T) {
	const limits, meters, seconds = 2100, 256, 12
	r := newRig(t)
	loads := make([]Load, limits)
	for i := range loads {
		loads[i] = Load{Scope: curtail.Scope{Limit: fmt.Sprint("r", i)}, Cap: Cap{InForce: 50_000}, Draw: 40_000}
	}
	for range seconds {
		r.draw(second, 900_000)
		r.limits(loads)
		for _, load := range loads[:meters] {
			r.Meter(load.Scope.Limit, r.now.time(), load.Draw, load.Cap, 1500*time.Millisecond)
		}
	}
	r.kill(2 * second)
	whole := 0
	for _, f := range r.report().GetFindings() {
		if strings.Contains(f.GetSeries(), "/r") && f.GetMeasuredS() >= seconds-3 { // a meter's first reading spans nothing
			whole++
		}
	}
	if whole != limits+meters {
		t.Errorf("%d of %d series are whole", whole, limits+meters)
	}
}
