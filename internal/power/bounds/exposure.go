package bounds

import "splay/internal/base/site"

// Exposure is what a node may draw, or the sum of that over some nodes.
type Exposure struct {
	// Floors is what is reserved whatever is granted. Undrawn is the part of it
	// that is sure not to be drawn, as long as the free accelerators burn no ballast.
	Floors, Undrawn site.Watts
	// Asleep is the part of Undrawn that rests on the stated draw of a whole node with no job. No reading of an accelerator shows it.
	Asleep site.Watts
	// Regained is what Undrawn and the ends of the node's tasks would gain if its agent ran and had no doubt, as it does after a restart.
	Regained site.Watts
	// Failed is what the accelerators that are out of service may draw on top, whatever they are told.
	Failed site.Watts
	// Lifted is the same for a node that has left splay's limits, as far as the caps had no room to reserve its peak.
	Lifted site.Watts
	// Suspect is what no other job may count on. Beside Failed, it has the accelerators that are
	// doubtful, and those out of service that are at their floors now but that a task may raise.
	Suspect site.Watts
	// Shielded is what protected jobs need above the floors.
	Shielded site.Watts
	// Most is the draw with every accelerator at its peak. A node that is only switched off has it too, since it may be started.
	Most site.Watts
}

// Always returns what no grant and no order to the accelerators can lower.
func (e Exposure) Always() site.Watts { return e.Floors + e.Failed + e.Lifted }

// Plus returns a sum with a node's Exposure, or with sign -1 without it.
func (e Exposure) Plus(node Exposure, sign site.Watts) Exposure {
	e.Floors += sign * node.Floors
	e.Undrawn += sign * node.Undrawn
	e.Asleep += sign * node.Asleep
	e.Regained += sign * node.Regained
	e.Failed += sign * node.Failed
	e.Lifted += sign * node.Lifted
	e.Suspect += sign * node.Suspect
	e.Shielded += sign * node.Shielded
	e.Most += sign * node.Most
	return e
}

// Sum returns one of the terms that an Exposure has. It has no part in any other.
func (e *Exposure) Sum(term Term) site.Watts {
	switch term {
	case Floors:
		return e.Floors
	case Always:
		return e.Always()
	case Failed:
		return e.Failed
	case Span:
		return e.Most - e.Floors
	case Suspect:
		return e.Suspect
	case Shielded:
		return e.Shielded
	case Undrawn:
		return e.Undrawn
	default:
		return 0
	}
}
