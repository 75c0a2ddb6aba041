package state

import (
	"splay/internal/base/site"
	"splay/internal/power/bounds"
)

// An accelerator that is out of service may be stuck at any limit, or may ignore the one that it has.
// The leases charge it for that, so those who choose what to start leave it its [Exposure.Suspect] watts.
// A job waits for such watts, and is never refused for them.

// reportFailed tells the Book of a fault that a stored record is the first to show. old is nil for a new node.
func (s *State) reportFailed(old, node *Node) {
	if s.version >= V4 && node.OutOfService != 0 && (old == nil || node.Exposure().Failed > old.Exposure().Failed) {
		s.head.Book.ReportFailed(node.Feeder, s.feeders[node.Feeder].Failed)
	}
}

// suspectNeed returns what the tasks that hold a node's suspect accelerators were admitted on for those, at the stated level.
func (s *State) suspectNeed(node *Node) site.Watts {
	held := node.suspects() &^ node.Free() &^ node.unadmitted()
	return site.Watts(held.Count()) * s.LeastWatts(&node.Hardware)
}

// Spare is [State.Headroom] less what is kept for the accelerators that are out of service.
func (s *State) Spare() site.Watts { return s.SpareUnder(WholeSite) }

// FeederSpare is Spare for one feeder.
func (s *State) FeederSpare(id site.FeederID) site.Watts { return s.SpareUnder(Cap(id)) }

// FailedWatts returns the watts that are kept for the accelerators that are out of service.
func (s *State) FailedWatts() site.Watts { return s.total.Suspect }

// WhenEmpty returns the lots with the watts that would be spare for them if no job ran.
func (s *State) WhenEmpty(lots []Lot) Supply { return s.supplyFor(bounds.WhenEmpty, lots) }

// CapsBind reports whether some cap may be too low for every accelerator in service under it to compute at the least level.
func (s *State) CapsBind() bool { return s.LimitsBind() || s.binds(s.WhenEmpty(nil)) }
