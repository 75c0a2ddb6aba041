package agent_test

import (
	"cmp"
	"math"
	"testing"
	"time"

	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/agent"
	"splay/internal/power/wire"
)

// countingNode is a meteredNode whose accelerators count their energy. From idleFrom on, if that is set, each draws 300 W.
type countingNode struct {
	meteredNode
	start, idleFrom mono.Time
	offset          int64 // of each counter
	silent, unknown bool  // the counters give nothing; the node cannot tell whether the task runs
	dated           bool  // the task's end says how old it is
}

func (n *countingNode) Millijoules(accelerator int) int64 {
	if n.silent {
		return 0
	}
	busy := n.now
	if n.idleFrom != 0 {
		busy = n.idleFrom
	}
	return n.offset + 400*int64(accelerator+1)*busy.Sub(0).Milliseconds() + 300*n.now.Sub(busy).Milliseconds()
}

func (n *countingNode) Ended(into []wire.TaskStatus) []wire.TaskStatus {
	if n.idleFrom == 0 || n.agent.Assigned() == 0 {
		return into
	}
	status := wire.TaskStatus{Job: 7, Attempt: 1, State: wire.TaskDone}
	if n.dated {
		status.Ago = n.now.Sub(n.idleFrom)
	}
	return append(into, status)
}

// newCountingNode returns a node whose task has run for 10 s.
func newCountingNode() *countingNode {
	n := &countingNode{start: mono.Time(time.Hour)}
	n.now = n.start
	n.begin(1, nil, nil)
	n.work(10 * time.Second)
	return n
}

func (n *countingNode) begin(boot uint64, meters []wire.Meter, marks []agent.Mark) {
	n.agent = agent.New(n.now, agent.Config{
		Node: 1, Controllers: []site.ControllerID{1}, Boot: boot, Meters: meters, Marks: marks, Counters: n,
		Runs:     func(site.JobID, uint32) bool { return !n.unknown && n.idleFrom == 0 },
		Hardware: site.Hardware{Accelerators: 2, Peak: 2000, Floor: 600, Idle: 300},
	}, n)
}

func (n *countingNode) wait(span time.Duration) { n.now = n.now.Add(span) }
func (n *countingNode) replace()                { n.begin(2, n.agent.Meters(nil), n.agent.Marks()) }
func (n *countingNode) billed() float64         { return float64(n.agent.Meters(nil)[0].Joules) }

// unmeasured returns how many seconds of its running time each accelerator's count leaves out.
func (n *countingNode) unmeasured() float64 {
	ran := cmp.Or(n.idleFrom, n.now).Sub(n.start).Seconds()
	return ran - float64(n.agent.Meters(nil)[0].MeasuredMS)/2000
}

// endInGap has the task end after some time with no agent, and the next agent come some time after that.
func (n *countingNode) endInGap(before, after time.Duration, dated bool) (drawn float64) {
	n.wait(before)
	n.idleFrom, n.dated = n.now, dated
	n.wait(after)
	n.replace()
	n.work(5 * time.Second)
	return 1200 * n.idleFrom.Sub(n.start).Seconds()
}

func TestATaskThatOutlivesItsAgentIsBilledForTheTimeWithoutOne(t *testing.T) {
	for name, outage := range map[string]func(n *countingNode){
		"it is frozen": func(n *countingNode) { n.wait(time.Minute) },
		"it is down":   func(n *countingNode) { n.wait(time.Minute); n.replace() },
		"the next dies before its first assignment": func(n *countingNode) {
			meters := n.agent.Meters(nil)
			n.replace()
			n.wait(time.Minute)
			n.begin(3, meters, n.agent.Marks())
		},
		"the next dies at once": func(n *countingNode) {
			n.wait(time.Minute)
			n.replace()
			n.work(time.Second)
			n.wait(time.Minute)
			n.replace()
		},
		"the counters answer late": func(n *countingNode) {
			n.wait(time.Minute)
			n.silent = true
			n.work(time.Second)
			n.silent = false
		},
	} {
		n := newCountingNode()
		outage(n)
		n.work(10 * time.Second)
		if drawn := 1200 * n.now.Sub(n.start).Seconds(); n.billed() > drawn || n.billed() < drawn-1200 {
			t.Errorf("if %s, %.0f J are billed of %.0f J", name, n.billed(), drawn)
		}
		if math.Abs(n.unmeasured()) > 1 {
			t.Errorf("if %s, %.1f s count as not measured", name, n.unmeasured())
		}
	}
}

