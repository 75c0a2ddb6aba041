package api

import (
	pb "splay/api/splayv1"
	"splay/internal/base/site"
	"splay/internal/cluster/state"
)

// mostHostsForAll is the widest job whose every rank is told its nodes. The cost of that grows with the square of the width.
const mostHostsForAll = 256

// addHosts lists a job's nodes in the answer for one of them that has yet to ready its task.
func addHosts(replicated *state.State, job *state.Job, asker site.NodeID, q *pb.GetTaskRequest, response *pb.GetTaskResponse) {
	tooWide := len(job.Placement) > mostHostsForAll && job.Placement[0].Node != asker
	if !q.GetUnready() || tooWide {
		return
	}
	for _, piece := range job.Placement {
		if node := replicated.Node(piece.Node); node != nil { // or else the attempt is about to be stopped
			response.Hosts = append(response.Hosts, &pb.Host{Name: node.Name, Gpus: uint32(piece.Slots.Count())})
		}
	}
}
