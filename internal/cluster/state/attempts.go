package state

import (
	"slices"

	"splay/internal/base/site"
)

// keepEarlierNodes bounds the nodes in [Job.Earlier], but for those of the last attempt there.
const keepEarlierNodes = 1024

// NodesOf returns the nodes of one of the job's attempts by rank, or nil if they are not on record.
func (j *Job) NodesOf(attempt uint32) (nodes []site.NodeID) {
	switch ago := int(j.Attempt) - int(attempt); {
	case ago == 0:
		for _, piece := range j.Placement {
			nodes = append(nodes, piece.Node)
		}
	case ago > 0 && ago <= len(j.Earlier):
		nodes = j.Earlier[len(j.Earlier)-ago]
	}
	return nodes
}

// withLatest returns what Earlier becomes when the job's next attempt begins.
func (j *Job) withLatest() [][]site.NodeID {
	earlier := append(slices.Clip(j.Earlier), j.NodesOf(j.Attempt))
	for excess := countNodes(earlier) - keepEarlierNodes; excess > 0 && len(earlier) > 1; earlier = earlier[1:] {
		excess -= len(earlier[0])
	}
	return earlier
}

func countNodes(attempts [][]site.NodeID) (count int) {
	for _, nodes := range attempts {
		count += len(nodes)
	}
	return count
}
