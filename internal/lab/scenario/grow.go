package scenario

import (
	"cmp"
	"slices"
)

// Busy returns how many accelerators all the jobs take together.
func (s *Scenario) Busy() (accelerators int) {
	for i := range s.Groups {
		accelerators += s.Groups[i].Count * s.Groups[i].Accelerators
	}
	return accelerators
}

// Grown returns the site with more nodes behind the same caps, and more of the same jobs in proportion.
// The jobs that it had are drawn as before. The result has not been checked.
func (s *Scenario) Grown(nodes int) *Scenario {
	grown := *s
	grown.Site.Nodes, grown.Kinds = nodes, slices.Clone(s.Kinds)
	for i := range grown.Kinds {
		grown.Kinds[i].Nodes = s.Kinds[i].Nodes * nodes / s.Site.Nodes
	}
	grown.Fill(s.Busy() * nodes / s.Site.Nodes)
	return &grown
}

// Fill adds jobs to the groups, in proportion to their counts, until no more fit in so many accelerators.
func (s *Scenario) Fill(accelerators int) {
	before, busy := s.Groups, s.Busy()
	s.Groups = slices.Clone(before)
	order := make([]int, len(before))
	for i := range before {
		order[i], s.Groups[i].Count = i, before[i].Count*accelerators/busy
	}
	// Those that rounding has cost the most get the rest.
	lost := func(i int) int { return before[i].Count * accelerators % busy }
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(lost(b), lost(a)) })
	for left, added := accelerators-s.Busy(), true; added; {
		added = false
		for _, i := range order {
			if g := &s.Groups[i]; g.Accelerators <= left {
				g.Count, left, added = g.Count+1, left-g.Accelerators, true
			}
		}
	}
}
