package allocator

import (
	"time"

	"splay/internal/base/mono"
)

// A feeder that lends has all of its nodes renew, which takes eight times the requests of standing. Whatever makes one feeder want loans,
// such as a cut or the end of some jobs, usually makes all of them want loans at once, and the servers may be sized for standing. So
//
//	A feeder of a standing site lends only while its primary has room for the renewals, and much of the feeder is idle.
//
// The others go on resting, and their jobs have an equal share. That may be under the least level. They do not count as
// [Loans.Unlending], since admission would then start no job on them however idle they became.

const (
	// A renewing node costs its server as much time as standingPerRenewing that stand.
	standingPerRenewing = 4
	// Renewals may fill 1/renewalHeadroom of a core. The rest is for a cut's calls, and for the feeders of a server that dies.
	renewalHeadroom = 3
	// Loans are worth those requests once 1/idleToLend of the feeder has no job, which leaves the others half as much again.
	idleToLend = 3
	// A Host has no room for crampedFor after it has had to pace its nodes.
	crampedFor = time.Minute
)

// goesOnStanding reports whether a feeder is to rest although its jobs may want loans. capped says that an outage cap leaves them
// little but loans. Nodes with no allocation cannot stand, so their feeder would gain nothing by resting.
func (f *feeder) goesOnStanding(r *roll, capped bool) bool {
	if !f.wouldStand() || f.ledger.Page().Part == 0 || capped {
		return false
	}
	return f.cramped || r.idle*idleToLend < r.idle+r.busy
}

// hasRoomToRenew reports whether this Host can carry the renewals of one of its feeders, beside those of the others that lend.
// It cannot while servers stall, since a lease does not outlast a stall.
func (h *Host) hasRoomToRenew(now mono.Time, wanting *feeder) bool {
	if now < h.crampedUntil || h.voucher.Stalled(now) {
		return false
	}
	renewing := 0
	for _, f := range h.feeders {
		if f == wanting || f.ledger.Primary() && !f.loans.Resting {
			renewing += len(f.nodes)
		}
	}
	load := renewing + (h.entrusted-renewing)/standingPerRenewing
	return load*renewalHeadroom <= h.contract.RenewsPerCore
}
