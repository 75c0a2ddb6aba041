package agent_test

import (
	"math"
	"testing"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/agent"
	"splay/internal/power/wire"
)

// restart gives the node a new agent, which goes on from these meters.
func (n *meteredNode) restart(boot uint64, meters []wire.Meter) {
	n.now = max(n.now, mono.Time(time.Hour))
	n.agent = agent.New(n.now, agent.Config{
		Node: 1, Controllers: []site.ControllerID{1}, Boot: boot, Meters: meters,
		Hardware: site.Hardware{Accelerators: 2, Peak: 2000, Floor: 600, Idle: 300},
	}, n)
}

// work runs job 7 on both accelerators.
func (n *meteredNode) work(span time.Duration) {
	for end := n.now.Add(span); n.now < end; {
		n.serve(wire.Assignment{Version: 1, Tasks: []wire.Task{{Job: 7, Attempt: 1, Slots: 3, Nodes: 1, Size: 2}}})
	}
}

func TestAnEndThatIsReportedBeforeAnyAssignmentCarriesItsCount(t *testing.T) {
	count := wire.Meter{Job: 7, Attempt: 2, Rank: 1, Boot: 1, Joules: 19e4}
	n := &meteredNode{ended: []wire.TaskStatus{{Job: 7, Attempt: 2, State: wire.TaskDone}}}
	n.restart(2, []wire.Meter{{Job: 7, Attempt: 1, Boot: 1, Joules: 5}, count})
	for len(n.told) == 0 {
		n.now = max(n.now.Add(time.Millisecond), n.agent.Next())
		n.agent.Tick(n.now)
	}
	if n.meter != count {
		t.Errorf("the end went with the meter %+v", n.meter)
	}
}

func TestACountThatWasNeverSentPassesToTheNextAgent(t *testing.T) {
	n := new(meteredNode)
	n.restart(1, nil)
	start := n.now
	n.work(2 * time.Second)
	want := 1200 * n.now.Sub(start).Seconds()
	n.restart(2, n.agent.Meters(nil))
	n.ended = []wire.TaskStatus{{Job: 7, Attempt: 1, State: wire.TaskDone}}
	if n.work(time.Second); math.Abs(float64(n.meter.Joules)/want-1) > 0.1 {
		t.Errorf("the meter is %+v, want %.0f J", n.meter, want)
	}
}
