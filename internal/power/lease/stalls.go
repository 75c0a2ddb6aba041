package lease

import (
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
)

// A server that misses its pings for a quarter of a second loses its feeders, since its nodes' leases would not last much longer.
// Standing nodes have no leases, and each feeder that moves costs several asks of every node. Where servers stall, those moves
// load the others until they stall too. So on a standing site
//
//	A server is given up only once it has been silent for well over the longest stall that any has lately come back from.
//
// A site whose servers run steadily fails over as fast as any other. Routes are advice, so none of this can break the cap.

const (
	// A server may be silent for stallMargin times the longest stall of the last stallMemory, and for at most LongestStall.
	stallMargin  = 8
	stallMemory  = time.Minute
	LongestStall = 3 * time.Second
	// That is so only after stallsToExcuse in that time. One pause must not slow the failover from a later death.
	stallsToExcuse = 3
	// A server is given no feeder from one that is up for unsteadyFor after a stall.
	unsteadyFor = 10 * time.Second
	// A lower cap waits no longer than this for a server that may be dead.
	longestStallInCut = time.Second
	// When half of the allocators fall silent together, their feeders would swamp the controllers, on which all else rests.
	longestSharedStall = 10 * time.Second
)

// stalls is what a Voucher keeps of the servers' stalls.
type stalls struct {
	stands bool
	// longest is in rounds, and ended is when a stall of at least half of that last did.
	longest int
	ended   mono.Time
	// latest has when the last few ended, the earliest first, and frequent says that all of those are recent.
	latest   [stallsToExcuse]mono.Time
	frequent bool
}

// SetStanding says whether the site's nodes stand.
func (v *Voucher) SetStanding(stands bool) { v.stalls.stands = stands }

// Swamped reports whether half or more of a standing site's servers are slow. Whatever can wait should then not call the nodes.
func (v *Voucher) Swamped() bool { return v.stalls.stands && v.crowded }

// Stalled reports whether any other server of a standing site has lately stalled.
func (v *Voucher) Stalled(now mono.Time) bool {
	return within(now, v.stalls.latest[stallsToExcuse-1], stallMemory)
}

// strain returns the [Route.Strain] of a primary that is up.
func (v *Voucher) strain(id site.ControllerID) Strain {
	switch {
	case !v.stalls.stands:
		return Steady
	case v.Strained(id) && !v.Awaited(id):
		return Overloaded
	case v.crowded || v.slow(id):
		return Slow
	case v.stalls.frequent:
		return Unsteady
	}
	return Steady
}

// slow reports whether a server is strained, has just stalled, or is late and still excused.
func (v *Voucher) slow(id site.ControllerID) bool {
	p := v.peer(id)
	return p != nil && (p.strained > 0 || p.stalled > 0 || p.awaited())
}

// unsteady reports whether a server of a standing site is late, or has stalled or restarted within unsteadyFor. It is the
// idlest because that cost it its feeders, and it may lose the next ones in the same way. A new one may also have yet to hear that they stand.
func (v *Voucher) unsteady(now mono.Time, id site.ControllerID) bool {
	p := v.peer(id)
	return p != nil && (p.awaited() || within(now, p.resumed, unsteadyFor))
}

// Awaited reports whether a server is silent, and would have been given up had servers not lately stalled.
func (v *Voucher) Awaited(id site.ControllerID) bool {
	p := v.peer(id)
	return p != nil && p.awaited()
}

func (p *peer) awaited() bool { return p.missed >= missedQuiet && p.up() }

// noteStall takes the first answer of a peer after those that it has missed. One that has restarted did not stall.
func (v *Voucher) noteStall(now mono.Time, p *peer, boot uint64) {
	s := &v.stalls
	if !s.stands || p.missed < missedQuiet || p.Boot == 0 {
		return
	}
	p.resumed = now
	if p.Boot != boot {
		return
	}
	p.stalled = int(recovery / PingEvery)
	copy(s.latest[:], s.latest[1:])
	s.latest[stallsToExcuse-1] = now
	if 2*p.missed >= s.longest {
		s.longest, s.ended = max(s.longest, p.missed), now
	}
}

// excuseStalls sets how many rounds each peer may miss.
func (v *Voucher) excuseStalls(now mono.Time) {
	s := &v.stalls
	if !within(now, s.ended, stallMemory) {
		s.longest = 0
	}
	s.frequent = within(now, s.latest[0], stallMemory)
	excused := 0
	if s.frequent {
		excused = min(stallMargin*s.longest, int(LongestStall/PingEvery))
	}
	if v.mostAllocatorsLate() {
		excused = int(longestSharedStall / PingEvery)
	}
	if v.book.cutsWait() {
		excused = min(excused, int(longestStallInCut/PingEvery))
	}
	if !s.stands {
		excused = 0
	}
	for _, id := range v.ids {
		// One that has been given up stays so until it answers.
		if p := v.peer(id); excused < p.excused || !p.lost() {
			p.excused = excused
		}
	}
}

// cutsWait reports whether any lower cap has yet to come into force.
func (b *Book) cutsWait() bool {
	for i := range b.Feeders {
		if b.cutWaits(&b.Feeders[i]) {
			return true
		}
	}
	return false
}

func (v *Voucher) mostAllocatorsLate() bool {
	late := 0
	for i := range v.allocators {
		if v.allocators[i].missed >= missedQuiet {
			late++
		}
	}
	return late > 1 && 2*late >= len(v.allocators)
}
