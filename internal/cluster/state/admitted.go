package state

import (
	"cmp"
	"iter"
	"maps"
	"slices"

	"splay/internal/base/site"
	"splay/internal/power/wire"
)

// Another scheduler may start anything, so an adopted job is listed and billed whether or not it fits. But its
// accelerators are admitted only as splay's own starts are, and this is the invariant:
//
//	No accelerator is admitted unless each cap over it could then keep all its admitted ones at the least level.
//
// The exception is one that takes the place of another of its gang, on watts that the gang's reservation has kept meanwhile.
// Other gangs are judged as if those watts were still admitted, so a shortage after a cut is no deeper than if the member had run on.
//
// A task with an accelerator in use that is not admitted is waiting. It has a ceiling, which lets it draw only
// watts that the admitted jobs could not use even at their peaks. Under a cap that powers 17 accelerators:
//
//	a job of 16 is adopted    16 are admitted
//	a job of 8 is adopted     it waits at its floor, and the first loses nothing
//	the first job ends        the leader admits the 8, ahead of any job that has yet to start

// Tasks names an adopted gang's tasks on some nodes.
type Tasks struct {
	_     struct{} `cbor:",toarray"`
	Gang  string
	Nodes []site.NodeID
}

// waiter is an entry in the index of the waiting tasks.
type waiter struct {
	job  site.JobID
	node site.NodeID
}

func (a waiter) less(b waiter) bool {
	return cmp.Or(cmp.Compare(a.job, b.job), cmp.Compare(a.node, b.node)) < 0
}

// ceilingSteps is how many ceilings there are between the floor and the least level. Few steps make few changes.
const ceilingSteps = 16

// unadmitted returns the accelerators that the node's tasks hold, and for which no watts are counted.
func (n *Node) unadmitted() (slots site.Slots) {
	for i := range n.Assignment.Tasks {
		slots |= n.Assignment.Tasks[i].Unadmitted
	}
	return slots
}

// InUse returns the accelerators on which a node that adopts has found a gang's work.
func (n *Node) InUse(gang string) site.Slots {
	if i := slices.IndexFunc(n.Work, func(w Work) bool { return w.Gang == gang }); i >= 0 {
		return n.Work[i].Slots
	}
	return 0
}

// GangTask returns a node's task in a gang, or nil. The caller must not change it.
func (s *State) GangTask(id site.NodeID, gang string) (*Node, *wire.Task) {
	node := s.Node(id)
	if node == nil {
		return nil, nil
	}
	for i := range node.Assignment.Tasks {
		if task := &node.Assignment.Tasks[i]; s.Job(task.Job).Gang == gang {
			return node, task
		}
	}
	return nil, nil
}

// TasksOf returns a gang's tasks on the nodes that still find its work.
func (s *State) TasksOf(gang string) Tasks {
	tasks := Tasks{Gang: gang}
	s.members(gang, func(m member) {
		if _, task := s.GangTask(m.node, gang); task != nil {
			tasks.Nodes = append(tasks.Nodes, m.node)
		}
	})
	return tasks
}

// Admitted returns a gang's admitted accelerators.
func (s *State) Admitted(gang string) (shares []Share) {
	for _, id := range s.TasksOf(gang).Nodes {
		node, task := s.GangTask(id, gang)
		shares = append(shares, s.ShareOn(node, (task.Slots&^task.Unadmitted).Count()))
	}
	return shares
}

// Lacking returns what it would take to admit the tasks.
func (s *State) Lacking(tasks Tasks) Load {
	load := Load{}
	for _, id := range tasks.Nodes {
		if node, task := s.GangTask(id, tasks.Gang); task != nil {
			watts := site.Watts((task.Unadmitted & node.InUse(tasks.Gang)).Count()) * s.LeastWatts(&node.Hardware)
			load.Add(node.Feeder, watts)
			s.addBeneath(load, node, watts)
		}
	}
	return load
}

// Waiting yields the jobs that have waiting tasks, in order of id, with those tasks' nodes.
func (s *State) Waiting() iter.Seq2[*Job, []site.NodeID] {
	return func(yield func(*Job, []site.NodeID) bool) {
		all := s.waiting.Items()
		for i := 0; i < len(all); {
			job := s.Job(all[i].job)
			var nodes []site.NodeID
			for ; i < len(all) && all[i].job == job.ID; i++ {
				nodes = append(nodes, all[i].node)
			}
			if !yield(job, nodes) {
				return
			}
		}
	}
}

