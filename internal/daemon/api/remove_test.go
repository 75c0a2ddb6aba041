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

// A caller that listened first would do so again under its ticket. A live node is refused, so it gets one only if that comes first.
func TestARemovalDrawsItsTicketBeforeItListens(t *testing.T) {
	s := start(t)
	_, err := copies(t, s, plain(t, s).RemoveNode, &pb.RemoveNodeRequest{Node: "1", PoweredOff: true})()
	if connect.CodeOf(err) != connect.CodeFailedPrecondition {
		t.Errorf("a live node's removal gave %v", err)
	}
}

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

func TestANodeThatCallsAndHearsNoAnswerIsNotRemoved(t *testing.T) {
	s := start(t)
	c := s.Client(auth.Founder)
	s.With(func(w *sim.World) {
		w.Link = func(_, to sim.Process, _ *rand.Rand) sim.Fate {
			index, isNode := to.Node()
			return sim.Fate{Drop: isNode && index == 0}
		}
	})
	must(c.SetCap(t.Context(), &pb.SetCapRequest{CapW: 50_000})) // the recount ends its session
	eventually(t, "its grant is old", func() bool {
		grant := must(c.ListGrants(t.Context(), &pb.ListGrantsRequest{Node: "1"})).GetGrants()[0]
		return grant.AgeS == nil || grant.GetAgeS() > 2
	})
	refused(t, errOf(c.RemoveNode(t.Context(), &pb.RemoveNodeRequest{Node: "1", PoweredOff: true})), connect.CodeFailedPrecondition, "not powered off")
}
