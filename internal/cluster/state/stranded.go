package state

import (
	"slices"

	"splay/internal/base/site"
)

// The wiring that a restore is given may lack a limit that the backup has lowered or down. The order may have been lifted since,
// or the file may have the limit under another name. Only the operator knows, so the order is kept, and stops the confirmation.

// Stranded are the orders on limits that the wiring lacks.
type Stranded struct {
	Lowered []LimitCap `cbor:"1,keyasint,omitempty" since:"4"`
	Down    []string   `cbor:"2,keyasint,omitempty" since:"4"`
	// Metered are the findings of more other load than was stated.
	Metered []Metered `cbor:"3,keyasint,omitempty" since:"4"`
}

// strandOrders takes the orders out of the Division. What a curtailment has lowered is worked out again.
func (s *State) strandOrders() {
	d, was := &s.head.Division, s.head.Stranded
	ordered := slices.DeleteFunc(slices.Clone(d.Lowered), func(order LimitCap) bool { return order.Cause != ByOperator })
	shown := slices.DeleteFunc(slices.Clone(d.Metered), func(m Metered) bool { return m.Excess <= 0 })
	s.head.Stranded = Stranded{slices.Concat(was.Lowered, ordered), slices.Concat(was.Down, d.Down), slices.Concat(was.Metered, shown)}
	d.Lowered, d.Down, d.Metered = nil, nil, nil
}

// placeOrders gives the stranded orders back to those limits which a wiring that is about to be taken has.
// What is down goes back by [Wiring.index].
func (s *State) placeOrders(next *wired) {
	var left Stranded
	lowered := slices.Clone(s.head.Division.Lowered)
	for _, order := range s.head.Stranded.Lowered {
		if next.hard(order.Name) != 0 {
			lowered = append(lowered, order)
		} else {
			left.Lowered = append(left.Lowered, order)
		}
	}
	for _, name := range s.head.Stranded.Down {
		if _, known := next.Find(name); !known || !next.limited {
			left.Down = append(left.Down, name)
		}
	}
	for _, m := range s.head.Stranded.Metered {
		if _, known := next.Find(m.Name); known {
			s.head.Division.Metered = append(slices.Clip(s.head.Division.Metered), m)
		} else {
			left.Metered = append(left.Metered, m)
		}
	}
	slices.SortFunc(lowered, LimitCap.compare)
	s.head.Division.Lowered, s.head.Stranded = lowered, left
}

// liftStranded ends a limit's stranded orders, and reports whether it had any.
func (s *State) liftStranded(name string) bool {
	was := s.head.Stranded
	var left Stranded
	left.Lowered = append(left.Lowered, slices.DeleteFunc(slices.Clone(was.Lowered), func(order LimitCap) bool { return order.Name == name })...)
	left.Down = append(left.Down, slices.DeleteFunc(slices.Clone(was.Down), func(down string) bool { return down == name })...)
	left.Metered = append(left.Metered, slices.DeleteFunc(slices.Clone(was.Metered), func(m Metered) bool { return m.Name == name })...)
	s.head.Stranded = left
	return len(left.Lowered)+len(left.Down)+len(left.Metered) < len(was.Lowered)+len(was.Down)+len(was.Metered)
}

// strandedOrder names an order that binds nothing for want of its limit, or returns nil.
func (s *State) strandedOrder(at site.Time) *Refusal {
	const lacks = "the wiring has no such limit; apply one that has, or order the same under its present name and "
	if lowered := s.head.Stranded.Lowered; len(lowered) > 0 {
		return refuse(Conflict, "the backup has %q lowered to %v, and "+lacks+"run `splay wiring cap %[1]s none`", lowered[0].Name, lowered[0].Watts)
	}
	if down := s.head.Stranded.Down; len(down) > 0 {
		return refuse(Conflict, "the backup has %q down, and "+lacks+"run `splay wiring cap %[1]s none`", down[0])
	}
	if shown := s.head.Stranded.Metered; len(shown) > 0 {
		return refuse(Conflict, "the backup keeps %[2]v for the other load that the meter on %[1]q has shown, and the wiring has no such limit; "+
			"apply one that has, or state that load under its present name and run `splay wiring cap %[1]s none`", shown[0].Name, shown[0].Stated+shown[0].Excess)
	}
	if c := s.curtailmentOutside(at, s.wired); c != nil {
		return refuse(Conflict, "the backup has a curtailment of %q, and "+lacks+"run `splay curtail end %d`", c.Scope.Limit, c.ID)
	}
	return nil
}

// curtailmentOutside returns an unfinished curtailment of a limit that a wiring lacks, or nil.
func (s *State) curtailmentOutside(at site.Time, w *wired) *Curtailment {
	for i := range s.head.Curtailments {
		if c := &s.head.Curtailments[i]; c.Scope.Limit != "" && at < c.Course.Until && w.hard(c.Scope.Limit) == 0 {
			return c
		}
	}
	return nil
}
