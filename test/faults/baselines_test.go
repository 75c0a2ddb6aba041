package faults

import (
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
	var allowed site.Watts
	preemptors := 0
	started := 0
	for job := range after.Jobs(state.Queued, state.Running, state.Stopping) {
		old := before.Job(job.ID)
		if old != nil && job.Nominated != nil && old.Nominated != job.Nominated {
			b.preempting[job.ID] = max(b.preempting[job.ID], was, statedNeed(after))
		}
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
