package guard_test

import (
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/guard"
	"splay/internal/power/lease"
)

func TestALimitThatIsResetWithNoAgentComesBackWithinTheAllocation(t *testing.T) {
	r := floored(hardware(1))
	r.guard.Order(r.now, &guard.Order{
		Seq: r.seq + 1, Limits: []site.Watts{900}, Standing: []site.Watts{1500}, Sealed: true,
		Budget: 300, Expiry: r.now.Add(500 * ms), Fallback: lease.Fallback{Kept: 300, Allocation: 300},
	})
	r.run(time.Second)
	r.reset(0)
	r.run(10 * time.Second)
	r.expect(t, 300, 900)
}
