package state

import (
	"testing"

	"splay/internal/base/site"
	"splay/internal/power/wire"
)

func TestAJobFailsOnceTooManyNodesHaveLostItOrOneHasFarTooOften(t *testing.T) {
	for nodes, want := range map[int]int{1: MaxRepeatedLosses + 1, MaxLosses: MaxRepeatedLosses + 1, MaxLosses + 1: MaxLosses + 1} {
		r := newRig(t, nodes)
		id := r.add(Spec{Accelerators: 8})
		for attempt := uint32(1); r.Job(id).State == Queued; attempt++ {
			node := site.NodeID(1 + int(attempt)%nodes)
			r.ok(Command{Phased: true, Starts: []Start{{Job: id, Attempt: attempt, Placement: []Piece{{Node: node, Slots: 0xff}}}}})
			r.State = must(Decode(r.Encode()))
			r.end(id, node, wire.TaskLost, 0)
		}
		if job := r.Job(id); job.State != Failed || job.Losses != want {
			t.Errorf("on %d nodes it is %v after %d losses, want %d", nodes, job.State, job.Losses, want)
		}
	}
}
