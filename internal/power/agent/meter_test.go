package agent_test

import (
	"math"
	"testing"
	"time"

	"splay/internal/base/device"
	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/agent"
	"splay/internal/power/lease"
	"splay/internal/power/wire"
)

// meteredNode has two accelerators that draw 400 and 800 W.
type meteredNode struct {
	servedNode
	broken bool
	lost   site.Slots
	ended  []wire.TaskStatus
	meter  wire.Meter        // the latest sent
	told   []wire.TaskStatus // likewise
	made   site.Time
}

func (n *meteredNode) Read(accelerator int) device.Reading {
	if n.broken || n.lost&(1<<accelerator) != 0 {
		return device.Reading{Watts: math.MaxUint32}
	}
	return device.Reading{Watts: 400 * float64(accelerator+1)}
}

func (n *meteredNode) Ended(into []wire.TaskStatus) []wire.TaskStatus {
	return append(into, n.ended...)
}

func (n *meteredNode) Send(to site.ControllerID, r *wire.Request) {
	n.servedNode.Send(to, r)
	n.told, n.made = append(n.told[:0], r.Tasks...), r.Made
	if len(r.Meters) > 0 {
		n.meter = r.Meters[0]
	}
}

func TestAMeterCountsEveryAcceleratorUntilItsTaskEnds(t *testing.T) {
	n := &meteredNode{servedNode: servedNode{now: mono.Time(time.Hour)}}
	n.agent = agent.New(n.now, agent.Config{
		Node: 1, Controllers: []site.ControllerID{1}, Boot: 2,
		Hardware: site.Hardware{Accelerators: 2, Peak: 2000, Floor: 600, Idle: 300},
	}, n)
	run := func(seconds int) {
		for end := n.now.Add(time.Duration(seconds) * time.Second); n.now < end; {
			n.serve(wire.Assignment{Version: 1, Tasks: []wire.Task{{Job: 7, Attempt: 1, Slots: 3, Rank: 1, Nodes: 2, Size: 4}}})
		}
	}
	start := n.now
	run(8)
	if n.meter.Joules == 0 {
		t.Error("no meter was sent while the task ran")
	}
	n.broken = true
	run(2)
	want := 1200 * n.now.Sub(start).Seconds()
	n.broken, n.ended = false, []wire.TaskStatus{{Job: 7, Attempt: 1, State: wire.TaskDone}}
	run(30)
	if m := n.meter; m.Job != 7 || m.Rank != 1 || m.Boot != 2 || math.Abs(float64(m.Joules)/want-1) > 0.02 {
		t.Errorf("the last meter is %+v, want %.0f J", m, want)
	}
}

func TestAnAcceleratorThatGivesNoReadingIsNotBilledOn(t *testing.T) {
	for lost, watts := range map[site.Slots]float64{0b10: 400, 0b11: 0} {
		n := &meteredNode{servedNode: servedNode{now: mono.Time(time.Hour)}}
		n.agent = agent.New(n.now, agent.Config{
			Node: 1, Controllers: []site.ControllerID{1}, Hardware: site.Hardware{Accelerators: 2, Peak: 2000, Floor: 600, Idle: 300},
		}, n)
		billAfter := func(span time.Duration) float64 {
			for end := n.now.Add(span); n.now < end; {
				n.serve(wire.Assignment{Version: 1, Tasks: []wire.Task{{Job: 7, Attempt: 1, Slots: 3, Nodes: 1, Size: 2}}})
			}
			return float64(n.meter.Joules)
		}
		billAfter(5 * time.Second)
		n.lost = lost
		before := billAfter(10 * time.Second)
		if rise := billAfter(time.Minute) - before; math.Abs(rise-60*watts) > 4*watts {
			t.Errorf("with the accelerators %b lost, a minute cost %.0f J, want %.0f J", lost, rise, 60*watts)
		}
	}
}

