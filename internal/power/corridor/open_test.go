package corridor

import (
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/test/openbug"
)

// Its agent took the last keeper's order, and froze before it had told its guard.
func TestANodeThatMovesAfterItWasCountedAsSteadyIsASwing(t *testing.T) {
	k := newKept()
	k.run(steadyAfter + 10*time.Second)
	report := idleReport(0, 1400)
	report.Was.Least = 0
	k.Serve(k.now, k.now, 2, report, 0)
	status := k.Status(k.now)
	openbug.Expect(t, "a frozen agent's late order is not counted", status.Doubt == NoDoubt, "a move of %v is counted as %v", report.Was.Width(), status.Moved[0].Watts)
}

func TestACorridorIsGuaranteedWithTheBallastOfRealAccelerators(t *testing.T) {
	k := newKept()
	k.run(steadyAfter + 10*time.Second)
	const node site.NodeID = 1
	report := idleReport(k.tickets[node], 0)
	report.Soft = true
	k.Serve(k.now, k.now, node, report, 0)
	doubt := k.Status(k.now).Doubt
	openbug.Expect(t, "the ledger counts least draws that real accelerators do not hold", doubt == SoftBallast, "the doubt is %d", doubt)
}
