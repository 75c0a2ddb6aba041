package agent_test

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"splay/internal/base/device"
	"splay/internal/base/mono"
	"splay/internal/base/site"
	"splay/internal/power/agent"
	"splay/internal/power/guard"
	"splay/internal/power/lease"
	"splay/internal/power/level"
	"splay/internal/power/wire"
)

// quickNode has one job with a plain rhythm, on cards that obey and show a limit at once.
type quickNode struct {
	servedNode
	limit  site.Watts
	period float64
	noise  *rand.Rand
	asked  bool
}

func (n *quickNode) Read(int) device.Reading {
	wants := 250.0
	if math.Mod(time.Duration(n.now).Seconds()/n.period, 1) < 0.74 {
		wants = 700
	}
	return device.Reading{Watts: min(wants, float64(n.limit)) * (1 + 0.005*n.noise.NormFloat64()), Limited: wants > float64(n.limit)}
}

func (n *quickNode) Order(order *guard.Order)                  { n.limit = order.Limits[0] }
func (n *quickNode) Send(_ site.ControllerID, r *wire.Request) { n.ask, n.asked = r.Lease, true }

// runQuick runs such a node for two minutes, and fails if its agent is still due after a tick.
func runQuick(t *testing.T, hw site.Hardware, period float64) {
	t.Helper()
	n := &quickNode{servedNode: servedNode{now: mono.Time(time.Hour)}, limit: hw.Floor, period: period, noise: rand.New(rand.NewPCG(1, 1))}
	n.agent = agent.New(n.now, agent.Config{Node: 1, Controllers: []site.ControllerID{1}, Boot: 1, Hardware: hw}, n)
	assignment := wire.Assignment{Version: 1, Tasks: []wire.Task{{Job: 1, Attempt: 1, Slots: 1<<hw.Accelerators - 1, Nodes: 1, Size: uint32(hw.Accelerators)}}}
	for end := n.now.Add(2 * time.Minute); n.now < end; n.now = max(n.now, n.agent.Next()) {
		if n.agent.Tick(n.now); n.agent.Next() <= n.now {
			t.Fatalf("with a period of %v s, the agent is still due after its tick at %v", period, time.Duration(n.now)-time.Hour)
		}
		if n.agent.Guarded(n.now, guard.Status{}); n.asked {
			n.asked = false
			n.agent.Receive(n.now, 1, &wire.Reply{Assignment: &assignment, Offer: level.Offer{Level: 0.7}, Lease: lease.Grant{
				Serial: n.ask.Serial, Sent: n.ask.Sent, Session: n.ask.Session, Boot: 1, Oldest: 1, For: 400 * time.Millisecond, Given: 1e6,
				Route: lease.Route{Epoch: 1, Primary: lease.Incarnation{ID: 1, Boot: 1}},
			}})
		}
	}
}

func likeNVML(accelerators int) site.Hardware {
	return site.Hardware{
		Accelerators: accelerators, Peak: 700, Floor: 229, Idle: 70, Overshoot: 0.05,
		Actuation: 150 * time.Millisecond, SensorLag: 100 * time.Millisecond, SensorNoise: 0.02,
	}
}

func TestCardsThatAreQuickerThanConfiguredDoNotMakeTheAgentSpin(t *testing.T) {
	for _, period := range []float64{3, 3.07, 3.5} {
		runQuick(t, likeNVML(8), period)
	}
}

func TestNoAcceptedSettingCrashesTheAgent(t *testing.T) {
	for name, set := range map[string]func(*site.Hardware){
		"some noise":       func(hw *site.Hardware) { hw.SensorNoise = 0.25 },
		"the most noise":   func(hw *site.Hardware) { hw.SensorNoise = 1 },
		"no noise":         func(hw *site.Hardware) { hw.SensorNoise = 0 },
		"no delays":        func(hw *site.Hardware) { hw.Actuation, hw.SensorLag = 0, 0 },
		"slow sensors":     func(hw *site.Hardware) { hw.SensorLag, hw.SensorAverage = time.Minute, time.Minute },
		"no floor":         func(hw *site.Hardware) { hw.Floor, hw.Idle = 0, 0 },
		"no range":         func(hw *site.Hardware) { hw.Floor = hw.Peak },
		"idle over peak":   func(hw *site.Hardware) { hw.Idle = 1000 },
		"a huge overshoot": func(hw *site.Hardware) { hw.Overshoot = 10 },
	} {
		t.Run(name, func(t *testing.T) {
			for _, accelerators := range []int{1, 8} {
				hw := likeNVML(accelerators)
				set(&hw)
				runQuick(t, hw, 3)
			}
		})
	}
}
