package lease

import "splay/internal/base/site"

// Only feeders with one primary can pool their watts. So on a site with many small feeders, the Steward keeps runs of
// them together. The first of such a group is placed and moved as any feeder is, and the others follow it.

const (
	// A site with fewer than groupFrom feeders keeps them spread, so that it uses every server.
	groupFrom = 10
	// largestGroup is in nodes. A larger pool gains little, and its server's failure moves more at once.
	largestGroup = 256
)

// group works out the first feeder of each feeder's group, which may be itself.
// An operator adds allocators to spread the work, so a site that has any has no groups.
func (s *Steward) group(book *Book, loads []Load) {
	groups := s.allots && len(book.Feeders) >= groupFrom && len(book.Allocators) == 0
	s.firsts = s.firsts[:0]
	first, nodes := 0, largestGroup
	for id := range book.Feeders {
		load := &loads[id]
		if !groups || !load.Pools {
			s.firsts = append(s.firsts, site.FeederID(id))
			continue
		}
		if nodes+load.Enrolled > largestGroup {
			first, nodes = id, 0
		}
		s.firsts, nodes = append(s.firsts, site.FeederID(first)), nodes+load.Enrolled
	}
}

// followed returns the primary that a feeder is to follow, if it is to follow one and that is up.
func (s *Steward) followed(book *Book, id site.FeederID) (Incarnation, bool) {
	primary := book.Feeders[s.firsts[id]].Primary
	return primary, s.firsts[id] != id && !s.voucher.Down(primary)
}

// served returns how many feeders a server is the primary of. Those of a group that it has count as one.
func (s *Steward) served(book *Book, server site.ControllerID) (feeders int) {
	for id, first := range s.firsts {
		follows := int(first) != id && book.Feeders[first].Primary.ID == server
		if book.Feeders[id].Primary.ID == server && !follows {
			feeders++
		}
	}
	return feeders
}
