package state

import (
	"fmt"
	"slices"
	"time"

	"splay/internal/base/site"
	"splay/internal/power/bounds"
)

// A node's floor rises as it enrols, is unlocked, states a higher base, or goes into the shadow, as for a calibration.
// No grant can take those watts back, so every bound over the node must have room [bounds.ToRise] first. The floor is not Covered until
//
//	a cap             the charges have fallen, and no accelerator that has failed since is in the way
//	the outage cap    the allocations have fallen
//	a named limit     the neighbours have confirmed lower ceilings
//	a curtailment     that is so for the cap or the limit that it lowers
//
// Like a cut, a rise that takes watts from the others also waits for their resting accelerators: see trials.go.
//
// A node that draws the watts already, or will whatever the answer is, is only counted. To refuse it would hide them.

// Awaits says that the named limits or the caps are not yet known to have room for a node's floor.
type Awaits uint8

// What a node awaits. One that awaits its first floor has never had a ceiling.
const (
	awaitsNothing Awaits = iota
	awaitsFirstFloor
	awaitsHigherFloor
	awaitsKeptCeilings // and then its first floor; it counts at its idle draw until they have come down
	awaitsRoom         // it is counted, since it may be running already: see rise_restored.go
)

// shedNotice is how long before a curtailment a job's grace period must be able to end, for a rise to count on its being shed.
const shedNotice = time.Minute

// enrolWithRoom carries out an enrolment, unless it asks for a higher floor than there is room for.
func (s *State) enrolWithRoom(c *Command) Result {
	known := s.NodeByName(c.Enrol.Name)
	rises := s.asksToRise(known, c)
	if rises && !c.Regardless {
		if refusal := first(s.unwired(c.Enrol), s.noRoom(known, c.Enrol), s.unlistedMachines(), s.unseals(c.Enrol), s.hastensRamp(known, c.Enrol)); refusal != nil {
			return Result{Refusal: refusal}
		}
	}
	result := s.dispatchEnrol(c)
	if known != nil && known.Hardware.Burns() && result.Refusal == nil {
		s.drainUnballasted(s.Node(result.Node))
	}
	switch {
	case result.Refusal == nil && s.mayBeNew(known, c) && !s.hasRoomFor(s.Node(result.Node)):
		s.setAwaits(s.Node(result.Node), awaitsRoom)
	case result.Refusal == nil && rises:
		s.awaitRoom(s.Node(result.Node), known == nil)
	case result.Refusal == nil && s.mayAskForShadow(known, c):
		if node := s.Node(result.Node); s.noRoom(node, &node.NodeSpec) != nil {
			s.awaitHigherFloor(node)
		}
	case result.Refusal != nil && c.Regardless && s.version >= V4:
		s.countUnlimited(known, c.Enrol)
	}
	return result
}

// countUnlimited counts a node at the peak that it takes although it was refused the shadow, as for its jobs or for want of room.
func (s *State) countUnlimited(node *Node, spec *NodeSpec) {
	if node == nil || node.Proof != spec.Proof || node.Revoked || node.Absent {
		return
	}
	next := *node
	room := s.head.Book.BoundsOver(node.Feeder).KeptBy(bounds.Recounts).Room(bounds.AtFloors)
	next.Unlimited, next.Off = spec.Hardware.NodeFloor(), false
	next.Margin += max(min(next.Unlimited-node.Hardware.NodeFloor()-node.Margin, room), 0)
	if s.reserveAnew(node, &next) == nil {
		s.putNode(node, &next)
	}
}

// asksToRise reports whether an enrolment is a request for a higher floor, and not the news of one that is drawn already.
func (s *State) asksToRise(known *Node, c *Command) bool {
	switch {
	case s.version < V4 || c.Former != Former{}:
		return false
	case known == nil: // With no wiring, a restored cluster cannot tell a new node from one that it has forgotten.
		return !s.head.Book.Held || len(s.wired.racks) > 0
	case known.Unreported || known.Revoked || known.Proof != c.Enrol.Proof || known.Mode == site.Shadow:
		return false
	}
	return c.Enrol.Hardware.NodeFloor() > known.Hardware.NodeFloor()
}

// mayAskForShadow reports whether a node's first report since a restore is from the shadow, unlike its record. It may be there
// already, so it is counted. Or it may raise its limits on the answer, so that waits for room.
func (s *State) mayAskForShadow(known *Node, c *Command) bool {
	isNews := c.Former != Former{} || c.Resumes != 0 || c.Settles || c.Regardless
	return s.version >= V4 && !isNews && known != nil && s.unheard(known) && known.Proof == c.Enrol.Proof &&
		c.Enrol.Mode == site.Shadow && known.Mode != site.Shadow
}

