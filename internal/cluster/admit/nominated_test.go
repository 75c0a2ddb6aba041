package admit

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

// restart gives the lead to a controller that has just read the state from a snapshot.
func (r *rig) restart(t *testing.T) {
	restored, err := state.Decode(r.state.Encode())
	if err != nil {
		t.Fatal(err)
	}
	r.state, r.Admitter = restored, New(restored)
	r.TakeOver()
	for node := range r.state.Nodes(0) {
		r.SetAlive(node.ID, true)
	}
}

func TestANewLeaderKeepsAPreemptorsRoomBehindABlockedJob(t *testing.T) {
	for _, newLeader := range []bool{false, true} {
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
			r.restart(t)
		}
		r.run(time.Minute, nil)
		if job := r.state.Job(urgent); job.State != state.Running || job.Nominated != nil {
			t.Errorf("with a new leader: %t, the job is %v, and has the room %v", newLeader, job.State, job.Nominated)
		}
	}
}

// The invariant: a job that has preempted others starts, wherever the leader changes, unless a job that outranks it
// can use the room. Here the only such job needs the whole site, of which one node is never free.
func TestNoChangeOfLeaderWastesAPreemption(t *testing.T) {
	served := 0
	for seed := range uint64(150) {
		random := rand.New(rand.NewPCG(seed, 0))
		nodes := 3 + random.IntN(5)
		r := newRig(t, nodes, 8, 1+random.IntN(2))
		r.shape = state.Even
		r.submit("steady", 0, 8, 0)
		r.tick()
		for range nodes - 1 {
			r.add(state.Spec{User: "batch", Accelerators: 8, Priority: -9, Preemptible: true, Grace: time.Duration(5+random.IntN(30)) * time.Second}, 0)
		}
		r.run(time.Second, nil)
		var urgent []site.JobID
		for i := range 1 + random.IntN(2) {
			urgent = append(urgent, r.submit(fmt.Sprint("oncall", i), 10, 8*(1+random.IntN((nodes-1)/2)), 0))
		}
		r.run(3*time.Second, nil)
		if random.IntN(3) > 0 {
			r.submit("blocked", 20, 8*nodes, 0)
		}
		for range 4 {
			r.run(time.Duration(random.IntN(12_000))*time.Millisecond, nil)
			r.restart(t)
		}
		r.run(time.Minute, nil)
		for _, id := range urgent {
			served++
			if job := r.state.Job(id); job.State != state.Running {
				t.Errorf("seed %d: job %d is %v, with the room %v", seed, id, job.State, job.Nominated)
			}
		}
		for job := range r.state.Jobs(state.Queued, state.Running) {
			if job.Preemptions > 1 {
				t.Errorf("seed %d: job %d was preempted %d times", seed, job.ID, job.Preemptions)
			}
		}
	}
	if served == 0 {
		t.Error("no job was urgent")
	}
}
