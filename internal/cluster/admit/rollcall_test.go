package admit

import (
	"slices"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/power/wire"
)

func TestANewLeaderMovesNoRankOffANodeThatItHasYetToHear(t *testing.T) {
	for _, c := range []struct {
		name  string
		tell  func(*rig, site.NodeID)
		moves bool
	}{
		{"is heard", func(r *rig, id site.NodeID) { r.SetAlive(id, true) }, false},
		{"is silent", func(r *rig, id site.NodeID) { r.SetAlive(id, false) }, true},
		{"is never told of", func(r *rig, _ site.NodeID) { r.run(longestRollCall, nil) }, true},
	} {
		r := newRig(t, 3, 8, 1)
		id := r.add(state.Spec{Accelerators: 16, Shape: state.Even, Retries: 1, Spares: 1}, 0)
		r.run(10*time.Minute, nil)
		before := nodesOf(r.state.Job(id).Placement)
		late := before[1]
		r.apply(state.Command{Ends: []state.End{
			{Node: before[0], Status: wire.TaskStatus{Job: id, Attempt: 1, State: wire.TaskFailed, ExitCode: 1}},
			{Node: late, Status: wire.TaskStatus{Job: id, Attempt: 1, State: wire.TaskStopped}},
		}})
		r.TakeOver()
		for node := range r.state.Nodes(0) {
			if node.ID != late {
				r.SetAlive(node.ID, true)
			}
		}
		r.run(1500*time.Millisecond, nil)
		c.tell(r, late)
		r.run(step, nil)
		job := r.state.Job(id)
		if moved := !slices.Equal(nodesOf(job.Placement), before); job.AttemptNumber != 2 || moved != c.moves {
			t.Errorf("once its node %s, attempt %d is on %v, after %v", c.name, job.AttemptNumber, nodesOf(job.Placement), before)
		}
	}
}
