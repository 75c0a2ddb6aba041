package agent

import "splay/internal/base/mono"

// Floored takes the driver's word that it has set the floor itself, because the guard is late or gone.
// The dip would otherwise be taken for an exchange, and the jobs for ones that swing and are at rest.
func (a *Agent) Floored(now mono.Time) {
	a.floored = true
	a.noteLimits(now.Add(a.usual.Down))
}

// unfloor notes that the ordered limits come back, if the guard has now taken the latest order.
func (a *Agent) unfloor(now mono.Time) {
	if a.floored && a.status.Seq == a.order.Seq {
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