func TestAGapThatIsInDoubtIsNotBilled(t *testing.T) {
	for name, doubt := range map[string]func(n *countingNode){
		"the counters are reset":       func(n *countingNode) { n.offset = -1e9 },
		"the counters leap":            func(n *countingNode) { n.offset = 1e12 },
		"the counters are gone":        func(n *countingNode) { n.silent = true },
		"the task may have ended":      func(n *countingNode) { n.unknown = true },
		"the count has begun anew":     func(n *countingNode) { n.begin(2, nil, n.agent.Marks()) },
		"the task's end has no date":   func(n *countingNode) { n.endInGap(0, time.Minute, false) },
		"the task ended at its outset": func(n *countingNode) { n.wait(-time.Minute); n.endInGap(0, time.Hour, true) },
	} {
		n := newCountingNode()
		n.wait(time.Minute)
		doubt(n)
		if n.work(20 * time.Second); n.billed() > 1200*31 || n.billed() < 1200*9 {
			t.Errorf("if %s, %.0f J are billed", name, n.billed())
		}
		if measured := float64(n.agent.Meters(nil)[0].MeasuredMS) / 2000; math.Abs(n.billed()/1200-measured) > 1 {
			t.Errorf("if %s, %.0f J of 1200 W are said to cover %.1f s", name, n.billed(), measured)
		}
	}
}

// The counters do not say what was drawn before the end, so the bill says what it leaves out.
func TestATaskThatEndsWithoutAnAgentIsBilledWhatWasMeasuredAndNoMore(t *testing.T) {
	for _, c := range []struct{ before, after time.Duration }{{5 * time.Minute, 10 * time.Second}, {time.Minute, 5 * time.Minute}} {
		n := newCountingNode()
		drawn := n.endInGap(c.before, c.after, true)
		if accounted := n.billed() + 1200*n.unmeasured(); n.billed() > drawn || math.Abs(accounted-drawn) > 1200 {
			t.Errorf("%.0f J are billed of %.0f J, and %.1f s of 1200 W are not measured", n.billed(), drawn, n.unmeasured())
		}
	}
}

// othersAboveFloors has the task end after a minute with no agent and little draw. Then
// other work takes the accelerators to their peak for some time. It returns what the task drew.
func (n *countingNode) othersAboveFloors(span time.Duration) (drawn float64) {
	const spared = 400 * 60 // by each accelerator in that minute, in joules
	n.offset += 1000 * (int64((2000-300)*span.Seconds()) - spared)
	return n.endInGap(time.Minute, span, true) - 2*spared
}

func TestAnEndedTaskIsNotBilledForLaterWorkAboveTheFloors(t *testing.T) {
	for _, span := range []time.Duration{10 * time.Second, time.Minute} {
		n := newCountingNode()
		if drawn := n.othersAboveFloors(span); n.billed() > drawn {
			t.Errorf("after %v of other work, %.0f J are billed of %.0f J", span, n.billed(), drawn)
		}
	}
}

func TestAnEndWithNoDateIsUnseenOnlyRightAfterAGap(t *testing.T) {
	for watched, want := range map[time.Duration]bool{0: true, 5 * time.Second: false} {
		n := &reportingNode{countingNode: newCountingNode()}
		n.wait(time.Minute)
		n.agent = agent.New(n.now, agent.Config{
			Node: 1, Controllers: []site.ControllerID{1}, Boot: 2, Hardware: site.Hardware{Accelerators: 2, Peak: 2000, Floor: 600, Idle: 300},
		}, n)
		n.work(watched)
		n.idleFrom = n.now
		n.work(5 * time.Second)
		if n.last.Job == 0 || n.last.Unseen != want {
			t.Errorf("after %v of watching, the last report is %+v", watched, n.last)
		}
	}
}

// reportingNode keeps the last end that its agent has reported.
type reportingNode struct {
	*countingNode
	last wire.TaskStatus
}

func (n *reportingNode) Send(to site.ControllerID, request *wire.Request) {
	if len(request.Tasks) > 0 {
		n.last = request.Tasks[0]
	}
	n.countingNode.Send(to, request)
}
