package agent_test

import (
	"slices"
	"testing"
	"time"

	"splay/internal/base/device"
	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/agent"
	"splay/internal/power/curtail"
	"splay/internal/power/guard"
	"splay/internal/power/lease"
	"splay/internal/power/wire"
)

// servedNode is an agent whose one sensor is frozen, and whose controller answers at once.
type servedNode struct {
	agent *agent.Agent
	now   mono.Time
	ask   lease.Ask // the latest
	runs  []int     // the length of each Run

	clock    site.Time
	schedule *curtail.Schedule
}

func (n *servedNode) Read(int) device.Reading                        { return device.Reading{Watts: 500} }
func (n *servedNode) Send(_ site.ControllerID, r *wire.Request)      { n.ask = r.Lease }
func (n *servedNode) Order(*guard.Order)                             {}
func (n *servedNode) Holding(lease.Entitlement)                      {}
func (n *servedNode) Run(tasks []wire.Task)                          { n.runs = append(n.runs, len(tasks)) }
func (n *servedNode) Ended(into []wire.TaskStatus) []wire.TaskStatus { return into }

func newServedNode(since uint64) *servedNode { return newHeir(since, agent.Curtailed{}) }

// newHeir returns a node whose last agent left something to this one.
func newHeir(since uint64, left agent.Curtailed) *servedNode {
	n := &servedNode{now: mono.Time(time.Hour)}
	n.agent = agent.New(n.now, agent.Config{
		Node: 1, Controllers: []site.ControllerID{1}, Boot: 2, Since: since, Curtailed: left,
		Hardware: site.Hardware{Accelerators: 1, Peak: 2000, Floor: 600, Idle: 300, SensorNoise: 0.01},
	}, n)
	n.agent.Guarded(n.now, guard.Status{})
	return n
}

// serve offers an assignment for a second, and returns how often the agent woke.
func (n *servedNode) serve(assignment wire.Assignment) (ticks int) {
	for end := n.now.Add(time.Second); n.now < end; n.now = max(n.now.Add(time.Millisecond), n.agent.Next()) {
		ticks++
		n.agent.Tick(n.now)
		n.agent.Receive(n.now, 1, &wire.Reply{Assignment: &assignment, Clock: n.clock, Schedule: n.schedule, Lease: lease.Grant{
			Serial: n.ask.Serial, Sent: n.ask.Sent, Session: n.ask.Session, Boot: 1, Oldest: 1, For: 400 * time.Millisecond,
			Route: lease.Route{Epoch: 1, Primary: lease.Incarnation{ID: 1, Boot: 1}},
		}})
	}
	return ticks
}

func TestALaggingControllerCannotEndARestartedAgentsTasks(t *testing.T) {
	n := newServedNode(7)
	n.serve(wire.Assignment{Version: 6})
	n.serve(wire.Assignment{Version: 7, Tasks: []wire.Task{{Job: 1, Attempt: 1, Slots: 1, Nodes: 1, Size: 1, Since: 7}}})
	if !slices.Equal(n.runs, []int{1}) {
		t.Fatalf("ran lists of %v tasks; want only the current one", n.runs)
	}
}

func TestSheddingATaskEndsNoneThatHasNoAccelerator(t *testing.T) {
	n := newServedNode(0)
	n.serve(wire.Assignment{Version: 1, Tasks: []wire.Task{
		{Job: 1, Attempt: 1, Slots: 1, Nodes: 1, Size: 1, Since: 1, ShedAt: site.Time(500 * time.Millisecond)}, {Job: 2, Attempt: 1, Nodes: 1, Since: 1},
	}})
	n.curtailAt(site.Time(time.Second))
	if !slices.Equal(n.runs, []int{2, 2}) {
		t.Errorf("ran lists of %v tasks; want both, before and after one is shed", n.runs)
	}
	if left := n.agent.Curtailed().Assignment.Tasks; len(left) != 2 {
		t.Errorf("the next agent would take up %d of the 2 tasks", len(left))
	}
}

// The daemon saves that list on another goroutine.
func TestAnAgentDoesNotWriteOverTheTasksThatItInherited(t *testing.T) {
	last := newServedNode(0)
	last.serve(wire.Assignment{Version: 2, Tasks: []wire.Task{{Job: 1, Attempt: 1, Slots: 1, Nodes: 1, Size: 1, Since: 2, ShedAt: site.Time(4 * time.Second)}}})
	last.curtailAt(site.Time(time.Second))
	left := last.agent.Curtailed()

	n := newHeir(0, left)
	n.now = last.now.Add(2 * time.Second)
	if n.agent.Tick(n.now); len(n.runs) != 1 {
		t.Fatal("it has not taken up the list")
	}
	n.serve(wire.Assignment{Version: 3, Tasks: []wire.Task{{Job: 2, Attempt: 1, Slots: 1, Nodes: 1, Size: 1, Since: 3}}})
	if job := left.Assignment.Tasks[0].Job; job != 1 {
		t.Errorf("the inherited list now has job %d", job)
	}
}

// curtailAt tells the node of a curtailment, and that the site clock has come to its time.
func (n *servedNode) curtailAt(by site.Time) {
	schedule := curtail.NewSchedule([]curtail.Entry{{Cut: curtail.Cut{Course: curtail.Course{Watts: 1000, By: by, Until: curtail.Forever}}}})
	n.clock, n.schedule = by, &schedule
	n.serve(wire.Assignment{})
}
