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

// carryMetered returns the findings that hold under a new wiring. A load that is over what was stated has not gone because the file has changed.
func (s *State) carryMetered(findings []Metered, next *wired) (carried []Metered) {
	for _, m := range findings {
		if i, known := next.Find(m.Name); known && m.Excess > 0 && s.version >= V4 {
			m = Metered{Name: m.Name, Stated: next.Other(i), Excess: max(m.Stated+m.Excess-next.Other(i), 0)}
		}
		if m.applies(next) && (m.Excess != 0 || s.version < V4) {
			carried = append(carried, m)
		}
	}
	return carried
}

// dropsMetered refuses a wiring that lacks a limit of the present one on which a meter has shown more other load than is stated.
func (s *State) dropsMetered(next *wired) *Refusal {
	for _, m := range s.head.Division.Metered {
		if _, kept := next.Find(m.Name); !kept && m.Excess > 0 && s.version >= V4 {
			return refuse(Conflict, "the meter on %q has shown %v of other load, and this wiring leaves that limit out; first state that load, or take its meter out of the wiring",
				m.Name, m.Stated+m.Excess)
		}
	}
	return nil
}
