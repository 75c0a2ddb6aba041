package testbed

import (
	"errors"
	"slices"
	"strings"
	"syscall"
	"time"

	"splay/internal/base/site"
	"splay/internal/daemon/controllerd"
	"splay/internal/lab/harness"
	"splay/internal/lab/scenario"
)

// Conditions are the faults that are not done to a process or to the hardware.
type Conditions struct {
	Network scenario.Network
	Cuts    []harness.Cut
	Stalled []site.ControllerID // whose disks hang
}

func (c *Conditions) of(id site.ControllerID) harness.Conditions {
	n := &c.Network
	return harness.Conditions{
		Delay: scenario.Millis(n.DelayMS), Jitter: scenario.Millis(n.JitterMS), Loss: n.Loss,
		TelemetryLag: scenario.Millis(n.TelemetryLagMS), Cuts: c.Cuts, StallDisk: slices.Contains(c.Stalled, id),
	}
}

// Impose replaces the conditions.
func (s *Site) Impose(c Conditions) error {
	each := map[site.ControllerID]harness.Conditions{}
	s.mu.Lock()
	s.imposed = c
	for id := range s.seats {
		each[id] = c.of(id)
	}
	s.mu.Unlock()
	return s.each(func(m *remote) error { return m.call("Impose", each, nil) })
}

// Act does something to the hardware.
func (s *Site) Act(act Act) error {
	return s.each(func(m *remote) error { return m.call("Act", act, nil) })
}

// Signal signals processes. After SIGKILL or SIGTERM, agents and controllers have gone when it returns.
func (s *Site) Signal(signal syscall.Signal, names ...Name) error {
	return s.each(func(m *remote) error { return m.call("Signal", Signal{signal, names}, nil) })
}

// Start starts controllers, allocators and agents that are not running. Guards are their agents' to start.
func (s *Site) Start(names ...Name) error {
	var nodes []int
	for _, name := range names {
		if name.Role == Agent {
			nodes = append(nodes, name.N)
		}
		if !name.seated() {
			continue
		}
		id := site.ControllerID(name.N)
		m, config := s.place(name)
		rig := harness.Controller{Config: config, Allocator: name.Role == Allocator, Clock: s.clockOf(name)}
		s.mu.Lock()
		if s.zero != 0 {
			s.restarted[id] = time.Now()
		}
		if delete(s.standings, id); !s.config.Demo {
			rig.Conditions = new(s.imposed.of(id))
		}
		s.mu.Unlock()
		if err := m.call("StartController", rig, nil); err != nil && !errors.Is(err, errLost) {
			return err
		}
	}
	if len(nodes) == 0 {
		return nil
	}
	return s.startAgents(nodes, false)
}

// Wipe empties the disk of a process that is not running.
func (s *Site) Wipe(name Name) error { return s.Refound(name, nil) }

// Rollback puts back the disk that a process, which is not running, had at time 0.
func (s *Site) Rollback(name Name) error { return s.Refound(name, &s.founding) }

// Refound replaces the disk of a process that is not running with that of a
// founder, or with an empty one.
func (s *Site) Refound(name Name, founding *controllerd.Founding) error {
	m, config := s.place(name)
	return m.call("Reset", Reset{Name: name, Founding: founding, Config: config}, nil)
}

// place returns a process's machine and, for a controller or an allocator, its configuration.
func (s *Site) place(name Name) (*remote, controllerd.Config) {
	if !name.seated() {
		return s.machines[slices.IndexFunc(s.machines, func(m *remote) bool { return name.N < m.first+m.count })], controllerd.Config{}
	}
	config := controllerd.Config{ID: site.ControllerID(name.N), Peers: s.Addresses(), StandFromNodes: s.config.StandFrom}
	s.mu.Lock()
	defer s.mu.Unlock()
	m := s.seats[config.ID].machine
	if config.Listen = s.seats[config.ID].address; m.process == nil {
		config.Listen = config.Listen[strings.LastIndex(config.Listen, ":"):]
	}
	return m, config
}

// Unseat forgets a controller that has been removed and is not running.
func (s *Site) Unseat(id site.ControllerID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.seats, id)
}