func TestAMeterGoesOnFromTheLastAgentsCount(t *testing.T) {
	n := &meteredNode{servedNode: servedNode{now: mono.Time(time.Hour)}}
	n.agent = agent.New(n.now, agent.Config{
		Node: 1, Controllers: []site.ControllerID{1}, Boot: 9, Hardware: site.Hardware{Accelerators: 2, Peak: 2000, Floor: 600, Idle: 300},
		Meters: []wire.Meter{{Job: 7, Attempt: 1, Boot: 1, Joules: 5e6}, {Job: 7, Attempt: 2, Boot: 2, Joules: 1e6}},
	}, n)
	for end := n.now.Add(10 * time.Second); n.now < end; {
		n.serve(wire.Assignment{Version: 1, Tasks: []wire.Task{{Job: 7, Attempt: 2, Slots: 3, Nodes: 1, Size: 2}}})
	}
	if m := n.meter; m.Boot != 2 || m.Joules < 1e6+7*1200 || m.Joules > 1e6+10*1200 {
		t.Errorf("the meter is %+v", m)
	}
}

func TestARepeatedReportSaysHowLongAgoTheTaskEnded(t *testing.T) {
	n := &meteredNode{servedNode: servedNode{now: mono.Time(time.Hour)}}
	n.agent = agent.New(n.now, agent.Config{
		Node: 1, Controllers: []site.ControllerID{1}, Hardware: site.Hardware{Accelerators: 2, Peak: 2000, Floor: 600, Idle: 300},
	}, n)
	for range 2 {
		for end := n.now.Add(30 * time.Second); n.now < end; {
			n.serve(wire.Assignment{Version: 1, Tasks: []wire.Task{{Job: 7, Attempt: 1, Slots: 3, Nodes: 1, Size: 2}}})
		}
		n.ended = []wire.TaskStatus{{Job: 7, Attempt: 1, State: wire.TaskDone, Ago: time.Minute}}
	}
	if len(n.told) != 1 || (n.told[0].Ago-90*time.Second).Abs() > 2*time.Second {
		t.Errorf("the last report is %+v", n.told)
	}
}

func TestAReportIsNotDatedEarlyByAReplyThatWasHeldUp(t *testing.T) {
	n := &meteredNode{servedNode: servedNode{now: mono.Time(time.Hour)}}
	n.agent = agent.New(n.now, agent.Config{
		Node: 1, Controllers: []site.ControllerID{1}, Hardware: site.Hardware{Accelerators: 2, Peak: 2000, Floor: 600, Idle: 300},
	}, n)
	n.serve(wire.Assignment{Version: 1, Tasks: []wire.Task{{Job: 7, Attempt: 1, Slots: 3, Nodes: 1, Size: 2}}})
	ask := func() {
		for last := n.ask.Serial; n.ask.Serial == last; {
			n.now = max(n.now.Add(time.Millisecond), n.agent.Next())
			n.agent.Tick(n.now)
		}
	}
	ask()
	var clock site.Clock
	clock.Set(n.now, 1e18)
	reply := wire.Reply{Clock: clock.Site(n.now), Lease: lease.Grant{Serial: n.ask.Serial, Sent: n.ask.Sent, Session: n.ask.Session, Boot: 1}}
	n.now = n.now.Add(25 * time.Second)
	n.agent.Receive(n.now, 1, &reply)
	n.ended = []wire.TaskStatus{{Job: 7, Attempt: 1, State: wire.TaskDone}}
	if ask(); n.made != clock.Site(n.now) {
		t.Errorf("the report is dated %v from when it was made", n.made.Sub(clock.Site(n.now)))
	}
}

func TestAWithdrawnTasksMeterIsSentOnceMore(t *testing.T) {
	n := &meteredNode{servedNode: servedNode{now: mono.Time(time.Hour)}}
	n.agent = agent.New(n.now, agent.Config{
		Node: 1, Controllers: []site.ControllerID{1}, Hardware: site.Hardware{Accelerators: 2, Peak: 2000, Floor: 600, Idle: 300},
	}, n)
	for attempt := uint32(1); attempt <= 3; attempt++ {
		for end := n.now.Add(2 * time.Second); n.now < end; {
			n.serve(wire.Assignment{Version: uint64(attempt), Tasks: []wire.Task{{Job: 7, Attempt: attempt, Slots: 3, Nodes: 1, Size: 2}}})
		}
	}
	if m := n.meter; m.Attempt != 2 || m.Joules < 2200 || m.Joules > 2600 {
		t.Errorf("the meter is %+v, want 2 s of 1200 W in attempt 2", m)
	}
}
