package testbed

import (
	"slices"

	"splay/internal/lab/scenario"
)

// struckNodes returns the nodes whose agents an event ends or pauses. Each needs a process of its own.
// The node that a job loses is not known until then, so it may be any.
func struckNodes(s *scenario.Scenario) map[int]bool {
	struck := map[int]bool{}
	for i, e := range s.Events {
		if e.Do == scenario.LoseNode {
			for node := range s.Site.Nodes {
				struck[node] = true
			}
		}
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