// Waits reports whether any of a job's tasks is waiting.
func (s *State) Waits(id site.JobID) (waits bool) {
	s.waiting.Ascend(waiter{job: id}, func(w waiter) bool {
		waits = w.job == id
		return false
	})
	return waits
}

// RoomFor returns what one cap has for a gang whose reservation keeps reserved there, and which needs need.
// A gang that its reservation covers does not wait for the other reservations, which a cut may have left without watts.
// It does wait for what other gangs' members have vacated, since their replacements are admitted unchecked.
func (s *State) RoomFor(gang string, limit Cap, reserved, need site.Watts) site.Watts {
	spare := s.SpareUnder(limit)
	if reserved < need {
		return spare + reserved
	}
	room := spare + s.Under(limit).Reserved
	if spare >= 0 { // every reservation has its watts
		return room
	}
	for other := range s.Reservations("") {
		if other.Gang != gang {
			room -= s.keptForReplacements(other)[limit]
		}
	}
	return room
}

// Wanting is [State.Lacking] for the caps that must have room for it. A gang needs none for what its own members have vacated.
func (s *State) Wanting(tasks Tasks) Load {
	load := s.Lacking(tasks)
	if len(load) > 0 {
		vacated := s.keptForReplacements(s.Reservation(tasks.Gang))
		maps.DeleteFunc(load, func(limit Cap, need site.Watts) bool { return vacated[limit] > 0 && need <= vacated[limit] })
	}
	return load
}

// admit admits all the accelerators that the tasks have in use, if the caps have room for them.
func (s *State) admit(tasks Tasks) {
	reserved := s.Reserved(tasks.Gang)
	for limit, need := range s.Wanting(tasks) {
		if need > s.RoomFor(tasks.Gang, limit, reserved[limit], need) {
			return
		}
	}
	s.setAdmitted(tasks, func(node *Node, task *wire.Task) site.Slots {
		return task.Slots&^task.Unadmitted | node.InUse(tasks.Gang)
	})
}

func (s *State) disown(tasks Tasks) {
	s.setAdmitted(tasks, func(*Node, *wire.Task) site.Slots { return 0 })
}

// setAdmitted says which of each task's accelerators are admitted. A task that begins to wait does so at its floor.
func (s *State) setAdmitted(tasks Tasks, admitted func(*Node, *wire.Task) site.Slots) {
	for _, id := range tasks.Nodes {
		node, task := s.GangTask(id, tasks.Gang)
		if task == nil {
			continue
		}
		next := *task
		next.Unadmitted, next.Ceiling = task.Slots&^admitted(node, task), 0
		if next.Unadmitted&node.InUse(tasks.Gang) != 0 {
			next.Ceiling = cmp.Or(task.Ceiling, s.ceilingAt(node, 0))
		}
		s.replaceTask(node, next)
	}
	s.renewPending(tasks.Gang)
}

func (s *State) replaceTask(node *Node, task wire.Task) {
	if i := node.find(task.Job, task.Attempt); node.Assignment.Tasks[i] != task {
		tasks := slices.Clone(node.Assignment.Tasks)
		tasks[i] = task
		s.assign(node, tasks)
	}
}

// adoptChecked is adopt, after which only those accelerators are admitted that were before, or that fit.
// One that a gang has stopped using gives up its watts, though the task keeps it.
func (s *State) adoptChecked(at site.Time, c *Adopt) Result {
	before := s.Clone()
	result := s.adopt(at, c)
	if result.Refusal != nil {
		return result
	}
	begun := map[string]bool{}
	for _, change := range s.changes.Jobs {
		begun[change.New.Gang] = true
	}
	// Every gang gives up what it must before any is admitted, since adopt has counted them all in full.
	var changed []Tasks
	for _, w := range c.Work {
		tasks := Tasks{Gang: w.Gang, Nodes: []site.NodeID{c.Node}}
		if begun[w.Gang] {
			tasks = s.TasksOf(w.Gang)
		}
		s.setAdmitted(tasks, func(node *Node, _ *wire.Task) site.Slots { return stillAdmitted(before, node, w.Gang) })
		changed = append(changed, tasks)
	}
	// Without a reservation, a gang must not pass those that wait already. The leader takes them all in turn.
	for _, tasks := range changed {
		if c.Deferred && !s.reservedFor(tasks) {
			continue
		}
		if before.waiting.Len() == 0 || s.Reservation(tasks.Gang) != nil || len(s.Lacking(tasks)) == 0 {
			s.admit(tasks)
		}
	}
	return result
}

