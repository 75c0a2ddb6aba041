package controller

import (
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/cluster/state"
	"splay/internal/power/wire"
)

// A task on a silent node may still be running, so its job cannot simply be started again. The leader first
// abandons the attempt, after which no node can start a task of it or get word that one is still wanted. It
// records the task as lost once the operator's command has powered the node off, or the task has timed itself out.
const (
	// timeoutSlack is added to a task's own timeout, for its processes to die. A hundredth is added for the clocks.
	timeoutSlack = 2 * time.Second
	// FenceTimeout is how long a fencing command may take, after which the node is ordered fenced again.
	FenceTimeout = time.Minute
	// If over 1/fenceDivisor of the nodes are silent, the network is the more likely cause, and none is fenced.
	fenceDivisor = 4
)

// silence is what the leader knows of the nodes that it does not hear.
type silence struct {
	since       []mono.Time               // by node; mono.Never for one that is heard
	ordered     map[site.NodeID]mono.Time // when each was last ordered fenced
	abandoned   map[site.JobID]mono.Time  // when this leader first saw the placed attempt so
	requeueable int                       // placed jobs that have asked to be queued again
}

func newSilence() silence {
	return silence{ordered: map[site.NodeID]mono.Time{}, abandoned: map[site.JobID]mono.Time{}}
}

func (s *silence) begin(id site.NodeID, now mono.Time) {
	for int(id) >= len(s.since) {
		s.since = append(s.since, mono.Never)
	}
	s.since[id] = min(s.since[id], now)
}

func (s *silence) end(id site.NodeID) {
	if int(id) < len(s.since) {
		s.since[id] = mono.Never
	}
	delete(s.ordered, id)
}

// silentWithTasks returns the nodes that have been silent for at least so long and hold tasks from splay's
// own queue, in order of id.
func (l *leader) silentWithTasks(least time.Duration) (nodes []*state.Node) {
	for i, since := range l.silence.since {
		if l.now.Sub(since) < least {
			continue
		}
		if node := l.state.Node(site.NodeID(i)); node == nil {
			l.silence.end(site.NodeID(i))
		} else if node.Mode == site.Schedule && len(node.Assignment.Tasks) > 0 {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

func lost(node site.NodeID, task *wire.Task) state.End {
	return state.End{Node: node, Status: wire.TaskStatus{Job: task.Job, Attempt: task.Attempt, State: wire.TaskLost}}
}

// requeueSilent sees to the jobs that have asked to be queued again if a node stays silent.
func (l *leader) requeueSilent() {
	if l.silence.requeueable == 0 {
		return
	}
	var command state.Command
	for _, node := range l.silentWithTasks(timeoutSlack) {
		for _, task := range node.Assignment.Tasks {
			job := l.state.Job(task.Job)
			timeout := job.RequeueAfter / 2
			seen, abandoned := l.silence.abandoned[job.ID]
			switch {
			case timeout == 0 || !node.TimesOut(&task) || len(command.Abandons)+len(command.Ends) == maxBatch:
			case abandoned && l.now.Sub(seen) >= timeout+timeout/100+timeoutSlack:
				command.Ends = append(command.Ends, lost(node.ID, &task))
			case !abandoned && l.now.Sub(l.silence.since[node.ID]) >= timeout:
				command.Abandons = append(command.Abandons, state.Abandon{Job: job.ID, Attempt: job.Attempt, Node: node.ID})
			}
		}
	}
	if len(command.Abandons)+len(command.Ends) > 0 {
		l.post(&command)
	}
}

// Fence is an order to power off a node.
type Fence struct {
	Node *state.Node // as it was when the order was given
}

// Fences gives up on the jobs of nodes that have been silent for after, and returns up to limit nodes to power off.
// A driver that can do so calls it about once a second, and reports each success to [Controller.Fenced].
func (c *Controller) Fences(now mono.Time, after time.Duration, limit int) (orders []Fence) {
	c.now = now
	l := c.lead
	if l == nil || c.state.QueueHeld() { // a restored state does not know what the nodes run
		return nil
	}
	silent := l.silentWithTasks(after)
	if len(silent) == 0 || len(l.silentWithTasks(0)) > max(1, c.state.Total().Nodes/fenceDivisor) {
		return nil
	}
	var abandons []state.Abandon
	for _, node := range silent {
		if last, ordered := l.silence.ordered[node.ID]; ordered && now.Sub(last) < FenceTimeout {
			continue
		}
		before := len(abandons)
		for _, task := range node.Assignment.Tasks {
			if !c.state.Job(task.Job).Abandoned {
				abandons = append(abandons, state.Abandon{Job: task.Job, Attempt: task.Attempt, Node: node.ID})
			}
		}
		if len(abandons) == before && len(orders) < limit {
			l.silence.ordered[node.ID] = now
			orders = append(orders, Fence{node})
		}
	}
	if len(abandons) > 0 {
		l.post(&state.Command{Abandons: abandons[:min(len(abandons), maxBatch)]})
	}
	return orders
}

// Fenced takes the word that a node has been without power since it was ordered so. Only the tasks that
// it had then are lost, so the word may come late, and after the node has come back and taken others.
func (c *Controller) Fenced(now mono.Time, order Fence) {
	c.now = now
	var command state.Command
	for _, task := range order.Node.Assignment.Tasks {
		command.Ends = append(command.Ends, lost(order.Node.ID, &task))
	}
	c.post(&command, false)
}
