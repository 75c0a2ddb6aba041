package state

import "splay/internal/base/site"

// An accelerator that is out of service may be stuck at any limit, or may ignore the one that it has.
// The leases charge it for that, so those who choose what to start count it at its peak,
// unless no task holds it and its node knows that it is at its floor.
// The applier does not: a job waits for such watts, and is never refused for them.

// failed sums up the accelerators that are out of service under one cap.
type failed struct {
	// peaks is what they need above their floors to be at their peaks.
	peaks site.Watts
	// least is the part of [Tally.Least] that is for those of them which tasks hold.
	least site.Watts
}

// Unsound returns the accelerators that are out of service or doubtful.
func (n *Node) Unsound() site.Slots { return n.OutOfService | n.Doubtful }

// toPeaks returns what some of the node's accelerators need above their floors to be at their peaks.
func (n *Node) toPeaks(slots site.Slots) site.Watts {
	return site.Watts(slots.Count()) * n.Hardware.Cost(n.Hardware.Peak-n.Hardware.Floor)
}

// FailedWatts returns what the node may draw above [Node.Reserved] with no lease.
func (n *Node) FailedWatts() site.Watts {
	if n.Margin > 0 || n.Off {
		return 0
	}
	return n.toPeaks(n.OutOfService &^ n.Floored)
}

// Counted returns the accelerators that [Node.Reserved] and [Node.FailedWatts] cover between them, if they have failed.
func (n *Node) Counted() site.Slots {
	if n.Margin > 0 {
		return ^site.Slots(0)
	}
	return n.OutOfService
}

// countFailed enters a node's accelerators that are out of service, or with sign -1 takes them out.
func (s *State) countFailed(node *Node, sign int) {
	h, out := &node.Hardware, node.Unsound()&^(node.Floored&node.Free())
	if node.Margin > 0 { // the whole node is reserved at its peak
		out &^= node.Free()
	}
	if node.Off {
		out = 0
	}
	for _, f := range [...]*failed{&s.failed, &s.feedersFailed[node.Feeder]} {
		f.peaks += site.Watts(sign) * node.toPeaks(out)
		f.least += site.Watts(sign*(out&^node.Free()&^node.unadmitted()).Count()) * s.LeastWatts(h)
		f.least -= site.Watts(sign) * s.Saved(node, out)
	}
}

// Spare is [State.Headroom] less what is kept for the accelerators that are out of service.
func (s *State) Spare() site.Watts { return s.Headroom() + s.failed.least - s.failed.peaks }

// FeederSpare is Spare for one feeder.
func (s *State) FeederSpare(id site.FeederID) site.Watts {
	return s.FeederHeadroom(id) + s.feedersFailed[id].least - s.feedersFailed[id].peaks
}

// FailedWatts returns the watts that are kept for the accelerators that are out of service.
func (s *State) FailedWatts() site.Watts { return s.failed.peaks }

// WhenEmpty returns the lots with the watts that would be spare for them if no job ran.
func (s *State) WhenEmpty(lots []Lot) Supply {
	supply := s.whenEmptyAndSound(lots)
	supply.Site -= s.failed.peaks
	for id, f := range s.feedersFailed {
		supply.Feeders[id] -= f.peaks
	}
	return supply
}

// CapsBind reports whether some cap may be too low for every accelerator in service under it to compute at the least level.
func (s *State) CapsBind() bool { return s.LimitsBind() || s.binds(s.WhenEmpty(nil)) }