// unlock gives a node that was locked out its floor again, if there is room.
func (s *State) unlock(id site.NodeID) Result {
	node := s.Node(id)
	if node == nil || !node.LockedOut || s.version < V4 {
		return s.setLockedOut(id, false)
	}
	if refusal := first(s.noRoom(node, &node.NodeSpec), s.unlistedMachines(), s.hastensRamp(node, &node.NodeSpec)); refusal != nil {
		return refused(NeverFits, "it must stay off: %s", refusal.Reason)
	}
	result := s.setLockedOut(id, false)
	if result.Refusal == nil {
		s.awaitRoom(s.Node(id), false)
	}
	return result
}

// noRoom says which bound has no room for a node as it asks to be, or returns nil. known is nil for a new node.
func (s *State) noRoom(known *Node, spec *NodeSpec) *Refusal {
	var next Node
	var rise Exposure
	if known != nil {
		next = *known
		rise = rise.Plus(known.Exposure(), -1)
	}
	next.NodeSpec, next.Off, next.LockedOut = *spec, false, false
	next.Stopped = true // its agent has yet to say what runs on it
	rise = rise.Plus(next.Exposure(), +1)
	for _, row := range s.boundsWith(&next, rise).Short(bounds.ToRise) {
		if reason := s.whyShort(row); reason != "" {
			return refuse(NeverFits, "node %q cannot have a floor of %v: %s%s", spec.Name, spec.Hardware.NodeFloor(), reason, s.ifUnheard())
		}
	}
	return nil
}

// whyShort words the refusal of a bound that has no room for a rise. It returns "" for a cap that the floors alone pass, since [lease.Book.Enrol] says that.
func (s *State) whyShort(row bounds.Row) string {
	load := row.Load(bounds.ToRise)
	switch row.Kind {
	case bounds.NamedLimit:
		return fmt.Sprintf("%s is held to %v, and its nodes' floors, their failed accelerators and its other load would come to %v",
			s.wired.Elements[row.Place].Title(), row.Ordered, load)
	case bounds.OutageCap:
		return fmt.Sprintf("the site could draw %v in an outage, and its outage cap is %v; raise that with `splay cap outage`", load, row.Ordered)
	case bounds.Curtailment:
		return fmt.Sprintf("curtailment %d holds %v to %v, which has no room for that; try again once it has ended", row.ID, row.Scope, row.Ordered)
	default:
	}
	switch failed := row.Sum(bounds.Failed); {
	case !row.Fits(bounds.AtFloors):
		return ""
	case row.Room(bounds.ToRise)+failed >= 0: // an agent knows this refusal by the words of translate.CrowdedOut
		return fmt.Sprintf("the %v of %v has no room for that, since failed accelerators hold up to %v; reset those, which `splay nodes` lists, or raise the %[1]v",
			row.Kind, row.Scope, failed)
	}
	return fmt.Sprintf("%v could draw %v whatever it is granted, and its %v is %v", row.Scope, load, row.Kind, row.Ordered)
}

// freedBy returns what the jobs that can be shed or will have ended well before some time would leave undrawn.
func (s *State) freedBy(deadline site.Time, b *Beneath) (freed site.Watts) {
	for job := range s.Jobs(Running, Stopping) {
		end, sure := s.SureEnd(job)
		if job.Preemptible {
			end, sure = s.changes.At.Add(job.GracePeriod()), true
		}
		if !sure || job.Adopted() || end.Add(shedNotice) > deadline {
			continue
		}
		for _, piece := range job.Placement {
			if node := s.Node(piece.Node); node != nil && !s.unheard(node) && node.Holds(job.ID, job.AttemptNumber) {
				freed += s.Borne(node, b, node.Raises(piece.Slots))
			}
		}
	}
	return freed
}

// unseals refuses a node that would end the keeping of a grid's limits for the whole site.
func (s *State) unseals(spec *NodeSpec) *Refusal {
	contract := &s.head.Contract
	if !contract.Sealed || len(contract.Limits) == 0 || spec.Hardware.Burns() {
		return nil
	}
	return refuse(NeverFits, "node %q has no ballast, as none in the shadow has, so the site could not stay sealed to keep the grid's limits; "+
		"give it ballast and another mode, or first run `splay swing seal off`", spec.Name)
}

// drainUnballasted keeps jobs off a node that has just lost its ballast. It is running whatever it is told, so to refuse it would only hide that.
func (s *State) drainUnballasted(node *Node) {
	if s.version >= V4 && node.Mode != site.Shadow && !node.Drained && s.unseals(&node.NodeSpec) != nil {
		s.drain(&Drain{Node: node.ID, Reason: "it has lost its ballast, so to undrain it now would unseal the site"})
	}
}

