package state

import "splay/internal/power/corridor"

// Lending returns the room under the limits on the swing that a sealed site's feeders have lent each other. The caller must not change it.
func (s *State) Lending() *corridor.Lending { return &s.head.Contract.Lending }

// lendRoom applies the leader's next loans. It passes over any that were made from older ones, or that would create room.
func (s *State) lendRoom(next *corridor.Lending) {
	if next != nil && next.Follows(&s.head.Contract.Lending) {
		s.head.Contract.Lending = *next
	}
}
