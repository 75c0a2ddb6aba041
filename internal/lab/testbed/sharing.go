package testbed

import (
	"context"
	"math"
	"slices"
	"time"

	"splay/internal/lab/scenario"
)

// struckNodes returns the nodes whose agents an event ends or pauses. Each needs a process of its own.
// The node that a job loses is not known until then, so it is not among them: see [Site.SwitchPacked].
func struckNodes(s *scenario.Scenario) map[int]bool {
	struck := map[int]bool{}
	for i, e := range s.Events {
		if slices.Contains([]scenario.Action{scenario.Kill, scenario.Pause, scenario.Wipe, scenario.Rollback, scenario.PowerOff}, e.Do) {
			for _, node := range s.TargetNodes(i) {
				struck[node] = true
			}
		}
	}
	return struck
}

// sharers returns how many nodes share the process that begins with one of a machine's, or 0 if none begins there.
func (s *Site) sharers(m *remote, first int) int {
	begins := func(node int) bool {
		return (node-m.first)%s.config.AgentsPerProcess == 0 || s.struck[node] || s.struck[node-1]
	}
	if first < m.first || first >= m.first+m.count || !begins(first) {
		return 0
	}
	end := first + 1
	for end < m.first+m.count && !begins(end) {
		end++
	}
	return end - first
}

// Packed reports whether a name is that of an agent which shares its process with others.
func (s *Site) Packed(name Name) bool {
	if name.Role != Agent {
		return false
	}
	m, _ := s.place(name)
	return s.sharers(m, name.N) != 1
}

// SwitchPacked switches a [Site.Packed] node off, which ends its agent and guard, or on again, which starts them.
func (s *Site) SwitchPacked(name Name, on bool) error {
	m, _ := s.place(name)
	return m.call("SwitchPacked", Switch{Node: name.N, On: on}, nil)
}

// Switch is the order of [Site.SwitchPacked].
type Switch struct {
	Node int
	On   bool
}

// SwitchPacked is the machine's part of [Site.SwitchPacked].
func (m *Machine) SwitchPacked(order Switch, _ *None) error {
	if order.On {
		m.plant.SetPower(order.Node, true)
		return m.plant.StartAgent(order.Node)
	}
	ctx, cancel := context.WithTimeout(m.ctx, stopWithin)
	defer cancel()
	if err := m.plant.StopAgent(ctx, order.Node); err != nil {
		return err
	}
	m.plant.SetPower(order.Node, false)
	return nil
}

// startDelay returns how long after time 0 a node's first agent starts. The nodes of a feeder start together.
// Steps of the golden ratio spread any run of feeders evenly, and so each machine's and each server's.
//
// No feeder starts at time 0 itself, when every process of a machine sets up its nodes. Its guards' first writes would take
// half a second, and they would take their cards for hung, as no node with a processor of its own does.
func (s *Site) startDelay(node int) time.Duration {
	_, part := math.Modf(float64(s.config.Scenario.Feeder(node)) * math.Phi)
	setUp := min(2*time.Second, s.config.StartOver/10)
	return setUp + time.Duration(part*float64(s.config.StartOver-setUp))
}
