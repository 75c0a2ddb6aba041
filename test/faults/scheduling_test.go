package faults

import (
	"fmt"
	"testing"
	"time"

	"splay/internal/base/mono"
	"splay/internal/cluster/controller"
	"splay/internal/cluster/state"
	"splay/internal/lab/scenario"
	"splay/internal/lab/sim"
)

// fenceAfter is short, so that fencing meets the other faults within a storm.
const fenceAfter = 200 * ms

func TestFenceSearch(t *testing.T) {
	search(t, []string{"nodes fenced", "jobs run again"}, func(t *trial) { t.fencing, t.gentle = true, false })
}

// drawSpec makes a job urgent, or preemptible and long enough to be met, or neither.
func (t *trial) drawSpec(group *scenario.Group) state.Spec {
	spec := state.Spec{User: group.User, Accelerators: group.Accelerators, Shape: state.Split}
	switch t.random.IntN(3) {
	case 0:
		spec.Priority = 1
	case 1:
		spec.Preemptible, group.WorkS = true, &scenario.Range{Low: 0.3, High: 2}
	case 2:
		spec.Protected = t.curtailing && spec.Accelerators <= 2
	}
	if t.raising && !spec.Preemptible && spec.Accelerators <= 2 {
		spec.Protected, group.WorkS = true, &scenario.Range{Low: 1, High: 5}
	}
	t.consent(&spec, group)
	if t.teams {
		t.joinTeam(&spec)
	}
	if spec.Accelerators == 1 { // the jobs that never end might leave no room for a larger one
		spec.Shape = state.Even
	}
	return spec
}

// addMembers makes a job the first of an array.
func (t *trial) addMembers(first *job, count int) {
	first.submit.Array = []uint32{0}
	for index := 1; index < count; index++ {
		member := t.newJob(first.Group, fmt.Sprintf("%s[%d]", first.submit.Key, index))
		member.submit, member.index = first.submit, index
		member.note(t.Now(), never, operation{verb: submit})
		first.submit.Array, first.members = append(first.submit.Array, uint32(index)), append(first.members, member)
	}
}

// strandNode cuts a node off for long enough to be fenced, while its tasks run on.
func (t *trial) strandNode(span time.Duration) {
	t.isolate(3*time.Second+span, sim.NodeProcess(t.node()))
}

// fence is a controller's driver and the operator's command. The command is slow, and
// may fail. Its word may come after the node is back, or never.
func (t *trial) fence() {
	id := pick(t, t.Leader(), t.Leader(), pick(t, t.controllers...))
	sim.Call(t.World, max(id, 1), patience, func(c *controller.Controller, now mono.Time, reply func([]controller.Fence)) {
		reply(c.Fences(now, fenceAfter, 2))
	}, func(orders []controller.Fence, _ bool) {
		for _, order := range orders {
			t.after(t.upTo(500*ms), func() {
				if t.Now() >= stormUntil || t.random.IntN(5) == 0 {
					return
				}
				t.say("fence %s", order.Node.Name)
				t.tally["nodes fenced"]++
				t.excuseFinished(order.Node)
				t.hitNode(int(order.Node.ID)-1, scenario.PowerOff, 50*ms+t.upTo(time.Second))
				t.after(20*ms+t.upTo(pick(t, 50*ms, 3*time.Second)), func() {
					sim.Call(t.World, id, ms, func(c *controller.Controller, now mono.Time, _ func(bool)) { c.Fenced(now, order) }, func(bool, bool) {})
				})
			})
		}
	})
}

// excuseFinished lets a job run again if it has finished on a node that is fenced before it could say so.
func (t *trial) excuseFinished(node *state.Node) {
	outcomes := t.Plant.Outcomes()
	for _, j := range t.clients.jobs {
		if stored := j.find(t.newest.State); stored != nil && outcomes[j.Index].Done && node.Holds(stored.ID, stored.AttemptNumber) {
			t.clients.fenced[stored.ID] = true
		}
	}
}
