package controller

import (
	"fmt"

	"splay/internal/cluster/state"
	"splay/internal/power/wire"
)

// whyImposed names the first of a job's accelerators that a limit from out of band holds under the job's own.
func (l *leader) whyImposed(job *state.Job, report *wire.Report) string {
	for _, piece := range job.Placement {
		node := l.state.Node(piece.Node)
		if node == nil || report == nil || report.Limit <= node.Imposed {
			continue
		}
		for card := range (piece.Slots & node.ImposedOn).All {
			return fmt.Sprintf("a limit that was set out of band, as by the BMC, holds its accelerator %d on node %s to %v", card, node.Name, node.Imposed)
		}
	}
	return ""
}
