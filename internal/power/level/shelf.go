package level

// A shelf keeps the members' claims side by side in the members' order. Each plan reads them all,
// and if they lay apart it would wait for memory at every member.
type shelf struct{ claims, spare []Claim }

// tidy moves the claims to the shelf. Those of a member that then gains one leave it until the next time.
func (s *shelf) tidy(nodes []member) {
	s.claims, s.spare = s.spare[:0], s.claims
	for i := range nodes {
		s.claims = append(s.claims, nodes[i].demand.Claims...)
	}
	rest := s.claims
	for i := range nodes {
		n := len(nodes[i].demand.Claims)
		nodes[i].demand.Claims, rest = rest[:n:n], rest[n:]
	}
}
