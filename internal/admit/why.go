package admit

import (
	"fmt"

	"splay/internal/state"
)

// Why says why a queued job is waiting.
func (a *Admitter) Why(job *state.Job) string {
	size := job.Accelerators
	if usable := a.pool.total.capacity; size > usable {
		return fmt.Sprintf("nodes: it needs %d accelerators, and those that are heard from and not drained have %d in service", size, usable)
	}
	if most := a.state.Powerable(); size > most {
		return fmt.Sprintf("power: it needs %d accelerators, and the present caps can power %d at %.0f%% of peak",
			size, most, 100*a.state.Least())
	}
	f := &a.front
	switch {
	case f.obstacle == none || !a.queue.has(f.entry):
		return "starting: its turn is being worked out"
	case f.id == job.ID:
		return a.explain("it")
	case f.senior:
		return fmt.Sprintf("queue: job %d has waited longest; %s", f.id, a.explain("that"))
	case f.priority > job.Priority:
		return fmt.Sprintf("priority: job %d has a higher one; %s", f.id, a.explain("that"))
	}
	return fmt.Sprintf("queue: job %d is ahead; %s", f.id, a.explain("that"))
}

// explain says what is in the front job's way.
func (a *Admitter) explain(who string) string {
	f, free := &a.front, a.pool.total.free
	var topic, text string
	switch f.obstacle {
	case watts:
		topic = "power"
		text = fmt.Sprintf("would leave too few watts under the site's or a feeder's cap for every job to compute at %.0f%% of peak", 100*a.state.Least())
	case fragments:
		topic, text = "placement", fmt.Sprintf("needs %d accelerators, and the %d that are free are scattered over too many nodes", f.size, free)
	case ramp:
		topic, text = "ramp", "has room, but starting it now would raise the site's draw too fast"
	default:
		topic, text = "accelerators", fmt.Sprintf("needs %d accelerators, and %d are free", f.size, free)
	}
	if who == "it" {
		return topic + ": it " + text
	}
	return who + " " + text
}
