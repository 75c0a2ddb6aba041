package state

import "splay/internal/base/site"

// Undrawn returns how far under its floor the node is sure to stay, as long as its free accelerators burn no ballast.
func (n *Node) Undrawn() site.Watts {
	if len(n.Assignment.Tasks) > 0 {
		return n.Raises(n.Free())
	}
	return n.Raises(n.Free()) + n.Wakes()
}

// unaccounted reports whether anything may be running on the node, whatever its tasks are.
func (n *Node) unaccounted() bool {
	return n.Mode == site.Shadow || n.Margin > 0 || n.Foreign > 0 || n.Absent || n.Revoked
}

// Raises returns by how much a job on some of the node's accelerators raises their lowest draw.
func (n *Node) Raises(slots site.Slots) site.Watts {
	if n.unaccounted() {
		return 0
	}
	return site.Watts((slots &^ n.Unsound()).Count()) * n.idleToFloor()
}

func (n *Node) idleToFloor() site.Watts {
	h := &n.Hardware
	return max(h.Cost(h.Floor)-h.Cost(h.Idle), 0)
}

// Wakes returns by how much more the node's first task raises its lowest draw, even one with no accelerator.
func (n *Node) Wakes() site.Watts {
	if n.unaccounted() || n.Mode != site.Schedule || n.Unsound() != 0 {
		return 0
	}
	return max(n.Hardware.Gap()-site.Watts(n.Hardware.Accelerators)*n.idleToFloor(), 0)
}
