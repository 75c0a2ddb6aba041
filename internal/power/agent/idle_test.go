package agent_test

import (
	"math"
	"testing"
	"time"

	"splay/internal/base/device"
	"splay/internal/base/site"
	"splay/internal/power/agent"
)

// spare is a rig with a third accelerator, which has no job.
type spare struct {
	*rig
	watts float64
}

func newSpare(watts float64) *spare {
	s := &spare{rig: newRig(), watts: watts}
	s.agent = agent.New(s.now, agent.Config{
		Node: 1, Controllers: []site.ControllerID{1}, Boot: 1, ReadsIdle: true,
		Hardware: site.Hardware{Accelerators: 3, Peak: 2000, Floor: 600, Idle: 300, Actuation: 50 * time.Millisecond, SensorNoise: 0.01},
	}, s)
	return s
}

func (s *spare) Read(accelerator int) device.Reading {
	reading := device.Reading{Watts: s.watts}
	if accelerator < 2 {
		reading = s.rig.Read(accelerator)
	}
	reading.Watts += math.Sin(float64(s.now))
	return reading
}

func TestAnAcceleratorWithNoJobCountsAsItIsRead(t *testing.T) {
	for _, c := range []struct {
		reads, counts, excess float64
	}{{100, 100, 0}, {550, 550, 0}, {900, 900, 300}, {math.NaN(), 300, 0}} {
		s := newSpare(c.reads)
		s.run(5 * time.Second)
		counted := float64(s.request.Draw - s.order.Limits[0] - s.order.Limits[1])
		named := s.request.BadLimits == 1<<2 && s.agent.Overdrawing() == 1<<2
		if math.Abs(counted-c.counts) > 5 || math.Abs(float64(s.request.Demand.Excess)-c.excess) > 5 || named != (c.excess > 0) {
			t.Errorf("one that reads %.0f W counts as %.0f W, with an excess of %v, and is named: %t", c.reads, counted, s.request.Demand.Excess, named)
		}
	}
}

func TestTheGuardIsLeftOnlyTheFloorsBesideAnAcceleratorThatOverdraws(t *testing.T) {
	for reads, floored := range map[float64]bool{300: false, 900: true} {
		s := newSpare(reads)
		s.allocation = 1000
		s.run(5 * time.Second)
		if len(s.order.Standing) == 0 || (s.order.Standing[0] == 600) != floored {
			t.Errorf("beside one that reads %.0f W, the guard would take %v if the agent died", reads, s.order.Standing)
		}
	}
}

func TestAnIdleAcceleratorStaysChargedWhileJobsComeAndGoBesideIt(t *testing.T) {
	s := newSpare(900)
	for ; s.restarts < 30; s.restarts++ {
		s.run(200 * time.Millisecond)
		if s.restarts >= 15 && (s.agent.Overdrawing() != 1<<2 || s.request.Demand.Excess < 295) {
			t.Fatalf("after %d jobs, the excess is %v and %b overdraw", s.restarts, s.request.Demand.Excess, s.agent.Overdrawing())
		}
	}
}
