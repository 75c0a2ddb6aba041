package state

import (
	"cmp"
	"slices"

	"splay/internal/base/site"
	"splay/internal/power/wiring"
)

// Jobs are admitted on all of a pool's slices, but sealed and resting nodes lend each other none. There a node whose jobs need more
// than its slice has a raise: watts that are set aside for it before the limits are divided, and that every slice of its comes to.
//
//	slice = max(Part × NodePeak, Raise.Ceiling)
//
// Invariant: the Parts leave room for each raise's Watts and Highest, and a Ceiling passes
// what its node already has only by a Fit that finds every other node within its slices or a holdout.
//
//	0 s   Raft commits a raise. The neighbours' Parts fall, and the node keeps the ceiling that it had.
//	2 s   A Fit says that the neighbours have confirmed, and the node's Ceiling comes to Watts.
//	9 s   Raft commits the raise's end. Its Ceiling falls at once, and its Highest stays.
//	11 s  A Fit says that the node has confirmed, or makes it a holdout. The neighbours' Parts rise by what is free.
//
// The limits hold whatever the leader proposes, since raises that a limit has no room for are shrunk. reslice.go proposes.

// Raise is a node's ceiling where that is over its even slice. All its watts include the node's floor.
type Raise struct {
	Node site.NodeID `cbor:"1,keyasint,omitempty" since:"3"`
	// Watts are set aside for the node, and it is told of Ceiling, which is no higher. Highest is the most that it may still go by.
	Watts   site.Watts `cbor:"2,keyasint,omitempty" since:"3"`
	Ceiling site.Watts `cbor:"3,keyasint,omitempty" since:"3"`
	Highest site.Watts `cbor:"4,keyasint,omitempty" since:"3"`
}

// SetRaises is the leader's, and replaces all the raises. Only their Node and Watts count.
type SetRaises struct {
	// Changed is the [lease.Wiring.Changed] that they were worked out from. With any other the command does nothing.
	Changed uint64  `cbor:"1,keyasint,omitempty" since:"3"`
	Raises  []Raise `cbor:"2,keyasint,omitempty" since:"3"`
	// NoneKept says that the nodes have confirmed the end of every raise that was [Division.Kept].
	NoneKept bool `cbor:"540,keyasint,omitempty" since:"4"`
}

// raiseOf returns a node's among raises that are in order, or one of no watts.
func raiseOf(raises []Raise, id site.NodeID) Raise {
	i, found := slices.BinarySearchFunc(raises, id, func(r Raise, id site.NodeID) int { return cmp.Compare(r.Node, id) })
	if !found {
		return Raise{Node: id}
	}
	return raises[i]
}

func (r Raise) falls() bool { return r.Highest > r.Ceiling }

// RaisedCeiling is [State.Ceiling] with the node's raise.
func (s *State) RaisedCeiling(node *Node) site.Watts {
	return max(s.ceilingOf(node), raiseOf(s.head.Division.Raises, node.ID).Ceiling)
}

// FixedWithRaises is [State.Fixed] with all that the raises take.
func (s *State) FixedWithRaises() wiring.Fixed {
	return s.fixedAt(s.wired, func(node *Node) site.Watts {
		return max(s.held(node), raiseOf(s.head.Division.Raises, node.ID).takes())
	})
}

func (r Raise) takes() site.Watts { return max(r.Watts, r.Highest) }

func (s *State) setRaises(c *SetRaises) {
	if !s.wired.limited || c.Changed != s.head.Book.Wiring.Changed {
		return
	}
	var raises []Raise
	for node := range s.Nodes(0) {
		raise := raiseOf(s.head.Division.Raises, node.ID)
		raise.Watts = min(max(raiseOf(c.Raises, node.ID).Watts, 0), node.Hardware.NodePeak())
		raise.Ceiling = min(raise.Watts, s.RaisedCeiling(node))
		raise.Highest = max(raise.Highest, raise.Ceiling)
		if raise != (Raise{Node: node.ID}) {
			raises = append(raises, raise)
		}
	}
	s.divideWith(raises, false)
	if c.NoneKept {
		s.endKeeping()
	}
}

// shrinkRaises returns as much of some raises as the limits have room for, beside the floors and the holdouts.
// That is a part of the way in some racks, and all of it in the others.
func (s *State) shrinkRaises(raises []Raise, parts map[int]wiring.Part) (shrunk []Raise) {
	for _, raise := range raises {
		node := s.Node(raise.Node)
		if node == nil {
			continue
		}
		rack, listed := s.RackIndex(node)
		if part, short := parts[rack]; listed && short {
			has := min(s.held(node), raise.Watts)
			raise.Watts = has + part.Of(raise.Watts-has)
			raise.Ceiling = min(raise.Ceiling, raise.Watts)
		}
		shrunk = append(shrunk, raise)
	}
	return shrunk
}

// confirmedRaises returns the raises once each node has confirmed its Ceiling or has become a holdout.
func (s *State) confirmedRaises() (raises []Raise) {
	for _, raise := range s.head.Division.Raises {
		raise.Highest = raise.Ceiling
		if raise.Watts > 0 {
			raises = append(raises, raise)
		}
	}
	return raises
}

// grantRaises tells the nodes of all that is set aside for them. No ceiling falls by that, so nothing is to be confirmed.
func (s *State) grantRaises() {
	d := &s.head.Division
	before := d.Raises
	d.Raises = nil
	for _, raise := range before {
		d.Raises = append(d.Raises, Raise{raise.Node, raise.Watts, raise.Watts, raise.Watts})
	}
	if !slices.Equal(before, d.Raises) {
		s.noteSlices(nil, before)
	}
}
