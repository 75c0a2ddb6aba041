package agent

import (
	"splay/internal/base/mono"
	"splay/internal/power/guard"
)

// Floored notes that the floor was set with no order: by the driver for a guard that is late or gone, or as a lease ends.
// The dip would otherwise be taken for an exchange, and the jobs for ones that swing and are at rest.
func (a *Agent) Floored(now mono.Time) {
	a.floored, a.fellBack = true, false
	a.noteLimits(now.Add(a.usual.Down))
}

// fellBackInRange reports whether a sealed node whose agent was late has stayed in its part of the corridor. Its guard has then kept
// the least draws, and limits that spare them, just as for an agent that stays silent. To count the node from idle to peak
// would take the ledger past its bounds for nothing, and no job could start on the feeder for a whole window.
func (a *Agent) fellBackInRange() bool {
	fallback := a.order.Fallback
	keepsLeast := a.fellBack && a.order.Sealed && fallback.Allocation > 0 && a.status.Bad == 0
	return keepsLeast && a.aboveFloor(a.seal.node.FallbackNeed()) <= fallback.Kept
}

// cut returns when the guard begins to floor the node, unless another order comes.
func (a *Agent) cut() mono.Time { return a.order.Expiry.Add(-a.hw.Actuation - guard.Margin) }

// unfloor notes that the ordered limits come back, if the guard has taken the latest order in time.
func (a *Agent) unfloor(now mono.Time) {
	if a.floored && a.status.Seq == a.order.Seq && now < a.cut() {
		a.floored = false
		a.noteLimits(now.Add(a.usual.Up))
	}
}

func (a *Agent) noteLimits(from mono.Time) {
	for i := range a.tasks {
		a.noteLimit(from, &a.tasks[i])
	}
}

// noteLimit tells the model of a task's rhythm which limit is in force from an instant on.
func (a *Agent) noteLimit(from mono.Time, t *task) {
	if a.floored {
		t.rhythm.Limit(from, a.hw.Floor, false)
	} else {
		t.rhythm.Limit(from, t.limit, t.onPurpose)
	}
}
