package api

import "splay/internal/cluster/state"

// spareNames returns the names of a placed job's spares.
func spareNames(s *state.State, job *state.Job) (names []string) {
	if !job.State.Placed() {
		return nil
	}
	for _, id := range job.SpareNodes {
		if node := s.Node(id); node != nil {
			names = append(names, node.Name)
		}
	}
	return names
}
