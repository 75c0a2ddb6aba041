package faults

import (
	"fmt"
	"slices"
	"strings"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

// baselines follows what the jobs needed as a preemption began, and as a curtailment last stepped down.
// A start may bring the needs back up to that. It is worked out from the tasks, and not from the state's own baselines.
type baselines struct {
	preempting map[site.JobID]site.Watts
	curtailed  site.Watts
}

// allow returns the most that the jobs may need after the starts between two states, or 0 if only the cap counts.
func (b *baselines) allow(before, after *state.State) site.Watts {
	if b.preempting == nil {
		b.preempting = map[site.JobID]site.Watts{}
	}
	was := statedNeed(before)
	for _, urgent := range preemptorsBetween(before, after) {
		b.preempting[urgent] = max(b.preempting[urgent], was)
		// Other jobs may have started just before the preemption. The later needs include those, but would excuse any start that is among them.
		if job := after.Job(urgent); job != nil && job.State == state.Queued {
			b.preempting[urgent] = max(b.preempting[urgent], statedNeed(after))
		}
	}
	var allowed site.Watts
	preemptors := 0
	started := 0
	for job := range after.Jobs(state.Queued, state.Running, state.Stopping) {
		old := before.Job(job.ID)
		if job.State == state.Queued || old != nil && old.AttemptNumber == job.AttemptNumber {
			continue
		}
		started++
		if watts, preempted := b.preempting[job.ID]; preempted {
			preemptors++
			allowed = max(allowed, watts)
			delete(b.preempting, job.ID)
		}
	}
	if preemptors < started {
		allowed = 0
	}

	from, to := before.Book().Lowering.To, after.Book().Lowering.To
	steppedDown := to != 0 && (from == 0 || to < from)
	if steppedDown {
		b.curtailed = max(b.curtailed, was)
	}
	allowed = max(allowed, min(b.curtailed, max(before.Book().Ordered(), after.Book().Ordered())))
	switch {
	case steppedDown:
		b.curtailed = max(was, statedNeed(after))
	case to == 0:
		b.curtailed = 0
	}
	return allowed
}

// preemptorsBetween returns the jobs that others were preempted for between two states. It goes by the victims'
// events, since a victim that had yet to begin is gone at once, and the urgent job may have started by the later state.
func preemptorsBetween(before, after *state.State) (urgent []site.JobID) {
	for job := range after.Jobs(state.Queued, state.Running, state.Stopping, state.Done, state.Failed, state.Cancelled) {
		old := before.Job(job.ID)
		for _, event := range job.Events {
			_, named, preempted := strings.Cut(event.Text, "preempted for job ")
			if !preempted || old != nil && slices.Contains(old.Events, event) {
				continue
			}
			var id site.JobID
			if _, err := fmt.Sscanf(named, "%d", &id); err == nil {
				urgent = append(urgent, id)
			}
		}
	}
	return urgent
}

// statedNeed returns the floors, and what the tasks need above those if none has been measured.
func statedNeed(s *state.State) (need site.Watts) {
	for node := range s.Nodes(0) {
		need += node.Hardware.NodeFloor()
		for _, task := range node.Assignment.Tasks {
			each := site.Watts(least - floor)
			if task.Protected {
				each = peak - floor
			}
			need += site.Watts(task.Slots.Count()) * each
		}
	}
	return need
}
