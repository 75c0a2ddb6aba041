package admit

import (
	"testing"
	"time"

	"splay/internal/cluster/state"
	"splay/test/openbug"
)

func TestANewLeaderKeepsAPreemptorsRoomBehindABlockedJob(t *testing.T) {
	starts := func(newLeader bool) bool {
		r := newRig(t, 2, 8, 1)
		r.shape = state.Even
		r.submit("steady", 0, 8, 0)
		r.tick()
		r.add(state.Spec{Accelerators: 8, Priority: -9, Preemptible: true, Grace: 40 * time.Second}, 0)
		r.tick()
		urgent := r.submit("oncall", 10, 8, 0)
		r.run(2*time.Second, nil)
		r.submit("oncall", 20, 16, 0)
		r.run(3*time.Second, nil)
		if newLeader {
			r.Admitter = New(r.state)
			r.TakeOver()
			for node := range r.state.Nodes(0) {
				r.SetAlive(node.ID, true)
			}
		}
		r.run(time.Minute, nil)
		return r.state.Job(urgent).State == state.Running
	}
	if !starts(false) {
		t.Fatal("the job does not start under one leader either")
	}
	openbug.Expect(t, "a new leader gives a preemptor's room away behind a blocked job", !starts(true), "the job still waits")
}
