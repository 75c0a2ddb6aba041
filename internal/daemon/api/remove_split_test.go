package api_test

import (
	"math/rand/v2"
	"testing"

	"connectrpc.com/connect/v2"

	pb "splay/api/splayv1"
	"splay/internal/base/auth"
	"splay/internal/lab/sim"
)

func TestANodeThatCallsOnlyAControllerWhichIsCutOffIsNotRemoved(t *testing.T) {
	s := start(t)
	leader := s.Leader()
	apart := func(p sim.Process) bool {
		index, isNode := p.Node()
		return isNode && index == 0 || p == sim.Process(leader%3+1)
	}
	s.With(func(w *sim.World) {
		w.Link = func(from, to sim.Process, _ *rand.Rand) sim.Fate { return sim.Fate{Drop: apart(from) != apart(to)} }
	})
	c := patient(t, s, auth.Founder, leader)
	eventually(t, "the node is silent", func() bool {
		return must(c.ListNodes(t.Context(), &pb.ListNodesRequest{})).GetNodes()[0].GetState() == pb.NodeState_NODE_STATE_DOWN
	})
	_, err := s.Client(auth.Founder, leader).RemoveNode(t.Context(), &pb.RemoveNodeRequest{Node: "1", PoweredOff: true})
	refused(t, err, connect.CodeUnavailable, "has not answered")

	// Nothing tells this from a rack that has lost its power, but for the operator's word.
	dead := []uint32{uint32(leader%3 + 1)}
	must(c.DeclareOff(t.Context(), &pb.DeclareOffRequest{Node: "1", PoweredOff: true, DeadControllers: dead}))
	must(c.RemoveNode(t.Context(), &pb.RemoveNodeRequest{Node: "1", PoweredOff: true, DeadControllers: dead}))
}
