package plant

import (
	"slices"
	"time"

	"splay/internal/base/site"
	"splay/internal/lab/agenda"
	"splay/internal/lab/scenario"
	"splay/internal/power/wire"
)

// task is a node's part of a gang.
type task struct {
	wire.Task
	node    *Node
	gang    *gang
	ended   wire.TaskState // 0 until it has
	endedAt time.Duration
}

// Run makes these the node's tasks, as in agent.Ports. A gang runs once all its
// members have begun. Those begun before the first Advance run from time 0.
func (n *Node) Run(tasks []wire.Task) {
	before := n.listed
	n.listed = make([]*task, len(tasks))
	var fresh []*task
	for i, spec := range tasks {
		key := attempt{spec.Job, spec.Attempt}
		t := n.known[key]
		switch {
		case t != nil && spec.Stop:
			n.stop(t)
		case t != nil:
		case spec.Stop:
			t = &task{Task: spec, node: n}
			t.end(wire.TaskUnstarted)
		default:
			t = &task{Task: spec, node: n}
			fresh = append(fresh, t)
		}
		n.known[key], n.listed[i] = t, t
	}
	for _, t := range before {
		if !slices.Contains(n.listed, t) {
			n.stop(t)
		}
	}
	for _, t := range fresh {
		n.order(order{at: n.now(), do: beginTask, task: t})
	}
}

func (n *Node) stop(t *task) {
	if t.ended == 0 && !t.Stop {
		t.Stop = true
		n.order(order{at: n.now(), do: stopTask, task: t})
	}
}

// Given is for agent.Config.
func (n *Node) Given(job site.JobID, number uint32) bool { return n.known[attempt{job, number}] != nil }

// Since is for agent.Config.
func (n *Node) Since() (since uint64) {
	for _, t := range n.listed {
		since = max(since, t.Since)
	}
	return since
}

// Ended appends the tasks of the latest Run that have ended.
func (n *Node) Ended(into []wire.TaskStatus) []wire.TaskStatus {
	if n.ends == 0 {
		return into
	}
	for _, t := range n.listed {
		if t.ended != 0 {
			status := wire.TaskStatus{Job: t.Job, Attempt: t.Attempt, State: t.ended}
			if t.ended == wire.TaskFailed {
				status.ExitCode = 1
			}
			into = append(into, status)
		}
	}
	return into
}

// Dated returns a copy of what Ended has given, with how long ago each task ended, for an agent that may have been away.
func (n *Node) Dated(ended []wire.TaskStatus) []wire.TaskStatus {
	dated := slices.Clone(ended)
	for i, status := range ended {
		dated[i].Ago = n.now() - n.known[attempt{status.Job, status.Attempt}].endedAt
	}
	return dated
}

// SoonestEnd returns an instant before which Ended has no news, unless Run is called, a rank crashes or a node loses its power.
func (n *Node) SoonestEnd() time.Duration {
	soonest := agenda.Never
	for _, t := range n.listed {
		switch g := t.gang; {
		case t.ended != 0:
		case t.Stop || g == nil || !g.runs():
			return n.plant.now
		default:
			const farthest = 1e6 // seconds
			soonest = min(soonest, g.settled+scenario.Seconds(min(g.remaining(), farthest))-time.Microsecond)
		}
	}
	return soonest
}

func (n *Node) begin(t *task) {
	if n.off {
		t.end(wire.TaskLost)
		return
	}
	t.gang = n.plant.gang(attempt{t.Job, t.Attempt}, t.Nodes)
	if slices.ContainsFunc(n.live, func(other *task) bool { return other.Slots&t.Slots != 0 }) {
		t.gang.intruder = true
	}
	n.live = append(n.live, t)
	n.plant.noteBegun(t.gang.key)
	t.gang.join(t.Rank, t, n.lowest(t.Slots))
}

// leave ends the task, and its gang with it. A broken gang lasts until its last member here has left.
func (t *task) leave(how wire.TaskState) {
	if t.ended != 0 {
		return
	}
	t.end(how)
	if !t.gang.broken {
		t.gang.end(how, true)
		return
	}
	t.vacate()
	if !t.gang.lingers() {
		t.gang.end(wire.TaskStopped, true)
	}
}

func (t *task) end(how wire.TaskState) {
	if t.ended == 0 {
		t.ended, t.endedAt = how, t.node.now()
		t.node.ends++
		t.node.live = slices.DeleteFunc(t.node.live, func(other *task) bool { return other == t })
		if t.gang != nil {
			t.node.plant.noteLeft(t.gang.key)
		}
	}
}

// occupy hands the task's cards to its gang, which starts.
func (t *task) occupy() {
	for i := range t.Slots.All {
		t.node.cards[i].regime = &t.gang.regime
	}
}

// vacate leaves idle the task's cards that no other gang has taken.
func (t *task) vacate() {
	for i := range t.Slots.All {
		if c := &t.node.cards[i]; c.regime == &t.gang.regime {
			c.regime = nil
		}
	}
	t.node.change()
}
