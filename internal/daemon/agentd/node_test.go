package agentd

import (
	"math"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"splay/internal/base/device"
	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/agent"
	"splay/internal/power/guard"
	"splay/internal/power/lease"
	"splay/internal/power/wire"
)

// steadyNode is a node with one task that draws 1000 W, and a controller that answers at once.
type steadyNode struct {
	counters device.Counters
	node     *node
	now      mono.Time
	ask      lease.Ask // the latest
	held     bool      // the command has yet to begin
}

func (*steadyNode) Read(int) device.Reading                        { return device.Reading{Watts: 1000} }
func (s *steadyNode) Send(_ site.ControllerID, r *wire.Request)    { s.ask = r.Lease }
func (*steadyNode) Order(*guard.Order)                             {}
func (*steadyNode) Holding(lease.Entitlement)                      {}
func (*steadyNode) Run([]wire.Task)                                {}
func (*steadyNode) Ended(into []wire.TaskStatus) []wire.TaskStatus { return into }
func (*steadyNode) Next() mono.Time                                { return mono.Never }
func (*steadyNode) Tick(mono.Time)                                 {}
func (s *steadyNode) Millijoules(int) int64                        { return 1000 * s.now.Sub(0).Milliseconds() }

func newSteadyNode() *steadyNode {
	s := &steadyNode{now: mono.Time(time.Hour)}
	s.counters = s
	s.begin(takeCounts("", 0, 1))
	return s
}

func (s *steadyNode) begin(c *counts) {
	config := agent.Config{Node: 1, Controllers: []site.ControllerID{1}, Hardware: site.Hardware{Accelerators: 1, Peak: 2000, Floor: 1200, Idle: 300}}
	config.Boot, config.Meters, config.Marks, config.Counters = c.kept.Boot, c.now().Meters, c.now().Marks, s.counters
	config.Waiting = func(site.JobID, uint32) bool { return s.held }
	s.node = &node{agent: agent.New(s.now, config, s), guard: s, counts: c, assignedIn: new(atomic.Uint64)}
}

// keptAfter lets time pass, and returns the joules that the next agent would go on from.
func (s *steadyNode) keptAfter(span time.Duration) (joules float64) {
	assignment := wire.Assignment{Version: 1, Tasks: []wire.Task{{Job: 7, Attempt: 1, Slots: 1, Nodes: 1, Size: 1}}}
	for end := s.now.Add(span); s.now < end; s.now = max(s.now.Add(time.Millisecond), s.node.Next()) {
		s.node.Tick(s.now)
		s.node.agent.Receive(s.now, 1, &wire.Reply{Assignment: &assignment, Lease: lease.Grant{
			Serial: s.ask.Serial, Sent: s.ask.Sent, Session: s.ask.Session, Boot: 1, Oldest: 1, For: 400 * time.Millisecond,
			Route: lease.Route{Epoch: 1, Primary: lease.Incarnation{ID: 1, Boot: 1}},
		}})
	}
	for _, m := range s.node.counts.now().Meters {
		joules += float64(m.Joules)
	}
	return joules
}

func TestAShortTasksCountIsKeptBeforeItIsSent(t *testing.T) {
	if kept := newSteadyNode().keptAfter(2500 * time.Millisecond); kept < 1800 || kept > 2600 {
		t.Errorf("after 2.5 s of 1000 W, %.0f J are kept", kept)
	}
}

func TestATaskWithNoProcessLeftIsNotBilledWhileItsEndIsHeldUp(t *testing.T) {
	s := newSteadyNode()
	s.keptAfter(5 * time.Second)
	s.node.vacated = func(job site.JobID, attempt uint32) bool { return job == 7 && attempt == 1 }
	if kept := s.keptAfter(30 * time.Second); math.Abs(kept-5000) > 700 {
		t.Errorf("5 s of 1000 W were counted as %.0f J", kept)
	}
}

func TestATaskIsNotBilledWhileItsStartIsHeldUp(t *testing.T) {
	s := newSteadyNode()
	s.held = true
	if kept := s.keptAfter(25 * time.Second); kept > 0 {
		t.Errorf("%.0f J were counted in 25 s with no command", kept)
	}
	s.held = false
	if kept := s.keptAfter(5 * time.Second); math.Abs(kept-5000) > 700 {
		t.Errorf("5 s of 1000 W were counted as %.0f J", kept)
	}
}

func TestMarksPassThroughTheDiskToTheNextAgent(t *testing.T) {
	s, path := newSteadyNode(), filepath.Join(t.TempDir(), countsFile)
	s.keptAfter(5 * time.Second)
	s.node.counts.write(path)
	s.now = s.now.Add(time.Minute)
	s.begin(takeCounts(path, 1, 2))
	if kept := s.keptAfter(5 * time.Second); kept < 68_000 || kept > 70_000 {
		t.Errorf("70 s of 1000 W were counted as %.0f J", kept)
	}
}

// adoptedAcrossAGap returns the count of an adopted job that is seen for 5 s before and after a minute without an agent.
func adoptedAcrossAGap(t *testing.T) wire.Meter {
	s, path := newSteadyNode(), filepath.Join(t.TempDir(), countsFile)
	m := &machine{counters: s}
	m.useAdopter()
	s.counters = m.counters
	s.begin(takeCounts(path, 0, 1))
	s.keptAfter(5 * time.Second)
	s.node.counts.write(path)
	s.now = s.now.Add(time.Minute)
	s.begin(takeCounts(path, 1, 2))
	s.keptAfter(5 * time.Second)
	return s.node.counts.now().Meters[0]
}

// The node sees the same whether the minute was another job's or the job's own.
func TestAnAdoptedJobIsNotBilledForOtherWorkThatNoAgentSaw(t *testing.T) {
	if kept := adoptedAcrossAGap(t).Joules; kept < 8000 || kept > 10_000 {
		t.Errorf("10 s of 1000 W were counted as %d J", kept)
	}
}

func TestAnAdoptedJobsTimeWithoutAnAgentCountsAsNotMeasured(t *testing.T) {
	if kept := adoptedAcrossAGap(t); kept.MeasuredMS < 8000 || kept.MeasuredMS > 10_000 {
		t.Errorf("the count of 10 s in 70 is %+v", kept)
	}
}

func TestLiftingTheLimitsLeavesATaskThatRunsOnItsBill(t *testing.T) {
	s, dir := newSteadyNode(), t.TempDir()
	path := filepath.Join(dir, countsFile)
	s.keptAfter(5 * time.Second)
	s.node.counts.write(path)
	if err := ReservePeak(t.Context(), dir, nil, nil); err != nil {
		t.Fatal(err)
	}
	s.now = s.now.Add(time.Minute)
	s.begin(takeCounts(path, 1, 2))
	if kept := s.keptAfter(5 * time.Second); kept < 68_000 || kept > 70_000 {
		t.Errorf("70 s of 1000 W were counted as %.0f J", kept)
	}
}
