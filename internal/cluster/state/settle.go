package state

import (
	"splay/internal/base/site"
	"splay/internal/power/wire"
)

// A backup cannot know what its nodes did next. One may have changed its mode, lost an accelerator, or begun
// a later attempt at a job that the backup shows waiting. So a restored node is unsettled until it has said what
// it is like now, and that it runs nothing but what the restored cluster has assigned to it. Until then it
// gets no job, and no job from the backup starts on any node.

// InDoubt reports whether some node may still be running an attempt at the job that this cluster does not know of.
func (s *State) InDoubt(job *Job) bool {
	return s.total.Unsettled > 0 && job.Gap.To > job.AttemptNumber
}

// FirstUnsettled returns a node that keeps jobs in doubt, or nil.
func (s *State) FirstUnsettled() *Node {
	return s.firstNode(func(node *Node) bool { return node.Unsettled })
}

func (s *State) firstNode(matches func(*Node) bool) *Node {
	for node := range s.Nodes(0) {
		if matches(node) {
			return node
		}
	}
	return nil
}

func (s *State) markSettled(node *Node) {
	next := *node
	next.Unsettled = false
	s.putNode(node, &next)
}

// checkIn is enrol for a node that has its assignment from this cluster, and runs nothing else.
func (s *State) checkIn(at site.Time, spec *NodeSpec) Result {
	node := s.NodeByName(spec.Name)
	if node == nil || !node.Unsettled || node.Proof != spec.Proof {
		return s.enrol(at, spec)
	}
	if node.Revoked { // it is refused as ever, but holds no job back
		s.markSettled(node)
		return s.enrol(at, spec)
	}
	// A node comes to or leaves the queue only when it is empty, so the tasks that the backup shows are long over.
	if (node.Mode == site.Schedule) != (spec.Mode == site.Schedule) {
		for _, task := range node.Assignment.Tasks {
			s.end(at, End{Node: node.ID, Status: wire.TaskStatus{Job: task.Job, Attempt: task.Attempt, State: wire.TaskLost}})
		}
	}
	result := s.enrol(at, spec)
	node = s.Node(node.ID)
	next := *node
	next.Unsettled = result.Refusal != nil
	next.Unreserved = next.Unsettled && result.Refusal.Code == NeverFits
	s.putNode(node, &next)
	return result
}
