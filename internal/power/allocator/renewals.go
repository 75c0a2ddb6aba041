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

// renewalTerms is what a Host adds to a feeder's own nodes in deciding whether they may stop standing.
type renewalTerms struct {
	room         bool // as [Host.hasRoomToRenew]
	outageCapped bool // as [Host.outageCapped]
	restored     bool // the Book is held after a restore
}

func (h *Host) renewalTerms(now mono.Time, f *feeder) renewalTerms {
	if !f.wouldStand() {
		return renewalTerms{}
	}
	return renewalTerms{room: h.hasRoomToRenew(now, f), outageCapped: h.outageCapped(), restored: h.voucher.Book().Held}
}

// goesOnStanding reports whether a feeder is to rest although its jobs may want loans. nearEqual says that its allocations are
// about an equal share. If an outage cap keeps them lower, the jobs have little but loans, so it lends whatever the room.
//
// A feeder with no share has nothing to lend, and its nodes stand on their floors. So it is with every idle feeder under a low cap.
func (f *feeder) goesOnStanding(r *roll, terms renewalTerms, nearEqual bool) bool {
	if !f.wouldStand() || terms.restored || terms.outageCapped && !nearEqual {
		return false
	}
	muchIdle := r.idle*idleToLend >= r.idle+r.busy
	worthLending := muchIdle && r.busy > 0 && f.ledger.Page().Share > 0
	return !terms.room || !worthLending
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
