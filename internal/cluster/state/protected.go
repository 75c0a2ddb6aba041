package state

import "splay/internal/base/site"

// MaxPowerLevel is far over any accelerator's peak. A higher level is likely to be meant for the whole job.
const MaxPowerLevel site.Watts = 10_000

// StartNeed returns what each accelerator of a job that is about to start needs above its floor. A protected job is admitted at full power.
func (s *State) StartNeed(h *site.Hardware, protected bool) site.Watts {
	if protected {
		return h.Cost(h.Peak - h.Floor)
	}
	return s.LeastWatts(h)
}

// LevelFor returns the part of peak at which a job is admitted.
func (s *State) LevelFor(d Demand) float64 {
	if d.Protected {
		return 1
	}
	return s.head.Least
}

// beyondLeast returns what a node's protected tasks need above the least level.
func (s *State) beyondLeast(node *Node) (watts site.Watts) {
	for i := range node.Assignment.Tasks {
		if task := &node.Assignment.Tasks[i]; task.Protected {
			watts += site.Watts(task.Slots.Count()) * (s.TaskNeed(node, task) - s.LeastWatts(&node.Hardware))
		}
	}
	return watts
}

// hasWattsFor reports whether the caps and the named limits have room for a start.
func (s *State) hasWattsFor(start *Start) bool {
	job := s.Job(start.Job)
	if job == nil {
		return false
	}
	if view := s.withOverdraft(job); view != nil {
		s = view
	}
	return s.affords(start.Placement, job) && s.limitsAfford(start.Placement, job.Protected)
}

// unprotectable refuses a protected job that the caps could not power at its peak, even on the cheapest accelerators and with no other job.
func (s *State) unprotectable(d Demand) *Refusal {
	if !d.Protected {
		return nil
	}
	supply, cheapest := s.supply(d.Allows), map[string]site.Watts{}
	for node := range s.Nodes(0) {
		each := s.StartNeed(&node.Hardware, true)
		if known, seen := cheapest[node.ModelName()]; !seen || each < known {
			cheapest[node.ModelName()] = each
		}
	}
	for i := range supply.Lots {
		supply.Lots[i].Each = cheapest[supply.Lots[i].Model]
	}
	if _, short := supply.fill(d.Accelerators); short > 0 {
		return refuse(NeverFits, "the job is protected and needs %d accelerators, and the caps can power %d at their peak even with no other job",
			d.Accelerators, d.Accelerators-short)
	}
	return nil
}
