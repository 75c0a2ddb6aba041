package liveplant

import (
	"maps"
	"slices"
	"sync"
	"time"

	"splay/internal/base/site"
	"splay/internal/daemon/child"
	"splay/internal/power/wire"
)

// Client is an agent process's end of its link to the plant.
type Client struct {
	link  *child.Link
	first int
	nodes []Jobs
}

// NewClient returns the client of count nodes from first.
func NewClient(link *child.Link, first, count int) *Client {
	c := &Client{link: link, first: first, nodes: make([]Jobs, count)}
	for i := range c.nodes {
		c.nodes[i].link, c.nodes[i].node = link, first+i
	}
	return c
}

// Jobs returns one node's simulated jobs, by the node's index in the site.
func (c *Client) Jobs(node int) *Jobs { return &c.nodes[node-c.first] }

// Agent is a node's. It answers a simulated job's calls of the hook, as in [splay/internal/daemon/hook.Server].
type Agent interface {
	Edge(job site.JobID, compute bool) (wait time.Duration)
	Turn(job site.JobID, within time.Duration) (until time.Duration)
	// Stop ends the agent, since its node has lost power, and returns once it has gone. Start starts the next.
	Stop()
	Start(since uint64)
}

// Listen takes the plant's word until the plant has gone, and passes the calls
// that simulated jobs make of the hook to the agents of their nodes.
func (c *Client) Listen(agentOf func(node int) Agent) {
	child.Each(c.link, func(m *toAgent) {
		switch jobs := c.Jobs(m.Node); {
		case m.Edge != nil:
			if d := agentOf(m.Node).Edge(m.Edge.Job, m.Edge.Compute); d > 0 {
				jobs.Wait(m.Edge.Job, d)
			}
		case m.Turn != nil:
			c.link.Send(&toPlant{Node: m.Node, Turn: &wait{m.Turn.Job, agentOf(m.Node).Turn(m.Turn.Job, m.Turn.For)}})
		case m.Stop:
			agentOf(m.Node).Stop()
			jobs.forget()
			for !c.link.Send(&toPlant{Node: m.Node, Stopped: true}) {
				time.Sleep(time.Millisecond)
			}
		case m.Start != nil:
			agentOf(m.Node).Start(m.Start.Since)
		default:
			jobs.mu.Lock()
			defer jobs.mu.Unlock()
			jobs.ended = m.Ended
		}
	})
}

// Jobs runs one node's tasks in the plant. It is safe for concurrent use, and never blocks.
type Jobs struct {
	link *child.Link
	node int

	mu     sync.Mutex
	run    toPlant
	unsent bool
	ended  []wire.TaskStatus
}

// forget leaves what the process of a new agent would know.
func (j *Jobs) forget() {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.run, j.unsent, j.ended = toPlant{}, false, nil
}

// Run is as in [splay/internal/power/agent.Ports], for jobs that the plant has been told of.
func (j *Jobs) Run(tasks []wire.Task) { j.RunProfiled(tasks, nil) }

// RunProfiled is Run for jobs that the plant may not know.
func (j *Jobs) RunProfiled(tasks []wire.Task, profiles map[site.JobID]Profile) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.run = toPlant{Node: j.node, Tasks: slices.Clone(tasks), Profiles: maps.Clone(profiles)}
	j.unsent = !j.link.Send(&j.run)
}

// Ended is as in [splay/internal/power/agent.Ports].
func (j *Jobs) Ended(into []wire.TaskStatus) []wire.TaskStatus {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.unsent = j.unsent && !j.link.Send(&j.run)
	for _, status := range j.ended {
		if slices.ContainsFunc(j.run.Tasks, func(t wire.Task) bool { return t.Job == status.Job && t.Attempt == status.Attempt }) {
			into = append(into, status)
		}
	}
	return into
}

// Wait makes a simulated job wait in its hook.
func (j *Jobs) Wait(job site.JobID, d time.Duration) {
	j.link.Send(&toPlant{Node: j.node, Wait: &wait{job, d}})
}

// Drive sets the phase of a real command's simulated accelerators.
func (j *Jobs) Drive(job site.JobID, compute bool) {
	j.link.Send(&toPlant{Node: j.node, Drive: &edge{job, compute}})
}
