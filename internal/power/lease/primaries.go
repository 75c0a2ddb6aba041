package lease

import (
	"slices"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
)

const (
	// A primary that many nodes have not reached for astrayFor is replaced. Like one
	// that is relieved of a feeder, it then gets none for avoidFor.
	astrayFor = 500 * time.Millisecond
	avoidFor  = time.Minute
	// One that any node has not reached for strayFor loses only that feeder, for as long. A recount waits
	// longer than that for such a node, and would leave it at its floor.
	strayFor = 1500 * time.Millisecond
	// At most mostTries other servers are tried for it in that time.
	mostTries = 3
	// The controllers could serve a site of up to smallSite nodes without its allocators.
	smallSite = 2000

	// One feeder moves in each moveEvery to even the load, and one from each server that needs relief.
	moveEvery = time.Second
	// Relief takes no server past mostLoad times the mean number of feeders.
	mostLoad = 1.5

	// A new leader gives a new feeder no primary for up to muster, while an allocator is still starting.
	muster = 10 * time.Second
)

// primary returns who should serve a feeder and, if that is a change, why.
func (s *Steward) primary(now mono.Time, book *Book, id site.FeederID, load *Load, health *Health) (Incarnation, Reason) {
	page := &book.Feeders[id]
	if page.Epoch == 0 {
		starting := func(id site.ControllerID) bool { _, up := s.voucher.Hears(id); return !up }
		if within(now, s.began, muster) && slices.ContainsFunc(book.Allocators, starting) {
			return Incarnation{}, ""
		}
		if followed, follows := s.followed(book, id); follows {
			return followed, NewFeeder
		}
		idlest, _ := s.idlest(book, s.voucher.Servers(), func(site.ControllerID) bool { return true })
		return idlest, NewFeeder
	}
	if s.voucher.Down(page.Primary) {
		standby := s.voucher.Route(id).Standby // Its nodes are there already.
		if page.Primary.ID == 0 {
			return standby, Restored
		}
		return standby, PrimaryDown
	}
	// Standing nodes count as strays at their last primary until their next heartbeats.
	regroups := s.voucher.stalls.stands && within(now, s.watches[id].moved, Regroup)
	if regroups || s.stays(book, page.Primary.ID, load) {
		return page.Primary, ""
	}
	return s.better(now, book, id, load, health)
}

// stays reports whether a standing feeder keeps a primary that is up, whatever else is wrong. It does while most servers are slow,
// and while its own is slow and still hears most of its nodes. Calls go as fast as a server can answer, so any that has many to make
// is strained for a while. A primary with well over its part of the feeders is still relieved.
func (s *Steward) stays(book *Book, primary site.ControllerID, load *Load) bool {
	v := s.voucher
	copes := v.stalls.stands && v.slow(primary) && load.Silent*4 < load.Basis
	if !copes && !v.Swamped() {
		return false
	}
	laden := (s.served(book, primary)-1)*len(v.Servers()) > len(book.Feeders)
	return !laden && slices.Contains(v.Servers(), primary)
}

// better returns who should serve a feeder whose primary is up and, if that is a change, why.
func (s *Steward) better(now mono.Time, book *Book, id site.FeederID, load *Load, health *Health) (Incarnation, Reason) {
	page := &book.Feeders[id]
	primary := page.Primary.ID
	// Moving a feeder to one that is overloaded would only cost its nodes their places.
	able := func(id site.ControllerID) bool {
		return slices.Contains(health.Fit, id) && !slices.Contains(health.Overloaded, id)
	}
	steady := func(id site.ControllerID) bool { return able(id) && !s.voucher.unsteady(now, id) }
	trusted := func(server site.ControllerID) bool {
		return !within(now, max(s.deposed[server], s.watches[id].missed[server]), avoidFor)
	}
	rested := func(id site.ControllerID) bool { return steady(id) && trusted(id) && !s.voucher.Strained(id) }
	if next := s.withinReach(now, book, id, load, rested); next.ID != 0 {
		return next, NodesAstray
	}

	overloaded := slices.Contains(health.Overloaded, primary)
	// A recount ends the leases of the nodes that a strained primary has driven away.
	stranding := page.Counting() && load.Strays > 0 && s.voucher.Strained(primary)
	if overloaded || stranding {
		if relief := s.relief(book, rested); relief.ID != 0 {
			if !stranding && (s.served(book, primary) == 1 || within(now, s.deposed[primary], moveEvery)) {
				return page.Primary, ""
			}
			s.deposed[primary] = now
			return relief, PrimarySlow
		}
	}

	if load.Overdrawn && able(primary) {
		return page.Primary, ""
	}
	if !page.Counting() && now >= s.moveAt {
		if followed, follows := s.followed(book, id); follows && rested(followed.ID) {
			if followed == page.Primary {
				return followed, ""
			}
			s.moveAt = now.Add(moveEvery)
			return followed, JoinsGroup
		}
		// Slow nodes stray from any primary, so an overload from too many feeders outweighs that suspicion.
		laden := overloaded && s.tooMany(book, s.served(book, primary))
		return s.evenOut(now, book, page.Primary, !slices.Contains(health.Fit, primary), func(id site.ControllerID) bool {
			return steady(id) && (laden || trusted(id))
		})
	}
	return page.Primary, ""
}

