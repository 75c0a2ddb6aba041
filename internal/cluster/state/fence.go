package state

import "splay/internal/base/site"

// Fencing names one run of the command that powers a node off. The node takes no job while it bears
// one, since it may come back at any time before the command acts.
type Fencing struct {
	// By is the controller that runs the command, and Run that controller's [Origin.Run].
	By  site.ControllerID `cbor:"1,keyasint"`
	Run uint64            `cbor:"2,keyasint"`
	At  site.Time         `cbor:"3,keyasint" clock:"moves"`
	// From is the controller's address. One that is moved may run at two.
	From string `cbor:"4,keyasint,omitempty" since:"2"`
}

// SetFence closes a node for a Fencing, unless it bears another. With Lift it opens the node again, if it bears this one.
type SetFence struct {
	Node    site.NodeID `cbor:"1,keyasint"`
	Fencing Fencing     `cbor:"2,keyasint"`
	Lift    bool        `cbor:"3,keyasint,omitempty"`
	// Off says that the command succeeded. To lift no Fencing, without Off, says that the node has been heard again.
	Off bool `cbor:"4,keyasint,omitempty" since:"2"`
}

// BeingFenced reports whether a command to power the node off may yet act.
func (n *Node) BeingFenced() bool { return n.Fencing != Fencing{} }

func (s *State) setFence(c SetFence) {
	from, to := Fencing{}, c.Fencing
	if c.Lift {
		from, to = to, from
	}
	if node := s.Node(c.Node); node != nil && node.Fencing == from {
		next := *node
		next.Fencing, next.Off = to, c.Off
		s.putNode(node, &next)
	}
}
