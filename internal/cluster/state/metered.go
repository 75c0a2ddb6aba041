package state

import (
	"slices"

	"splay/internal/base/site"
	"splay/internal/power/wiring"
)

// Metered is by how much a limit's other load is over what the wiring states, as the leader has found from its meter. It is usually negative.
type Metered struct {
	Name   string     `cbor:"1,keyasint,omitempty" since:"3"`
	Excess site.Watts `cbor:"2,keyasint,omitempty" since:"3"`
	// Stated is the [wiring.Tree.Other] that Excess is from. Under any other, the finding is void.
	Stated site.Watts `cbor:"3,keyasint,omitempty" since:"3"`
}

// OtherLoad returns what a limit keeps for all the load on it that is no node's.
func (s *State) OtherLoad(limit int) site.Watts {
	other := s.wired.Other(limit)
	for _, m := range s.head.Division.Metered {
		if m.Name == s.wired.Elements[limit].Name {
			other += m.Excess
		}
	}
	return other
}

// applies reports whether a finding is good under a wiring. While anything is down the loads are not where they were measured, so none frees watts.
func (m Metered) applies(w *wired) bool {
	i, known := w.Find(m.Name)
	if !known || w.Elements[i].Meter == 0 || m.Stated != w.Other(i) {
		return false
	}
	return m.Stated+m.Excess >= w.Elements[i].OtherLeast && m.Excess <= wiring.MaxHard && (m.Excess >= 0 || len(w.Down) == 0)
}

func (s *State) setMetered(findings []Metered) {
	for _, m := range findings {
		if m.applies(s.wired) {
			others := slices.DeleteFunc(slices.Clone(s.head.Division.Metered), func(old Metered) bool { return old.Name == m.Name })
			s.head.Division.Metered, s.redivide = append(others, m), true
		}
	}
}
