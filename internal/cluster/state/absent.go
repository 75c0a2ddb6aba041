package state

import (
	"slices"

	"splay/internal/base/site"
)

// A node that enrolled after a backup, and is silent during the restore, leaves no trace in the restored
// cluster. So each name that the wiring lists and the backup lacks gets a record that stands in for the machine:
//
//	restore        the record is made: Absent, Unreported and Unsettled, with no floor and the rack's NodePeak
//	cap confirm    its peak is reserved, as for every node that has not reported
//	release        the backup's jobs still wait, since the machine may be running a later attempt at one
//	enrol or hail  the machine's own record takes its place; or an operator says that it is off, and removes it
//
// Nobody has the record's credential, so it is never heard, and gets neither a lease nor a job.

// RestoreWiring gives a state that [State.SkipAhead] has readied the site's present wiring.
func (s *State) RestoreWiring(now site.Time, w *Wiring) *Refusal {
	order := &Command{At: now, By: "restore", SetWiring: w}
	e, read := s.settingsOf(order)
	before := read()
	if s.hurries(order) {
		s.head.Book.Hurry()
	}
	// Every name is a new one, and no ceiling is known. What is lowered or down stays so until somebody says otherwise,
	// and so does other load that a meter has shown. No order is a reason to refuse this wiring.
	curtailments := s.head.Curtailments
	s.strandOrders()
	s.head.Wiring, s.head.Curtailments = Wiring{}, nil
	s.rewire(noWiring, nil)
	s.endKeeping()
	refusal := s.setWiring(now, w).Refusal
	s.head.Curtailments = curtailments
	if refusal == nil && e.Compare(before, read()) {
		s.record(order, e)
	}
	return refusal
}

// listAbsent makes a record for each name that a checked wiring adds, unless it has one. A name that was
// listed before and has none was removed by an operator. A stand-in whose rack is corrected is made anew.
// After a refusal nothing has changed.
func (s *State) listAbsent(at site.Time, w *Wiring) *Refusal {
	var absent []*Node
	var outdated []site.NodeID
	for i := range w.Racks {
		rack := &w.Racks[i]
		for _, name := range rack.Listed() {
			spec := NodeSpec{Name: name, Feeder: rack.Feeder, Mode: site.Adopt, Hardware: site.Hardware{Accelerators: 1, Peak: rack.NodePeak}}
			next := &Node{NodeSpec: spec, Enrolled: at, Era: s.head.Era, Absent: true, Unreported: true, Unsettled: true}
			switch known := s.NodeByName(name); {
			case known == nil && s.RackOf(name) == nil:
				absent = append(absent, next)
			case known != nil && known.Absent && known.NodeSpec != spec && s.version >= V4:
				next.Revoked = known.Revoked
				absent, outdated = append(absent, next), append(outdated, known.ID)
			}
		}
	}
	if s.total.Nodes+len(absent)-len(outdated) > MaxNodes {
		return refuse(Full, "the wiring lists %d nodes beside the backup's %d, and the limit is %d in all", len(absent), s.total.Nodes, MaxNodes)
	}
	before := s.head.Book.Clone()
	for _, node := range absent {
		if err := s.listFloorless(node); err != nil {
			s.head.Book = *before
			return refuse(NeverFits, "node %q cannot be listed: %v", node.Name, err)
		}
	}
	for _, id := range outdated {
		s.removeNode(at, id)
	}
	for _, node := range absent {
		s.add(node)
	}
	return nil
}

// listFloorless is [State.reserve] for a stand-in. It has no floor, so even a cap that is under the floors has room for it.
func (s *State) listFloorless(node *Node) (err error) {
	if s.version < V4 {
		return s.reserve(node)
	}
	node.Ticket, err = s.head.Book.EnrolFloorless(node.Feeder)
	return err
}

// replaceAbsent lists a machine in place of the record that stood in for it, and reserves its floor and a margin.
// After a refusal that record stays.
func (s *State) replaceAbsent(at site.Time, absent *Node, spec *NodeSpec, margin site.Watts) Result {
	if absent.Revoked {
		return refused(Conflict, "node %q is revoked; power it off and remove it before enrolling it again", spec.Name)
	}
	trial := s.head.Book.Clone()
	trial.Release(absent.Feeder, absent.Reserved(), absent.Ticket)
	if _, err := trial.Enrol(spec.Feeder, spec.Hardware.NodeFloor()+margin); err != nil {
		return refused(NeverFits, "node %q cannot be enrolled: %v", spec.Name, err)
	}
	s.removeNode(at, absent.ID)
	result := s.enrolNew(at, spec, margin)
	if node := s.Node(result.Node); node != nil && !node.Unsettled { // its tasks from before the restore may still be ending
		next := *node
		next.Unsettled = true
		s.putNode(node, &next)
	}
	return result
}

// Lacks refuses an operator's list of the machines, as a rack would list them, if it has one of which there is no record.
func (s *State) Lacks(list string) *Refusal {
	if list == "" {
		return nil
	}
	names, err := (&Rack{Nodes: list}).expand(MaxNodes)
	if err != nil {
		return refuse(Invalid, "nodes: %v", err)
	}
	unknown := slices.DeleteFunc(names, func(name string) bool { return s.NodeByName(name) != nil })
	if len(unknown) == 0 {
		return nil
	}
	return refuse(Conflict, "%d of the machines, such as %q, are not in the backup and do not call; start their agents, power them off and leave them out, "+
		"or list them with `splay wiring apply`, which reserves their peaks", len(unknown), unknown[0])
}

// Unbounded names a node that has not reported, if no wiring bounds its draw. Its base may have risen since the backup,
// or its name have passed to a larger machine.
func (s *State) Unbounded() *Refusal {
	node := s.firstNode(func(node *Node) bool { return node.Unreported })
	if node == nil || len(s.wired.racks) > 0 {
		return nil
	}
	return refuse(Conflict, "node %q has not reported since the restore, and may draw more than the backup shows; "+
		"start its agent, remove it if it is powered off, state its peak with `splay wiring apply`, or use --force if it has not changed%s", node.Name, s.ifDescending())
}
