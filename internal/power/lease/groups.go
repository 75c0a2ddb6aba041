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
	s.counts.valid = false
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

// feederCounts counts the feeders of each server. A plan asks for those counts once for each feeder and each server, and changes few of them.
type feederCounts struct {
	// valid says that the counts are of this plan's groups, and of the Book that has this version.
	valid   bool
	version uint64
	served  map[site.ControllerID]int
	// fewest is the lowest count of any server that should serve feeders and is up.
	fewest int
}

// countFeeders returns the counts of a Book.
func (s *Steward) countFeeders(book *Book) *feederCounts {
	c := &s.counts
	if c.valid && c.version == book.Version {
		return c
	}
	*c = feederCounts{valid: true, version: book.Version, served: map[site.ControllerID]int{}, fewest: len(book.Feeders)}
	for id, first := range s.firsts {
		server := book.Feeders[id].Primary.ID
		follows := int(first) != id && book.Feeders[first].Primary.ID == server
		if !follows {
			c.served[server]++
		}
	}
	for _, id := range s.voucher.Servers() {
		if _, up := s.voucher.Hears(id); up {
			c.fewest = min(c.fewest, c.served[id])
		}
	}
	return c
}

// served returns how many feeders a server is the primary of. Those of a group that it has count as one.
func (s *Steward) served(book *Book, server site.ControllerID) int {
	return s.countFeeders(book).served[server]
}
