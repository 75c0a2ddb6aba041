package agent

import (
	"slices"

	"splay/internal/base/site"
	"splay/internal/power/level"
)

// keepLimit has a protected task hold its compute limit through its rests. To lend that would cost it every start that was foreseen wrongly.
func (t *task) keepLimit(claim *level.Claim) {
	t.hold = always
	claim.Raised, claim.Rest, claim.Stairs, claim.Short = true, claim.Need, level.Stairs{}, 0
}

// protect has the protected tasks served first when the node is short of watts. It raises their lowest tier to what they
// want, or as far toward that as usable goes with every other task at its floor. [Agent.ration] puts that tier back.
func (a *Agent) protect(usable site.Watts) {
	raise := func(part float64) {
		for i := range a.tasks {
			if t := &a.tasks[i]; t.Protected {
				t.could[floor] = a.hw.Floor + site.Watts(part*float64(t.could[wanted]-a.hw.Floor))
			}
		}
	}
	least := a.cost(floor)
	raise(1)
	if all := a.cost(floor); all > usable {
		rounding := site.Watts(1 + len(a.tasks))
		raise(float64(max(usable-least-rounding, 0)) / float64(max(all-least, 1)))
	}
	for i := range a.tasks {
		could := &a.tasks[i].could
		could[kept], could[essential] = max(could[kept], could[floor]), max(could[essential], could[floor])
	}
}

// protects reports whether a job has a protected task on this node.
func (a *Agent) protects(job site.JobID) bool {
	return slices.ContainsFunc(a.tasks, func(t task) bool { return t.Job == job && t.Protected })
}

// allottedLimit returns the limit that the allocation affords the accelerators of the protected jobs, which come first, or of the others.
func (a *Agent) allottedLimit(protected bool) site.Watts {
	var first, others site.Watts // accelerators
	for i := range a.tasks {
		switch t := &a.tasks[i]; {
		case t.ended:
		case t.Protected:
			first += site.Watts(t.Slots.Count())
		default:
			others += site.Watts(t.Slots.Count())
		}
	}
	// A watt less allows for the rounding of the floor's cost.
	above := a.hw.Afford(max(a.holder.Allocation()-1, 0))
	if protected {
		return min(a.hw.Floor+above/max(first, 1), a.hw.Peak)
	}
	above = max(above-first*(a.hw.Peak-a.hw.Floor), 0)
	return min(a.hw.Floor+above/max(others, 1), a.hw.Peak)
}

// protectStanding gives the protected jobs their part of the limits that the guard is to take if the agent dies.
func (a *Agent) protectStanding() {
	for i := range a.tasks {
		if t := &a.tasks[i]; t.Protected && !t.ended {
			limit := min(a.allottedLimit(true), t.Highest(&a.hw))
			for slot := range t.Slots.All {
				a.order.Standing[slot] = limit
			}
		}
	}
}
