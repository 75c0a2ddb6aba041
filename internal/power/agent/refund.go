package agent

import (
	"time"

	"splay/internal/base/mono"
	"splay/internal/power/lease"
	"splay/internal/power/nodemeter"
)

// refund tells the audit of the node's own meter what the time until now has cost, of which debtJ was beyond
// the grants. It returns the joules that the meter has proved the bucket to be owed.
func (a *Agent) refund(now mono.Time, elapsed time.Duration, debtJ float64) float64 {
	b := &a.bucket
	if a.audit == nil || b.at == 0 {
		return 0
	}
	used := nodemeter.Energy{Stated: float64(a.request.Draw) * elapsed.Seconds()}
	measured := elapsed <= lease.Term && a.running != 0 // Cards are read only once the node knows its tasks.
	if measured && b.sizeJ > 0 {
		used.Charged, used.Debt = (float64(a.hw.NodeFloor())+b.drawW)*elapsed.Seconds()+b.backdatedJ, debtJ
	} else {
		a.audit.Forfeit(now)
	}
	if !measured || a.sensors.bad != 0 {
		a.audit.Blind(now)
	}
	levelJ := b.full*b.sizeJ - debtJ
	a.audit.Use(now, used)
	a.audit.Look(now, b.sizeJ-levelJ)
	return a.audit.Refund(levelJ, b.sizeJ)
}