// reservedFor reports whether a gang's reservation covers all that some of its tasks lack.
func (s *State) reservedFor(tasks Tasks) bool {
	reserved := s.Reserved(tasks.Gang)
	for limit, need := range s.Lacking(tasks) {
		if need > reserved[limit] {
			return false
		}
	}
	return true
}

// stillAdmitted returns as many of the accelerators that a gang uses on a node as it had admitted there before.
// They need not be the same ones, since a pod that replaces another may be given others.
func stillAdmitted(before *State, node *Node, gang string) site.Slots {
	_, task := before.GangTask(node.ID, gang)
	if task == nil {
		return 0
	}
	had, used := task.Slots&^task.Unadmitted, node.InUse(gang)
	kept := had & used
	for slot := range (used &^ had).All {
		if kept.Count() < had.Count() {
			kept |= 1 << slot
		}
	}
	return kept
}

// ceilingAt returns the limit that is so many steps above a node's floor. It is never 0, which is no ceiling.
func (s *State) ceilingAt(node *Node, steps site.Watts) site.Watts {
	h := &node.Hardware
	least := site.Watts(s.head.Least * float64(h.Peak))
	return max(h.Floor+max(least-h.Floor, 0)*steps/ceilingSteps, 1)
}

// dueCeiling returns the ceiling of a node's waiting tasks. Under each cap they share what would be left with every admitted job at its peak:
//
//	steps = ceilingSteps × (cap − floors − admitted peaks − reserved − silent) ÷ what the waiting tasks need for the least level
func (s *State) dueCeiling(node *Node, silent Load) site.Watts {
	steps := site.Watts(ceilingSteps)
	for _, limit := range s.CapsOver(node) {
		t := s.Under(limit)
		left := s.SpareUnder(limit) + t.Least - t.Reserved - t.Peaks - silent[limit]
		steps = min(steps, ceilingSteps*max(left, 0)/max(t.Waiting, 1))
	}
	return s.ceilingAt(node, steps)
}

// staleCeilings yields the waiting tasks whose ceilings are not the due ones, as they should be.
func (s *State) staleCeilings(silent Load) iter.Seq2[*Node, wire.Task] {
	return func(yield func(*Node, wire.Task) bool) {
		for _, w := range s.waiting.Items() {
			node, task := s.GangTask(w.node, s.Job(w.job).Gang)
			next := *task
			next.Ceiling = s.dueCeiling(node, silent)
			if next != *task && !yield(node, next) {
				return
			}
		}
	}
}

// CeilingsStale reports whether an [Admission] with nothing but this Silent would change a ceiling.
func (s *State) CeilingsStale(silent Load) bool {
	for range s.staleCeilings(silent) {
		return true
	}
	return false
}

func (s *State) setCeilings(silent Load) {
	for node, task := range s.staleCeilings(silent) {
		s.replaceTask(node, task)
	}
}

// WaitingWatts returns what a node's waiting tasks need for the least level.
func (s *State) WaitingWatts(node *Node) (watts site.Watts) {
	for i := range node.Assignment.Tasks {
		if task := &node.Assignment.Tasks[i]; task.Ceiling != 0 {
			watts += site.Watts(task.Unadmitted.Count()) * s.LeastWatts(&node.Hardware)
		}
	}
	return watts
}

// countWaiting enters a node's waiting tasks, or with sign -1 takes them out.
func (s *State) countWaiting(node *Node, sign int) {
	watts := site.Watts(sign) * s.WaitingWatts(node)
	s.total.Waiting += watts
	s.feeders[node.Feeder].Waiting += watts
	for i := range node.Assignment.Tasks {
		task := &node.Assignment.Tasks[i]
		if task.Ceiling == 0 {
			continue
		}
		if sign > 0 {
			s.waiting.Set(waiter{task.Job, node.ID})
		} else {
			s.waiting.Delete(waiter{task.Job, node.ID})
		}
	}
}
