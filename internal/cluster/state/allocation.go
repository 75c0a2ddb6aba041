package state

import (
	"splay/internal/base/site"
	"splay/internal/power/lease"
)

// SetOutageCap orders the most that the site may draw while no node has a lease. With 0 only the caps bound that.
type SetOutageCap struct {
	Watts site.Watts `cbor:"100,keyasint,omitempty" since:"3"`
}

// Down is an operator's word that a node is without power. It stands until the node enrols again or is heard.
type Down struct {
	Node site.NodeID `cbor:"100,keyasint" since:"3"`
	// LockedOut adds that nobody will start the machine before an [Unlock].
	LockedOut bool `cbor:"210,keyasint,omitempty" since:"3"`
}

func (s *State) down(at site.Time, c *Down) Result {
	declare := s.declareOff
	if c.LockedOut {
		declare = s.lockOut
	}
	result := declare(c.Node)
	if result.Refusal == nil {
		s.endWorkOfOff(at, c.Node)
	}
	return result
}

// Weight returns what the node's allocation is a part of, and what it counts at while it is silent:
// the watts that it can draw above what is reserved for it. A node that is off draws none.
func (n *Node) Weight() site.Watts {
	if n.Off || n.LockedOut || n.Removed || n.Absent {
		return 0
	}
	return max(n.Hardware.NodePeak()-n.Reserved(), 0)
}

func (n *Node) boostedWatts() site.Watts { return n.Assignment.BoostedWatts(&n.Hardware) }

// reweigh dates a change of a node's weight, in a record that is not stored yet. old is nil for a new node.
func (s *State) reweigh(old, node *Node) {
	protected := node.boostedWatts()
	if node.Removed {
		protected = 0
	}
	if old != nil {
		protected -= old.boostedWatts()
	}
	if protected != 0 {
		s.head.Book.Protect(node.Feeder, protected)
	}
	if old == nil || old.Weight() != node.Weight() || old.Stopped && !node.Stopped || protected != 0 {
		node.Weighed = s.head.Book.Reweigh(node.Feeder)
	}
}

// recount takes a step of a recount, or a note. One that is refused came twice or late.
//
// An epoch does not count the nodes that are still waiting for their floors. They could not confirm it, so it would
// keep allocations for them that they never had, and the charge could never fall to make room for those floors.
func (s *State) recount(change lease.Change) {
	book := &s.head.Book
	var waiting []*Node
	if change.Step == lease.Open && (change.Allots || book.Allotting) && int(change.Feeder) < len(s.feeders) {
		waiting, change.Basis = s.awaitingFloors(change.Feeder), s.feeders[change.Feeder].Weights
	}
	for _, node := range waiting {
		change.Basis -= node.Weight()
		book.Reweigh(node.Feeder)
	}
	if book.Apply(change) != nil {
		return
	}
	for _, node := range waiting {
		next := *node
		next.Weighed = change.Epoch
		s.putNode(node, &next)
	}
}

// awaitingFloors returns a feeder's new nodes whose floors are not reserved yet. Each took one of the latest ids with its ticket.
func (s *State) awaitingFloors(feeder site.FeederID) (nodes []*Node) {
	for back := range min(s.head.Book.Enrolled-s.head.Book.Covered, uint64(s.head.LastNode)) {
		node := s.Node(s.head.LastNode - site.NodeID(back))
		if node != nil && node.Feeder == feeder && !s.Covered(node) && node.Weight() > 0 {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

func (s *State) setOutageCap(c *SetOutageCap) Result {
	if c.Watts == s.head.Book.OutageCap {
		return Result{Duplicate: true}
	}
	if err := s.head.Book.SetOutageCap(c.Watts); err != nil {
		return refused(NeverFits, "%v", err)
	}
	return Result{}
}

// forgetOff is for a restore. A node that was off or stopped as the backup was taken may have
// come back since, and have an allocation. So it counts again, as any silent node does.
func (s *State) forgetOff() {
	for _, node := range s.nodes.Values() {
		if !node.Off && !node.Stopped {
			continue
		}
		next := *node
		next.Off, next.Stopped = false, false
		s.putNode(node, &next)
		s.setLockedOut(node.ID, false) // if there is no room, the caps cannot be confirmed until it is accounted for
		if book := &s.head.Book; book.Allotting {
			page := &book.Feeders[node.Feeder]
			page.Basis = max(page.Basis, s.feeders[node.Feeder].Weights)
		}
	}
}

func (s *State) declareOff(id site.NodeID) Result {
	node := s.Node(id)
	if node == nil {
		return noNode(id)
	}
	if node.Off {
		return Result{Node: id, Duplicate: true}
	}
	next := *node
	next.Off = true
	s.putNode(node, &next)
	return Result{Node: id}
}
