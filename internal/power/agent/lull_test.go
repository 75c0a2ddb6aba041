package agent_test

import (
	"testing"
	"time"

	"splay/internal/base/device"
	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/agent"
	"splay/internal/power/wire"
)

// lullNode runs one task on two accelerators that idle at 70 W and peak at 700 W, and that no limit holds back.
type lullNode struct {
	meteredNode
	watts   [2]float64
	waiting bool
	// Both draw burst for the first burstFor of every 2.5 s.
	burst    float64
	burstFor time.Duration
}

func newLullNode() *lullNode {
	n := &lullNode{}
	n.now = mono.Time(time.Hour)
	n.agent = agent.New(n.now, agent.Config{
		Node: 1, Controllers: []site.ControllerID{1}, Boot: 2,
		Hardware: site.Hardware{Accelerators: 2, Peak: 700, Floor: 700, Idle: 70},
		Waiting:  func(site.JobID, uint32) bool { return n.waiting },
	}, n)
	return n
}

func (n *lullNode) Read(accelerator int) device.Reading {
	if time.Duration(n.now)%(2500*time.Millisecond) < n.burstFor {
		return device.Reading{Watts: n.burst}
	}
	return device.Reading{Watts: n.watts[accelerator]}
}

// draw has the two accelerators draw so much for a time, and returns what the task's meter then says.
func (n *lullNode) draw(first, second float64, span time.Duration) wire.Lull {
	n.watts = [2]float64{first, second}
	for end := n.now.Add(span); n.now < end; {
		n.serve(wire.Assignment{Version: 1, Tasks: []wire.Task{{Job: 7, Attempt: 1, Slots: 3, Nodes: 1, Size: 2, StallAfter: time.Minute}}})
	}
	return n.meter.Lull
}

func (n *lullNode) train(exchange float64) {
	for range 20 {
		n.draw(650, 650, 2200*time.Millisecond)
		n.draw(exchange, exchange, 800*time.Millisecond)
	}
}

func TestOnlyALowDrawOrThatOfADeepExchangeIsClearlyNoWork(t *testing.T) {
	for name, c := range map[string]struct {
		exchange, first, second float64
		clear                   bool
	}{
		"it idles":                              {480, 70, 70, true},
		"it waits in a deep exchange":           {300, 300, 300, true},
		"one is stuck, and the other waits":     {300, 70, 300, true},
		"one idles beside a lighter draw":       {330, 70, 260, false},
		"it evaluates over a deep exchange":     {150, 300, 300, false},
		"it evaluates under its exchange":       {480, 450, 450, false},
		"it evaluates under a deep exchange":    {330, 260, 260, false},
		"it draws a shallow exchange's watts":   {480, 480, 480, false},
		"one of its two accelerators evaluates": {150, 70, 300, false},
	} {
		n := newLullNode()
		n.train(c.exchange)
		lull := n.draw(c.first, c.second, time.Minute)
		if rests := lull.For-lull.Unclear > 50*time.Second; rests != c.clear {
			t.Errorf("if %s, it says %+v", name, lull)
		}
	}
}

func TestShortBurstsOfLighterWorkAreNoRest(t *testing.T) {
	for _, c := range []struct{ burst, between float64 }{{450, 70}, {370, 70}, {250, 70}, {450, 300}} {
		n := newLullNode()
		n.burst = 650
		n.burstFor = 1800 * time.Millisecond
		n.draw(300, 300, time.Minute)
		n.burst = c.burst
		n.burstFor = 300 * time.Millisecond
		if lull := n.draw(c.between, c.between, time.Minute); lull.For-lull.Unclear > 5*time.Second {
			t.Errorf("between bursts of %+v, it says %+v", c, lull)
		}
	}
}

func TestAPrologIsNeitherWorkNorSetUp(t *testing.T) {
	n := newLullNode()
	n.waiting = true
	n.draw(650, 650, 20*time.Second)
	n.draw(70, 70, 5*time.Minute)
	n.waiting = false
	if lull := n.draw(70, 70, 20*time.Second); lull.Seen || lull.For == 0 || lull.For > 20*time.Second {
		t.Errorf("20 s after its command began, it says %+v", lull)
	}
}

func TestATaskThatEndsInALullDoesNotSayThatItWorks(t *testing.T) {
	n := newLullNode()
	n.train(150)
	n.draw(70, 70, time.Minute)
	n.ended = []wire.TaskStatus{{Job: 7, Attempt: 1, State: wire.TaskDone}}
	if lull := n.draw(70, 70, time.Second); !lull.Hidden || lull.For != 0 || lull.BeforeEnd < 55*time.Second {
		t.Errorf("its last meter says %+v", lull)
	}
}