// evenOut returns the idlest candidate in place of a primary that is unfit, or has two feeders more.
func (s *Steward) evenOut(now mono.Time, book *Book, primary Incarnation, unfit bool, candidate func(site.ControllerID) bool) (Incarnation, Reason) {
	if !unfit && s.served(book, primary.ID) <= s.countFeeders(book).fewest+1 {
		return primary, "" // as nearly always, so the search is spared
	}
	idlest, feeders := s.idlest(book, s.voucher.Servers(), candidate)
	if idlest.ID == 0 || !unfit && s.served(book, primary.ID) <= feeders+1 {
		return primary, ""
	}
	if s.moveAt = now.Add(moveEvery); unfit {
		return idlest, PrimaryUnfit
	}
	return idlest, PrimaryBusy
}

// withinReach returns who should take a feeder from a primary that some of its nodes cannot reach, if anybody should.
func (s *Steward) withinReach(now mono.Time, book *Book, id site.FeederID, load *Load, rested func(site.ControllerID) bool) (next Incarnation) {
	w, page := &s.watches[id], &book.Feeders[id]
	primary := page.Primary.ID
	many, strained := lasted(now, w.straying, astrayFor), s.voucher.Strained(primary)
	// When most servers are strained, nodes stray from all of them, and the first to recover would get every feeder.
	driven := strained && s.voucher.Crowded() && load.Reached > 0
	// Where machines stall, some node or other is nearly always on its way back from the standby.
	passing := s.voucher.stalls.frequent && !lasted(now, w.straying, LongestStall)
	// A node takes up to half a second to give up on a new primary, while the wait for the close runs from the opening.
	closing := page.Oldest < page.Epoch && lasted(now, w.opened, strayFor) && lasted(now, w.stray, astrayFor)
	stranded := closing || lasted(now, w.stray, strayFor)
	if driven || passing || !many && (strained || !stranded) {
		return Incarnation{}
	}
	if w.missed[primary] = now; many {
		s.deposed[primary] = now
	}
	if many || w.tried(now) <= mostTries {
		next, _ = s.idlest(book, s.voucher.Servers(), rested)
	}
	// The controllers are spared a large site's feeders, unless nobody else can serve one at all.
	if next.ID == 0 && !strained && (load.Reached == 0 || book.Enrolled <= smallSite) {
		next, _ = s.idlest(book, book.Voters, func(id site.ControllerID) bool {
			return !s.voucher.Strained(id) && !within(now, w.missed[id], avoidFor) && !slices.Contains(s.voucher.Servers(), id)
		})
	}
	return next
}

// tried returns how many servers have lately been out of some node's reach.
func (w *watch) tried(now mono.Time) (servers int) {
	for _, at := range w.missed {
		if within(now, at, avoidFor) {
			servers++
		}
	}
	return servers
}

// relief returns the rested server that should take a feeder from a strained one, if any.
func (s *Steward) relief(book *Book, rested func(site.ControllerID) bool) Incarnation {
	idlest, feeders := s.idlest(book, s.voucher.Servers(), rested)
	if s.voucher.Crowded() || s.tooMany(book, feeders+1) {
		return Incarnation{}
	}
	return idlest
}

// tooMany reports whether so many feeders are far more than a server's part.
func (s *Steward) tooMany(book *Book, feeders int) bool {
	return float64(feeders*len(s.voucher.Servers())) > mostLoad*float64(len(book.Feeders))
}

// idlest returns the candidate that is up and has the fewest feeders, if any.
func (s *Steward) idlest(book *Book, among []site.ControllerID, candidate func(site.ControllerID) bool) (best Incarnation, feeders int) {
	for _, id := range among {
		who, up := s.voucher.Hears(id)
		if !up || !candidate(id) {
			continue
		}
		if n := s.served(book, id); best.ID == 0 || n < feeders {
			best, feeders = who, n
		}
	}
	return best, feeders
}
