package corridor

import (
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/test/openbug"
)

func TestACorridorIsGuaranteedWithTheBallastOfRealAccelerators(t *testing.T) {
	k := newKept()
	k.run(steadyAfter + 10*time.Second)
	const node site.NodeID = 1
	report := idleReport(k.tickets[node], 0)
	report.Soft = true
	k.Serve(k.now, node, report, 0)
	doubt := k.Status(k.now).Doubt
	openbug.Expect(t, "the ledger counts least draws that real accelerators do not hold", doubt == SoftBallast, "the doubt is %d", doubt)
}
