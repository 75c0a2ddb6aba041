package api_test

import (
	"math/rand/v2"
	"testing"

	"connectrpc.com/connect/v2"

	pb "splay/api/splayv1"
	"splay/internal/base/auth"
	"splay/internal/base/site"
	"splay/internal/lab/sim"
)

func TestALiveNodeIsNotRemovedThroughAControllerThatCannotReachItsServer(t *testing.T) {
	s := start(t)
	for _, grant := range must(s.Client(auth.Founder).ListGrants(t.Context(), &pb.ListGrantsRequest{})).GetGrants() {
		server, leader := site.ControllerID(grant.GetController()), s.Leader()
		if server == 0 || server == leader {
			continue
		}
		asked := 1 + 2 + 3 - server - leader
		s.With(func(w *sim.World) {
			w.Link = func(from, to sim.Process, _ *rand.Rand) sim.Fate {
				a, b := sim.Process(asked), sim.Process(server)
				return sim.Fate{Drop: from == a && to == b || from == b && to == a}
			}
		})
		_, err := s.Client(auth.Founder, asked).RemoveNode(t.Context(), &pb.RemoveNodeRequest{Node: grant.GetNodeName(), PoweredOff: true})
		refused(t, err, connect.CodeFailedPrecondition, "not powered off")
		return
	}
	t.Fatal("the leader serves every node")
}