// awaitRoom has a node whose floor has risen over its slice wait for its neighbours.
func (s *State) awaitRoom(node *Node, isNew bool) {
	if node.Awaits != awaitsNothing {
		return
	}
	if !s.Covered(node) && s.total.Used > 0 {
		s.head.Book.BeginTrial()
	}
	if node.Reserved() <= s.ceilingOf(node) {
		if s.crowdedFeeders()[node.Feeder] {
			s.awaitHigherFloor(node)
		}
		return
	}
	s.tryAbove(node)
	next := *node
	next.Awaits = awaitsHigherFloor
	if isNew && s.head.Division.Kept {
		next.Awaits = awaitsKeptCeilings
	} else if isNew {
		next.Awaits = awaitsFirstFloor
	}
	s.putNode(node, &next)
}

func (s *State) awaitHigherFloor(node *Node) {
	if node.Awaits == awaitsNothing {
		s.setAwaits(node, awaitsHigherFloor)
	}
}

func (s *State) setAwaits(node *Node, awaits Awaits) {
	next := *node
	next.Awaits = awaits
	s.putNode(node, &next)
}

// crowdedFeeders returns those beneath a cap that has no room for its floors beside its failed and its unseen accelerators.
func (s *State) crowdedFeeders() map[site.FeederID]bool {
	if s.version < V4 || s.Bound(WholeSite).Sum(bounds.Faults) == 0 {
		return nil
	}
	siteFits := s.withRecords(s.head.Book.SiteBounds()).KeptBy(bounds.Recounts).Room(bounds.BesideFaults) >= 0
	crowded := map[site.FeederID]bool{}
	for id := range s.feeders {
		if !siteFits || !s.Bound(Cap(id)).Fits(bounds.BesideFaults) {
			crowded[site.FeederID(id)] = true
		}
	}
	return crowded
}

// awaitMending prolongs the wait of the floors that were not yet covered when accelerators failed and took their room.
// The Book would cover them, since one that ignores its limit lets its feeder's charge fall.
func (s *State) awaitMending() {
	if s.head.Book.Covered == s.head.Book.Enrolled {
		return
	}
	crowded := s.crowdedFeeders()
	if len(crowded) == 0 {
		return
	}
	for _, node := range slices.Collect(s.Nodes(0)) {
		if crowded[node.Feeder] && !s.Covered(node) && !node.Unreported && !node.Forgotten() {
			s.awaitHigherFloor(node)
		}
	}
}

// endWaits covers the floors that the caps and the named limits have come to have room for.
func (s *State) endWaits() {
	s.awaitMending()
	if s.total.awaiting == 0 {
		return
	}
	var waiting []*Node
	crowdedFeeders := s.crowdedFeeders()
	for node := range s.Nodes(0) {
		if node.Awaits != awaitsNothing && node.Awaits != awaitsKeptCeilings && !crowdedFeeders[node.Feeder] {
			waiting = append(waiting, node)
		}
	}
	// During a restore all that ask for the shadow wait while any has no room. That spares a sum for each.
	if s.head.Book.Held && slices.ContainsFunc(waiting, func(node *Node) bool { return node.Mode == site.Shadow && s.noRoom(node, &node.NodeSpec) != nil }) {
		waiting = slices.DeleteFunc(waiting, func(node *Node) bool { return node.Mode == site.Shadow })
	}
	var crowded []bool
	for _, node := range s.withRoom(waiting) {
		if node.Reserved() > s.ceilingOf(node) {
			if s.head.Book.Wiring.Fitting() {
				continue
			}
			if crowded == nil {
				crowded = s.crowdedLimits()
			}
			if slices.ContainsFunc(s.Above(node), func(limit int) bool { return crowded[limit] }) {
				continue
			}
		}
		s.setAwaits(node, awaitsNothing)
	}
}

// crowdedLimits marks those that are on trial, or have no room for what is fixed beneath them. One that is
// only curtailed under its floors has, by what idle accelerators leave undrawn, unless it has a holdout.
func (s *State) crowdedLimits() []bool {
	shares, unheld := s.head.Division.Shares, s.limitsAt(s.fixedAt(s.wired, s.fixedOf))
	crowded := make([]bool, len(shares))
	for limit, share := range shares {
		if !s.LimitBound(limit).Fits(bounds.ForJobs) {
			row := unheld(limit)
			hasHoldout := share.Least > row.Sum(bounds.Floors)
			crowded[limit] = hasHoldout || share.Least > row.Ordered
		}
		if _, tried := s.trialOf(limit); tried {
			crowded[limit] = true
		}
	}
	return crowded
}
