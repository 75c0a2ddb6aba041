package agentd

import (
	"testing"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/agent"
	"splay/internal/power/wire"
)

// pausing is tasks of which one has ended. The node's clock jumps before their first answer.
type pausing struct {
	*steadyNode
	ended mono.Time
	pause time.Duration
}

func (p *pausing) Ended(into []wire.TaskStatus) []wire.TaskStatus {
	p.node.clock.Offset, p.pause = p.node.clock.Offset+p.pause, 0
	return append(into, wire.TaskStatus{Job: 7, Attempt: 1, State: wire.TaskDone, Ago: p.node.clock.Now().Sub(p.ended)})
}

// datedEnds is ports that take the ends from the node, and note when each request puts them.
type datedEnds struct {
	*steadyNode
	ends []mono.Time
}

func (d *datedEnds) Ended(into []wire.TaskStatus) []wire.TaskStatus { return d.node.Ended(into) }

func (d *datedEnds) Send(_ site.ControllerID, r *wire.Request) {
	for _, status := range r.Tasks {
		d.ends = append(d.ends, r.Lease.Sent.Add(-status.Ago))
	}
}

func TestAPauseWithinAStepDoesNotMoveATasksEnd(t *testing.T) {
	s := newSteadyNode()
	n, ports, ended := s.node, &datedEnds{steadyNode: s}, s.node.clock.Now()
	n.Tasks = &pausing{s, ended, time.Minute}
	n.agent = agent.New(ended, agent.Config{Node: 1, Controllers: []site.ControllerID{1}, Hardware: site.Hardware{Accelerators: 1}}, ports)
	for tries := 0; len(ports.ends) == 0; tries++ {
		if tries == 1000 {
			t.Fatal("the end is never reported")
		}
		n.clock.Offset += 50 * time.Millisecond
		n.agent.Tick(n.clock.Now())
	}
	if early := ended.Sub(ports.ends[0]); early.Abs() > time.Second {
		t.Errorf("the end is dated %v early", early)
	}
}
