package liveplant

import (
	"cmp"
	"context"
	"errors"
	"time"

	"splay/internal/base/site"
	"splay/internal/daemon/child"
	"splay/internal/lab/scenario"
	"splay/internal/power/wire"
)

// toPlant is an agent's word: Wait, Turn, Drive, Extend or Stopped if one is set, and otherwise the node's tasks.
type toPlant struct {
	Node     int
	Tasks    []wire.Task
	Profiles map[site.JobID]Profile
	Wait     *wait
	Turn     *wait
	Drive    *edge
	Extend   *deadline
	Stopped  bool // the answer to a Stop
}

// toAgent is a plant's word: an Edge, a Turn, a Stop or a Start if one is set, and otherwise the node's ended tasks.
type toAgent struct {
	Node  int
	Ended []wire.TaskStatus
	Edge  *edge
	Turn  *wait // for how long at most
	Stop  bool
	Start *start
}

type start struct{ Since uint64 }

type edge struct {
	Job     site.JobID
	Compute bool
}

type wait struct {
	Job site.JobID
	For time.Duration
}

// Profile describes a job that a user submitted, and the scenario knows nothing
// of. What is zero is drawn as a scenario's defaults are.
type Profile struct {
	PeriodS, Duty, WorkS float64
	// Driven marks a real command, which computes until its hook says otherwise.
	Driven bool
}

// Serve takes the word of the agents of count nodes from first, until their process ends.
func (p *Plant) Serve(link *child.Link, first, count int) {
	p.attach(first, count, nil, link)
	child.Each(link, p.take)
	p.attach(first, count, link, nil)
}

// attach gives the nodes a link; or, to take one away, names it as old.
func (p *Plant) attach(first, count int, old, link *child.Link) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for i := range count {
		if n := &p.nodes[first-p.first+i]; link != nil || n.link == old {
			n.link, n.ended = link, nil
		}
	}
}

// StopAgent ends a node's agent and no other of the same process. It returns once that has gone.
func (p *Plant) StopAgent(ctx context.Context, index int) error {
	stopped := make(chan struct{})
	p.mu.Lock()
	n := &p.nodes[index-p.first]
	n.stopped = stopped
	told := n.tell(&toAgent{Node: index, Stop: true})
	p.mu.Unlock()
	if !told {
		return errNotListening
	}
	select {
	case <-stopped:
		return nil
	case <-ctx.Done():
		return errNotListening
	}
}

// StartAgent undoes [Plant.StopAgent].
func (p *Plant) StartAgent(index int) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	n := &p.nodes[index-p.first]
	n.ended = nil
	if !n.tell(&toAgent{Node: index, Start: &start{Since: n.Since()}}) {
		return errNotListening
	}
	return nil
}

var errNotListening = errors.New("the process of the node's agent is not listening")

func (p *Plant) take(m *toPlant) {
	p.mu.Lock()
	defer p.mu.Unlock()
	n := &p.nodes[m.Node-p.first]
	switch {
	case m.Wait != nil:
		n.Wait(m.Wait.Job, p.now+m.Wait.For)
	case m.Turn != nil:
		n.Turn(m.Turn.Job, p.now+m.Turn.For)
	case m.Stopped:
		close(n.stopped)
	case m.Extend != nil:
		n.extend(*m.Extend)
	case m.Drive != nil:
		n.Drive(m.Drive.Job, m.Drive.Compute)
	default:
		for _, task := range m.Tasks {
			if profile, ok := m.Profiles[task.Job]; ok && p.jobs[task.Job] == nil {
				p.jobs[task.Job] = p.draw(task, profile)
			}
		}
		n.Run(m.Tasks)
	}
}

func (p *Plant) draw(task wire.Task, profile Profile) *scenario.Job {
	group := scenario.DefaultGroup(p.scenario.Accelerator.PeakW)
	group.Name, group.Accelerators = "submitted", int(task.Size)
	job := group.Draw(int(task.Job), p.scenario.Rand("submitted", int(task.Job)))
	job.Index, job.Phase, job.Driven = scenario.MaxJobs+int(task.Job), 0, profile.Driven
	job.PeriodS, job.Duty, job.WorkS = cmp.Or(profile.PeriodS, job.PeriodS), cmp.Or(profile.Duty, job.Duty), cmp.Or(profile.WorkS, job.WorkS)
	return &job
}

// edge passes a job's call of the hook to its agent, whose answer comes back as a wait.
func (p *Plant) edge(_ time.Duration, index int, job site.JobID, compute bool) time.Duration {
	p.nodes[index-p.first].tell(&toAgent{Node: index, Edge: &edge{job, compute}})
	return 0
}

// turn asks a job's agent for its turn at a checkpoint. The job works on until the answer comes.
func (p *Plant) turn(index int, job site.JobID, within time.Duration) time.Duration {
	if !p.nodes[index-p.first].tell(&toAgent{Node: index, Turn: &wait{job, within}}) {
		return 0
	}
	return within
}

func (n *node) tell(m *toAgent) bool { return n.link != nil && n.link.Send(m) }
