package nodemeter

import (
	"time"

	"splay/internal/base/mono"
)

// haste is how much faster refunds may be paid than they have lately been earned.
const haste = 1.25

// refunds is the account of what the node is owed.
type refunds struct {
	// provedJ is how much fuller the bucket would be if the windows were just where they are taken to be.
	// withheldJ is what that may be too high by, since they are not.
	provedJ, withheldJ float64
	since              mono.Time // no window that began earlier counts
	earnedW            float64   // the mean overcharge
	payableJ           float64   // what haste allows of the next payment
}

// prove adds joules, which may be negative, to a bucket that has room for roomJ. With less than
// nothing proved the bucket's own figure is the better one, and a new run starts from that.
func (r *refunds) prove(joules, roomJ float64) { r.provedJ = max(min(r.provedJ+joules, roomJ), 0) }

// age lets time pass, in which the part kept of the mean remains.
func (r *refunds) age(elapsed time.Duration, kept float64) {
	r.earnedW *= kept
	r.payableJ = haste * r.earnedW * elapsed.Seconds()
}

// Refund returns the joules to put in the bucket for the time of the latest Use. levelJ is what is in it, of sizeJ.
// If that is negative, the bucket is about to be taken for empty, which forgives as much of the overcharge.
func (a *Audit) Refund(levelJ, sizeJ float64) float64 {
	r := &a.refunds
	r.prove(min(levelJ, 0), sizeJ-levelJ)
	paidJ := max(min(r.provedJ-r.withheldJ, r.payableJ), 0)
	r.provedJ, r.payableJ = r.provedJ-paidJ, 0
	return paidJ
}

// Forfeit gives up all refunds for the time until now, as when the bucket's level was set by other means than its debts.
func (a *Audit) Forfeit(now mono.Time) { a.refunds.provedJ, a.refunds.since = 0, now }
