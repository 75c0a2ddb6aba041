package testbed

import (
	"splay/internal/lab/plant"
	"splay/internal/lab/scenario"
)

// Break is [plant.Plant.Break] on every machine. It returns the node that the fault picks, if there is one.
func (s *Site) Break(fault scenario.JobFault) ([]int, error) {
	var picked []int
	err := s.each(func(m *remote) error {
		var nodes []int
		err := m.call("Break", fault, &nodes)
		s.mu.Lock()
		defer s.mu.Unlock()
		picked = append(picked, nodes...)
		return err
	})
	return picked, err
}

// Break is one machine's part of [Site.Break].
func (m *Machine) Break(fault scenario.JobFault, nodes *[]int) error {
	if m.plant == nil {
		return nil
	}
	node, picked := m.plant.Break(fault)
	if picked {
		*nodes = []int{node}
	}
	return nil
}

// Attempts returns each job's attempts as they stood at the scenario's end, by scenario.Job.Index.
func (s *Site) Attempts() (map[int][]plant.Attempt, error) {
	all := map[int][]plant.Attempt{}
	err := s.each(func(m *remote) error {
		var here map[int][]plant.Attempt
		err := m.call("Attempts", None(true), &here)
		s.mu.Lock()
		defer s.mu.Unlock()
		for index, attempts := range here {
			for _, attempt := range attempts {
				all[index] = plant.MergeAttempt(all[index], attempt)
			}
		}
		return err
	})
	return all, err
}

// Attempts is one machine's part of [Site.Attempts].
func (m *Machine) Attempts(_ None, attempts *map[int][]plant.Attempt) error {
	if m.plant != nil {
		*attempts = m.plant.Attempts()
	}
	return nil
}
